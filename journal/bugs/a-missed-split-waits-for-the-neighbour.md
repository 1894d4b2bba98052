# A voter that missed a split waited for the neighbour

## Found by

The simulator, with 2 of 10,000 fresh seeds (8203930 and 8206502 at 4ab1c31b), by the rule that `recover` must not hide a range that is stuck with its majority.

## How it showed

A range had two live, confirmed voters and no leader, beside a range that had lost two. It served again as soon as that one did. Nothing was lost, and nothing answered wrongly.

## Cause

One of the two voters had no replica of the range. It lagged, and still held the range from which this one had split. A server took no copy of keys that another of its replicas
held. It got rid of the older replica by applying the split, by a newer copy, or by learning that its keys were whole elsewhere, and each needed a leader of the neighbour.

The first guess was a false alarm of the new rule. The rule was right.

## Fix

An older replica that has no leader makes way for the copy (`Displacement`). Its ground stays as a remnant, and its term, its vote and the end of its log stay on the disk. It returns with
that vote, by a copy that is at least as up to date, so the neighbour too serves with one of its other servers back. If it has logged the split, the offer proves that committed, and it applies it.

| Weighed | Why not |
|---|---|
| Cut the new keys out of the older replica | Its log may still write to them, and a recovery would replay that. |
| Remove the older replica for good | The neighbour would then need both of its other servers. |
| Excuse such a voter in `LostDisks` | We did so at first, and a model reviewing it objected: it changed a fault test to fit the system. The excuse is gone. |

The replica still stays if its log ends in doubt, or holds a split of which no part is known to exist. A range with a doubtful replica can need all its voters anyway.

## Cost

It needs cluster version 2. The displaced replica returns by a whole copy, not by the log. A home leaves no remnant: if both of its other disks are then lost, `recover` rebuilds it from the ground.

## Test

`PendingSplitScenarioTest` and `DisplacementScenarioTest`. The two cases in which the replica stays are expected failures in the latter:
`theNewRangeServesThoughTheVoterHasRestarted` and `theNewRangeServesThoughTheVoterHasLoggedAnotherSplitThatWasNeverCommitted`.
