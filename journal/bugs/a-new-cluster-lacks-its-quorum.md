# A new cluster refused writes for want of its quorum

## Found by

The simulator, with seed 9300537 at d5243b45.

## How it showed

Two seconds after a cluster of seven was founded, with no fault, a range refused writes because its leader reached fewer than half of the servers.
A server of a large cluster that had just restarted did the same, if it was handed a range.

## Cause

[Writes need word from half of the servers](cut-off-servers-go-on-after-recover.md), and a server asks for that only every 1.5 s. Meanwhile it could lead a range whose three voters were in touch.
A lease was also counted anew against the grown cluster, so it could end at once.

## Fix

A server leads nothing until it has had a quorum, and declines an offer of the lead until it could take writes. A lease runs from the last moment at which a quorum of the cluster, as it was then, had vouched.

The first idea was to keep writes waiting while the leader asks. But the old leader can serve them meanwhile.

## Cost

In its first 1.5 s, a server that is not in touch with half of the cluster anyway takes over no range.

## Test

`QuorumScenarioTest`, and that seed.
