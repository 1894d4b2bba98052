# A repeated batch applied an item's writes out of order

**Found by** a model testing the clients and connectors.

**How it showed.** An outage ended while a batch ran, so an item's first writes were refused and its last were saved. The repeat under the same `Idempotency-Key` applied the first and replayed the last. It said that all was saved, and the item held an old report.

**Cause.** `WriteOrder` released an item's next write after any outcome. A refusal leaves no receipt, so only the refused writes of a repeat take effect.

**Fix.** When a keyed write of a batch ends with an error that its key does not record, that batch's later keyed writes of the item end unsent. It is in the Java client, so it holds for `batch`, `load` and both kinds of key over HTTP. Writes without keys go on, since a repeat makes them again, in order.

**Cost.** In an outage more writes of a batch are refused. An invalid keyed write also stops its item's later ones.

**Test.** `RequestKeyScenarioTest.noWriteOfABatchPassesOneThatItsRepeatWouldApply`, and the mutation `key-order`.
