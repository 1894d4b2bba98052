# A gateway that woke from a long pause made a keyed add a second time

**Found by** a model testing the clients and connectors.

**How it showed.** A booking lay unread in a paused gateway, and its caller repeated it elsewhere after 3 s. Eleven minutes later the gateway woke, and took a second slot.

**Cause.** The receipt had expired, and an add passes the write fence however old it is.

**Fix.** A keyed write that finds no receipt, and whose fence is over 20 s old, is answered with `key_in_doubt`. The first idea was to compare its age with `keys.retention-ms`. That is too lax: a caller may repeat after nine minutes, and the repeat may then wait for two. Only the two spare periods by which receipts outlast the retention are safe. A refusal would be wrong too, since the first try may be saved. The leader decides before anything is logged, so no version is needed.

**Cost.** A new keyed write that waits in a gateway for over 20 s ends as `outcome_unknown`, and must be repeated.

**Test.** `RequestKeyScenarioTest.aRepeatThatWaitedInAGatewayUntilItsKeyWasForgottenIsLeftInDoubt`, and the mutation `key-age`.
