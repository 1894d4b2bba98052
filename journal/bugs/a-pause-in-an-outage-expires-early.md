# A machine that was paused during an outage gave items early deadlines

## Found by

A model trying to break the time that is kept while a zone is out. It showed on 0.3.0 too.

## How it showed

Three servers of five were out. A fourth was paused for 20 s with both its clocks stopped. When the zone returned, 43 to 64 of 100 items with a time to live of 40 s went after 23 s.

## Cause

The machine saw no leap, and trusted bounds that were 20 s behind. With most servers reporting, the leader's next answer contradicts those. In an outage it can only pass on what the others have kept, and that was taken only by a server that had no time of its own.

## Fix

A server always takes the others' upper bound if it is over a second later than its own. Deadlines count from that bound, so they can only be late.

The next tester found the twin within five minutes: one of three servers dead, and another paused. Most servers report then, so no kept time was sent, and the bounds were too wide to contradict anything.
The kept times now also go out whenever the wall clocks leave over 2 s in doubt. Taking the wide bounds' own upper end would have let one wrong wall clock stretch every deadline.

**Open:** if all the surviving machines are paused together like this, nothing in reach knows the time, though they are a minority. They see what they would without a pause, so the only cure
is to refuse every write with a time to live while most servers are out.
Also open: puts in the seconds after one machine wakes, before its first report is answered. A tester lost 83 to 87 of 220 items early so. Left to try: a home counts a deadline only from a time that was confirmed since it took the lead.

## Cost

None.

## Test

`WallClockTest.deadlinesCountFromTheLatestTimeThatAnyServerHasKeptWhileMostAreOut`. `ZoneOutageScenarioTest` has the pause of one survivor, and that of all as an expected failure.
