# A snapshot barrier left patches with fields in doubt

**Found by** a model testing the operator's tools.

**How it showed.** Beside `snapshot begin`, patches that set or add to a field took 10 s, and ended as `outcome_unknown`.

**Cause.** Such a write asks the ground about the item's fields before its home logs it, and the home looked at the pause only then. Ground that has logged the barrier takes no question. The home waited, the client's attempt timed out, and its retries were refused without ending the doubt.

**Fix.** A paused home refuses the writes that wait for such an answer. They are not logged, so that is safe.

**Cost.** None outside a barrier.

**Test.** `BarrierScenarioTest.aWriteThatAsksTheGroundAboutFieldsIsRefusedLikeAnyOther`.
