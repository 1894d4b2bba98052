# A voter that missed a split waits for the neighbour

This is open.

## Found by

The simulator, with 2 of 10,000 fresh seeds (8203930 and 8206502 at 4ab1c31b), by the rule that `recover` must not hide a range that is stuck with its majority.

## How it showed

A range had two live, confirmed voters and no leader, beside a range that had lost two. It served again as soon as that one did. Nothing was lost, and nothing answered wrongly.

## Cause

One of the two voters had no replica of the range. It lagged, and still held the range from which this one had split. A server takes no copy of keys that another of its replicas
holds. It gets rid of the older replica by applying the split, by a newer copy, or by learning that its keys are whole elsewhere, and each needs a leader of the neighbour.
With one server out that leader exists, so it takes two.

The first guess was a false alarm of the new rule. The rule was right.

## Fix

None. The server could cut the new range's keys out of the older replica, and mark that as damaged, so that it votes but needs a copy. That was not built: the older replica
may be the last sound copy of the neighbour's keys, its log may still write to the keys that were cut out, and every table of replicas assumes that they do not overlap. It risks
lost data to shorten an outage that needs two faults and a lagging third server.

`LostDisks` does not count such a voter. The first form of that excuse looked only at the older replica's own range, and missed the second seed, where that range had been merged away.
It now asks whether any range that has the older replica's keys truly lacks a majority, so two ranges cannot excuse each other.

## Cost

None.

## Test

An expected failure in `PendingSplitScenarioTest`.
