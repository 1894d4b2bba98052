# `anyHasFields` said no across a restore of disks

**Found by** a model that read the fix of exports.

**How it showed.** In the simulator, the one item with a field is away while its old ground is read, and a restore then puts it back. The answer was no, so a table's export would have failed at that item.

**Cause.** An export lists a home's names again if another process answers for it. The look for fields skipped that, since it must then fetch every item of that home.

**Fix.** It no longer does.

**Cost.** A look-up for each item of a home that changes its leader during the call.

**Test.** `BarrierScenarioTest.theLookForFieldsMissesNoneThatARestorePutsBack`.
