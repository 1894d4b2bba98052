# A leader whose checkpoints hung refused writes, beside two sound replicas

## Found by

A model testing the core under faults.

## How it showed

Three servers with heaps of 400 MB took puts at 10 MB/s. One leader's checkpoints hung while its log still synced. Hundreds to thousands of writes failed, and others waited up to 10 s.

## Cause

A checkpoint may take long, so its wait counted a fifth towards a handover, which came after 10 s. But applying stops once changed rows fill their share of the heap, here after under 3 s.

## Fix

The wait counts in full once changed rows, or the log behind the checkpoint, take half of their room. So the server hands over after 2 s, like one whose log hangs, and as a rule before it has to stop.
A server whose last checkpoint took 2 s says that its disk is slow, so that servers which are all behind do not pass ranges round.

## Cost

Under heavy writes, a checkpoint of over 2 s moves leaders to peers with quick disks.

## Still open

A load that fills the whole room in under 2 s is refused until the handover: 132 of 600 simulated writes at 25 MB/s with heaps of 200 MB, and 40 at half that rate.
Holding them would take memory that the server does not have. A follower whose checkpoints hang does the same, since it leads homes, and writes wait for its lease.

Three earlier handovers were tried. Each figure is of writes refused among 600, in one simulated run:

| Rule | Leader, 25 MB/s | 8 MB/s | Follower, 25 MB/s | 8 MB/s |
|---|---|---|---|---|
| The present one | 132 | 13 | 165 | 17 |
| Once the room is full and the checkpoint has taken 0.5 s | 109 | 1 | 129 | 5 |
| Once it is half full and the checkpoint has taken a tick | 178 | 0 | 24 | 0 |
| That, and it gets no more leases | 10 | 0 | 46 | 0 |
| For comparison, the leader loses power | 52 | 0 | | |

None ends the refusals, and none was kept. The last two would have a sound server under a heavy import give up its leads, and the last its leases too, at every long checkpoint. And at 25 MB/s no rule can:
writes wait over a second for the lease of a replica that applies nothing, which is twice what such a heap has for writes in progress.

## Test

`HungCheckpointScenarioTest`, in which `aLoadThatFillsTheRoomBeforeTheHandoverFailsNoWrite` is expected to fail.
