# A client and a server of different releases built different shapes from one polygon

## Found by

A model testing the clients.

## How it showed

A gateway of 0.3.0 counted a band round the globe on servers of 0.4.0. The band held 2,749 items and its other side 1,251, and the answer was
1,265 or 1,611. A polar cap failed as `unavailable` on a healthy cluster. A new gateway on old servers did the same.

## Cause

A request carries the rings as given. The client builds the shape to choose the ranges, and the server builds it again to search.
[Joining a ring at its cut](cut-polygon-refused.md) changed what some rings mean that 0.3.0 had accepted, by the luck of rounding, and the protocol did not change with it.
The band was the other side. The cap was the same side with other edges, so the client waited for ground that the server took for no part of it.

## Fix

A client sets `join_cuts` when joining has changed a ring. Without the field a server leaves the cut in, and builds what 0.3.0 does. A server of 0.3.0 refuses the field.

The first attempt marked only rings over half the globe, which mended the band and not the cap. In 6,000 random cut shapes, 0.3.0's own code accepted 1,596, and for each of those
a request without the field now gives the same covering, and the same answer at 300 points.

## Cost

A field in version 2 of the client protocol. Until the servers are upgraded, a new client gets `invalid` for a band, or for a cap whose two sides of the cut have different vertices. 0.3.0 refused most of those anyway.

## Test

`AreasTest`.
