# A write met a conflict that its item had never been in

**Found by** reading `ConflictCheck`.

**How it showed.** Before the upgrade, a patch with `user=12345` is first refused if the field is text, and the client then reads the item. If the item was deleted in between, the patch ended as `conflict`.
But the item had met the condition for as long as it existed.

**Fix.** Such a write ends as `not_found`.

**Test.** `Version2FieldsScenarioTest.anItemThatIsDeletedBeforeItIsReadIsNoConflict`.
