# Batches for slow ground ended in doubt, and were not refused

**Found by** a model that [measured write windows](../write-windows.md) in the simulator.

**How it showed.** Twenty loaders kept batches of 4,000 in flight to a range that stores 5,000 a second. In the first measurement, 72,244 of 196,000 writes ended as `outcome_unknown`.

**Cause.** A queue that is not yet late takes any burst. So the homes logged 16 s of the ground's work before they knew its pace, and a logged write cannot be refused.

**Fix.** A client marks a request that has only writes of batches. A home logs those as its `Window` for their range allows: 1,024, and as many more as finished in the last second. The others wait unlogged.
Once the range is congested, a write is refused unless it has twice as long left as the slowest lately took. A batch sends it again, as after any refusal for load. The stall of a failure is not counted.

| Attempt | Result |
|---|---|
| The window, with writes handed back after 2 s | 4,365 in doubt: those that were logged just before their deadline. |
| Handing back those without the time | Clients sent them again every 25 ms. As `overloaded`, they come under the clients' budget for retries. |
| Judging by the last write to finish, not the slowest | 86 in doubt |
| The window for single writes too | `GoodputScenarioTest` had a p99 of 6 s among six servers, or 2.9 s with a window of 2,048. Counting the window's wait in `Admission` did not help. |

**Cost.** A field in a write request, from cluster version 4. A batch of over 1,024 writes from one server to one range takes a round trip more for each doubling. Its speed was not measured on real processes.

**A new bug.** A model trying to break it saw that the early reply could come just before the window's hand-back, and so leave unlogged writes in doubt. The reply now comes second. The test is `SharedRequestScenarioTest.norDoesItThoseThatWaitUnloggedForTheSameGround`.

**Left.** The window only estimates, so a few writes of a batch can still end in doubt. With a deadline 0.2 s earlier, the storm left 118.
Single writes have no window, so the first seconds of an overload still keep them waiting for up to 6 s. `AdmissionTest.anOverloadThatBeginsWithAStallHasWritesWaitTwoSecondsAtMost` is expected to fail.
That shows in `GoodputScenarioTest` too, by chance: with six servers and seeds 1 to 8, one had a p99 of 5 s before this change. A few more bytes in each reply gave seed 1 one of 3 s.

**Again, for 0.7.0.** The storm's test held for its own seed only. The window looked only back, at the slowest write of late, and so logged two seconds of work just before those writes' deadlines. It now also divides what it holds by the ground's pace, and allows for one gap between the ground's bursts.

| Seeds 1 to 6 | Seeds with writes in doubt | The most in one |
|---|---|---|
| Before, with the client of the time | 6 | 1,358 |
| The pace, with that client | 2 | 156 |
| The pace and the gap, with the client's new window | 3 | 224 |

So it is better, and not cured. In one seed that we traced, about a quarter seemed to be attempts that the client had sent at its very deadline, and half had been logged with under a second left.

**Test.** `StormScenarioTest`, whose count of writes in doubt was an expected failure, and `WindowTest`.
