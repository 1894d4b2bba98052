# A few writes were refused as a zone returned

**Found by** the benchmarks with faults: 3 writes of 527,000. A model later reproduced it in the simulator.

**How it showed.** A zone of six simulated servers was cut off for 15 s. In 2 of 65 seeds one write was refused for want of a majority, 0.3 to 0.4 s after the zone was back, though its ranges always had one.

**Cause.** A server that has just returned still says that its ranges have no majority, and the planner is moving leads at that moment. Two callers took its word.

| Caller | Mistake |
|---|---|
| A home that asks whether the ground can take a write (`Probe`) | It kept a refusal that it had got under an outdated map, and counted the redirects that followed as the other replicas' turns. |
| A client that has been told that the home is unavailable (`Writer`) | It asked each other replica once. Amid a handover none of them leads, so the refusal stood. |

**Fix.** The home starts its count anew when it learns a later term or descriptor. The client tries again if no leader has refused and some replica sees no want of a majority, for as long as it waits out any election.

**Cost.** Where replicas disagree about a majority that is really lost, the first writes wait up to 4 s for their refusal.

**Not shown.** The benchmarks did not record their reasons, and were not run again, so they may have had other causes too. The two writes that were refused beside a large drop, and the two on saturated cores during growth, were not reproduced.

**Test.** `ZoneReturnScenarioTest`, with one seed for each mistake, and `ProbeTest`. All failed before.
