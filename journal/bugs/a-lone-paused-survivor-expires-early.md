# A paused machine made new items expire at once, if the other servers were down during its pause

## Found by

A model testing the core under faults.

## How it showed

Two servers of three were killed. The third's machine was paused for 12 s with both its clocks, woke, and the two were started again. Items with 8 s to live that were put in the first moments went within 0.4 s of being saved, in 8 of 8 rounds.

## Cause

[A pause shows](a-pause-in-an-outage-expires-early.md) when a peer's causal clock has gained. A restarted server resumed that clock from its last save, so it had missed as much as the paused one.
That one counted deadlines from its stale time, and the control range then told the right one, from the others' uptimes.

## Fix

A server also saves its causal clock less the machine's uptime. A start in the same boot resumes from that and the uptime, so the clock runs on while only the process is down.

A reboot still stops it. If all the others reboot, the paused machine holds the time back, so items go late and not early. If only some do, the others show the pause.
In the simulator, 3 to 5 servers returned together or in turn, with none or some of them rebooted. Of 288 runs, 264 saved items, and none lost one.

A model that recorded clients after this fix refuted the claim about reboots: it holds only in a young cluster. The paused machine's saved time widens by 5% of its age, up to 15 s, and so seems to bear the wall clocks out after a shorter pause.
With a pause of 7 s in a cluster of 140 s, items put in the first 2 s of service went up to 4.3 s early, in 4 of 4 runs. The same let two rebooted machines with clocks 11 s ahead pass, beside one that had run on.
A survivor that trusts the time it has kept is now judged by that, which is narrow (`ClockSurvey.orKept`). One whose process has restarted has only its saved time, so there the 5% remain; that is from reading, and has no test.
`norIfThePauseIsShortAndAllOthersRebootInAnOlderCluster` fails without this.

Two other fixes were rejected by reasoning:

- To count no deadline after meeting a restarted peer, until told the time anew. After one restart during a zone's outage no server would trust its time, and all writes with `ttl_s` would be refused until the zone returned.
- To add the wall clock's advance after a reboot. One wrong wall clock would then look like a pause to all servers.

## Cost

About 20 bytes in the node's record, from cluster version 2, and a reading of the uptime whenever that is saved. It needs Linux.
A restarted server whose machine's clock is faster than its peers' by over a second in the time that it was down looks to them like a pause, and they ask for the time anew.

## Test

`PausedTimeScenarioTest.norIfAllOthersRestartAsItWakes`. Four of its five cases failed without the fix, and the fifth is that in which all others reboot.
On real processes items went early in 3 of 3 rounds without it, and in none of 9 with it.
