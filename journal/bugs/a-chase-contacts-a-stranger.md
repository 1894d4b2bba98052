# A search that chased an item contacted a server outside its covering

## Found by

`meander check --faults all,stopped-clock,wrong-clock` at d5243b45, and once before that with `snapshots` alone.

## How it showed

Promise 5 was violated by 7 of 77,074 traced searches. Each had chased a moving item. Promises 1 to 4 held.

## Cause

Two earlier fixes met. [A server follows a mover](search-chases-without-end.md) through all its own ranges, also those far from the search. The client then has the lease of every range that was read
[confirmed by a second replica](two-stopped-clocks-stale-answer.md). If the item had gone on to ground outside the circle, that replica could be a stranger to the search.

Our first guess blamed the check: that it allowed one outside server for each chase, and that witnesses had only [lately been traced](explain-omits-the-witness.md). It allows none, and it was right.

## Fix

`Pursuit` follows a trail only into ranges whose servers all hold one of the keys asked for. Elsewhere the reply is the last note, as it always was at the edge of a server's ranges, and the client drops a note that leads out of its circle.

Sending the search's area with each fetch would let the server go further, but changes the protocol and makes it parse a polygon again.

## Cost

A chase or a get may take one more round trip, when the item has gone on to another range of the same server. Their bounds do not count on that shortcut.

## Test

`FastMoverScenarioTest.aChaseContactsNoServerOfTheGroundOutside` failed in two of its three placements.
