# `recover` cannot name a write, or keep a delete, of which no disk has a trace

**Open.** No fix is possible.

**Found by** `meander check`, and by models reading the code.

| Case | Why it stays | Test in `RecoveryLimitsScenarioTest` |
|---|---|---|
| An item is lost, and is not listed | Its home and its ground both came back from copies older than the write. The disks that are left are, bit for bit, those of a cluster in which it was never written. | `anItemOfWhichNoDiskHasATraceIsNotNamed` |
| A deleted item comes back | Likewise, with a delete for the write | `aDeleteOfWhichNoDiskHasATraceIsUndone` |

The plan says of each range that the writes which its copy had not received may be lost. Naming them would take a record of every write on further servers, which is a higher number of replicas.
