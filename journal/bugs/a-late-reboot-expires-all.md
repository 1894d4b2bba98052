# All items expired early when most machines rebooted with clocks ahead, and one returned late

**Found by** a model testing the core under faults.

**How it showed.** Five servers were killed. Three of their machines rebooted with wall clocks an hour ahead. Four servers started together, and the third rebooted one 20 s later. All 100 items with 1,800 s to live were gone 37 s after their put.
In the simulator a leap back made items late in the same way.

**Cause.** With four readings the wall clocks bounded the time only to within an hour, and the servers kept those bounds. [The earlier fix](a-restart-amid-a-leap-expires-all.md) puts the saved time in their place, but a rebooted machine has none.
The rules for a boot applied only while most servers had kept no time at all, so either end of that hour passed for the time.

**Fix.** Those rules also apply within kept bounds that are over 2 s wide (`Leaps.narrowed`). The machines that did not reboot hold the time back, and it is no earlier than most servers have saved.
Their result counts only if it is within the kept bounds, since the two would otherwise log leaps against each other for ever.

**Cost.** As after any reboot of most machines: if the others were all paused meanwhile, items are late by that pause. After a leap back, items are also late by the time for which the wall clocks disagreed.

**Still open.** Rebooted servers that make a majority before any other is heard can only go by their wall clocks, [as if all had rebooted](clocks-that-leap-delete-early.md). That follows from the code, and was not run.

**Test.** `ExpiryScenarioTest.norDoesALeapOfMostMachinesThatRebootIfOneReturnsLate` and `ifThoseLeapBackItIsLateByTheOutageAtMost`. Without the fix, five and seven servers lost the item, and three and five kept it past its time after a leap back.
On five real servers all 100 items stayed.
