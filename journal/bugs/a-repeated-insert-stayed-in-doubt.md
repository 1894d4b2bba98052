# A change of leader left an import's batch in doubt

**What happened.** In seed 1476, which has no faults, a batch of an import ended as `outcome_unknown`. Nothing was lost.

**Cause.** The home changed its leader under the insert, so the client sent it again. By then another write had made the item. A home turns away, without logging it, an insert whose items seem to exist already. That says nothing of the earlier try, so the client had to give up.

**Fix.** A try that follows one in doubt says so, and the home then logs it and answers with a receipt.

**Test.** `BulkInsertScenarioTest.anInsertInDoubtWhoseItemsExistEndsAsOrdinaryWrites`.
