# Two fast clocks expired items early

**Found by** a model testing durability, on real processes. The fault model had been given an assumption that left the case out, and the simulator let every item go 2.5% early.

**What happened.** The monotonic clocks of two of three machines gained 4.5%, and all wall clocks were right. Items with 100 s to live went after 98 s. 0.4.0 kept them. An ordinary 50 parts in a million takes two minutes off 30 days.

**Cause.** A [home's time](../expiry.md) ran at the median rate of three uptimes, and the margin was a fixed 2 s.

**Fix.** When the clocks drift apart, they are set to the slowest and not to the median. Each machine's wall clock is logged as a further clock, which can only slow the time.
A clock that lags by more than 5% allows has been set or has stood still, and is ignored. What is taken off also counts as the home's shortfall, so an export or a recovery does not inherit the gain from the shared time.

| Attempt | Result |
|---|---|
| A margin of 5% of the life | Rejected: with right clocks, 30 days would become 31.5. |
| Wait, up to such a margin, for the wall clocks | Rejected by argument. It needs a second deadline in each row, and without a time service a machine's two clocks gain together. |
| Tell drift from a step by its size alone | Too little. A wall clock that stands still would stop the time, half a second at a time. So the time is slowed by at most 5% of what has passed since the clocks were last set. |

**Cost.** One slow clock now makes items late by what it loses, since that is the same to the servers as two fast ones. `HomeTimeScenarioTest.oneSlowClockMakesNothingLate` asked for the opposite, and is replaced.
A step back of a wall clock, or a pause, of up to 1.5 s passes for drift. Wall clocks count only after `meander upgrade`.

**Left.** If all of those clocks gain alike, the servers see what they would see with right clocks. So the simulator's wall clocks no longer run fast, and it allows no item to go early at all.

**Tests.** `ExpiryScenarioTest.oneClockThatIsNotFastKeepsItFromGoingEarly` and `aSlowClockMakesItLateByNoMoreThanRatesMayDiffer`, and every seed.
