# After `recover`, some items took no write any more

**Found by** a model that reviewed the narrow comparison. It ran random writes, splits and interruptions beside `recover` in the simulator, and then wrote every item once more. Two of 48 seeds failed.

**How it showed.** The recovery had succeeded, and a minute later each write of some item still failed: "range N has yet to take an earlier change of this item". Only a new leader of its home would have ended that.

**Cause.** A `HomeLeader` was not current while its home was held, and the next tick ended it. Its successor then repeated what was pending. A hold used to last for a whole comparison. Now it may last for a few milliseconds,
with no tick in them. The leader then became current again. But the steps that were due in that moment had been thrown away, since nobody seemed to wait for them. It could also have gone on with a patch that the recovery had left out.

**Fix.** A replica counts the changes of its hold, and a leader lasts only while that count stays the same. The range's generation would have served without a new field, but every move of a replica raises that, and would then put the home's writes in doubt.

**Test.** `NarrowRecoveryScenarioTest.aHomeThatIsHeldOnlyForAMomentFinishesItsPendingChanges`. Three of its four seeds failed.
