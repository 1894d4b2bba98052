# The write fence let an old write through, and refused a newer one

## Found by

A model testing request keys and the fence, and a model checking a record of calls against every promise.

## How it showed

- A put waited in a paused gateway. Another client saved a later put, and a drop that had been asked for before both then deleted it. The gateway woke, and its old put was made: 8 to 20 of 80 times.
- A Java client put an item while its home's leader was paused for 0.4 s. A gateway put it 60 ms *later*, and was told that it would overwrite a later write: 154 of 400 times.

## Cause

The [fence](../write-fence.md) compares beginnings, but only gateways' writes had one. For all others the version stood in, which is the time of logging, and so too late. For a drop the stamp stood in for all that it erased, which is too early.

## Fix

- **Every client says how long its write has waited,** and has a request turned back that a stall of its server has made over 50 ms late. A write whose version is over 20 ms past its beginning leaves a mark, as gateways' writes always do.
- **Whatever erases rows hands their beginnings to the layer.** A delete does for its row, and a drop for all writes of the layer.
- One function, `WriteFence.judge`, gives the verdict.

Entries say whether they are of the new kind, so all this begins with cluster version 6.

`WriteFenceModelTest` plays every history of three events against the manual's rule, in both directions. We ran it for four as well. Writing it found four more faults of the same kind:

| Fault | Change |
|---|---|
| A row that a bulk load made after a drop's stamp has no receipt, so the drop erased it without a trace. An old write then passed. | Such a row stays until it is forgotten. |
| A change that met a floor got a later version, and so a later beginning. | It leaves a mark. |
| A Java client's conflict counted as a write once its item was missing. We first marked only conflicts on missing items. Four events showed a drop making the item missing afterwards. | Every conflict leaves a mark. |
| A delete at first handed its row's beginning over under its own caller's name. That refused a pipeline for its own earlier write. | Each goes under its own caller's. |

With that test passing, the first case still showed on real processes, 5 times in 80. A layer's own home logs a drop's steps by another path than the others, and that one did not set the new flag. The model applies entries, and so cannot see who makes them.

The stamp would have been a beginning that costs nothing. But it is too low after a client's machine has stood still, and a beginning that is too low lets an old write through. For the same reason a client's own idea of when it sent a request cannot replace turning it back.

## Cost

Each write has 8 more bytes in its home's log, and about 3 on its way there. One that is logged late, and each conflict, takes 25 more in its row for 30 s. A gateway's write is no longer copied to add its beginning.

A Java client's request that has lain in a stalled server's socket is now sent twice.

At first every late request was turned back, as a gateway's is. That failed 13 calls in `SlowNetworkScenarioTest`, since on a slow link the second trip is as slow as the first. Now a server does it only if one of its ticks has come over 30 ms late since the request was due.
Two more scenarios had failed with the first form and pass with this, `PauseScenarioTest` and `OutageScenarioTest.writesGoOnThoughMostOfTheSampleIsDead`. We did not trace those, and other small changes of timing also mended the first.

The first form ran on a quiet machine, with the [new windows](crossing-moves-deadlocked.md) and the [counting of memory](../uncounted-memory.md), in turns with 0.7.0. That was 768a77f6: three servers, the peak mix, and no failed call.

| Three runs each | 0.7.0 | That build |
|---|---|---|
| At 108,000: server µs an operation | 112.7, 104.0, 105.0 | 98.7, 105.3, 105.0 |
| At 260,000: the same | 55.1, 57.1, 56.6 | 57.0, 57.2, 58.0 |
| Query p99 there, ms | 7.0, 6.6, 8.1 | 8.3, 6.6, 11.5 |
| Write p99 there, ms | 66, 72, 78 | 86, 73, 127 |

The tails at 260,000 were higher in all three pairs, though the ranges overlap. The turning back is our first suspect, and the marks of late writes the second. The present form has not been timed.

## What remains

A drop and a bulk load still count from when their home takes them. If a failure holds one up, it can have a later write of a gateway refused, which changes nothing. That is a known issue.

- Several callers' drops join one cut by their stamps, some of them after the cut is logged. So a cut's beginning would have to be that of callers of whom it has not heard, and the stamp is the only safe bound.
- A load's request would have to be turned back when it is read late, which in an import is nearly always. That would send the import twice.

A Java client's write also counts as later than it was if the network has held it, or its server has stalled for too short a time to show in a tick, which can be up to 130 ms.

A row keeps one beginning. With four events, a pipeline can be refused for its own write, if another caller's older put and delete have come between.

## Test

`WriteFenceModelTest`, and `WriteFenceScenarioTest.aJavaClientsWriteThatAFailureHoldsUpStopsNoLaterOne` and `aWriteThatADropHasDeletedStillStopsAnOlderOne`.
