# A change of leader left an import's batch in doubt

**What happened.** In seed 1476, which has no faults, a batch of an import ended as `outcome_unknown`. Nothing was lost.

**Cause.** The home changed its leader under the insert, so the client sent it again. By then another write had made the item. A home turns away, without logging it, an insert whose items seem to exist already. That says nothing of the earlier try, so the client had to give up.

**Fix.** A try that follows one in doubt says so, and the home then logs it and answers with a receipt.

**Upgrades.** The new field is logged, but does not change how the entry is applied. 0.4.0 has no inserts, and none is sent or logged before cluster version 3.

**Other answers without the log.** An insert's other such refusals need a recovery, a clock that has gone back, or an earlier write that ended unknown. An ordinary write is logged even if its condition fails,
and one in doubt tries again after a refusal for load or ground. But a closed layer turns it away without a look at its receipt, and [a second drop can then leave it unknown](two-drops-leave-a-write-in-doubt.md).

**Test.** `BulkInsertScenarioTest.anInsertInDoubtWhoseItemsExistEndsAsOrdinaryWrites`.
