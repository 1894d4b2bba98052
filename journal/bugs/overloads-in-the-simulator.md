# Six failures under overload had no test

**Found by** the [runs on many machines](../full-size-run.md) and [restarts of full servers](../restarts.md). All are open, and cost no data. No cure was tried here: this is what the simulator shows of each.

| Issue | The model | What it shows | Expected to fail |
|---|---|---|---|
| All servers restart | Three servers with 20 ranges each, whose reads from the disk take 4 s. That time stands for a range's size; compiling is not priced. | Calls fail from the 9th second to the 25th or later, with four seeds of four. With reads of 0.5 s none fails. | `FullRestartScenarioTest.norIfTheServersAreFull` |
| A zone is cut off at the peak | Nine servers, of which the six that remain get a third of their processors | No call fails before the cut, and 660 to 3,000 in the 10 s after it, with three seeds of three. None does with a fifth less work. Most are searches refused as overloaded, whereas most real ones named a lost majority. So it may not be the same cause. | `SharedOverloadScenarioTest.norDoesOneIfTheOtherZonesAreShortOfProcessorTime` |
| A surge fails calls | Servers of a fifth of the speed, whose threads share two cores and whose hosts take time | 500 to 15,000 writes are refused at 4,500 a second, in four runs of four. Without the shared cores, twice that rate fails none. The crowd stays in one range, since a server [keeps a crowd of this size however slow it is](../crowds-on-two-cores.md#the-spreading). | `SurgeScenarioTest.noCallOfASurgeOntoStarvedHostsFails` |
| Replicas move long after a surge | `sim/simulate surge 1 24 32000 360 10 two-cores` | The last replica moves 21 s after the height, and 127,000 writes fail. 0.5.0 gives 19 s and 50,000. With seed 2 both builds settle within 7 s, and fail none. A run takes about six minutes. Twelve servers with `light half-core` take two, and give 17 and 21 s. So there is no quick test. | |
| A search of 1 km asks too many servers | The same runs | With witnesses, 9 to 11 of 24 servers at the 99th percentile, in 0.5.0 too. The runs of two minutes ask 7 of 12, which meets the target of 7. In the quick ones the crowd stays in one range, and 2 or 3 are asked. So there is no quick test. | |
| A cold start into the peak | 12, 30 and 60 servers under load are 6 or 12 times as slow for 10 s | Calls fail meanwhile, and for at most 5 s afterwards. **The collapse for minutes did not show.** The nearest test is that of [120 servers after an overload](../settling.md). | |

**A weak test.** The crowd of `aCrowdOnACostlyNetworkSettlesOnFewServersAndFailsNoCall` also stays in one range, and no replica moves. So its limit on the last move checks nothing at present.
