# A restart while half of the clocks had leapt made all items expire early

**Found by** a model testing the core under faults.

**How it showed.** The wall clocks of two servers of four leapt an hour ahead. All processes were killed and started again, and the other two clocks then leapt too. All 100 items with 1,800 s to live were gone within a minute.
In the simulator the first four of five to return did the same, and a leap back made items late.

**Cause.** The wall clocks bounded the time only to within an hour. Those bounds took in the time that the servers had carried over the restart, so no leap was logged, and the servers were told them and kept them.
Kept times counted before carried ones, so the later hour passed for the time.

**Fix.** Where a server's kept bounds are over 2 s wide, the survey looks for leaps by the time that it has saved, unless the bounds rule that out (`ClockSurvey.orCarried`).

The first fix did so only for bounds that the server does not trust, which are those over 5 s wide. A leap of 4 s then still deleted early. Leaving wide bounds out altogether was rejected by reasoning: after a reboot nothing is carried,
and they still show a larger leap.

**Cost.** A saved time is the lower of its bounds. If it was saved while the clocks disagreed by up to 5 s, and they then agree on the later time, items go that much later.

**Test.** `ExpiryScenarioTest.aRestartAmidALeapMakesItNeitherEarlyNorLate`, of whose five cases four failed. On four real servers all 100 items stayed.
