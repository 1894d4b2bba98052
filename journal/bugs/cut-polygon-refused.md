# Shapes that were cut at the antimeridian were refused

## Found by

A model testing searches.

## How it showed

A band round the globe, and a polar cap whose two sides of the cut had different vertices, were refused as intersecting themselves. A hole that
touched the middle of an edge was "not inside" on the eastern edge, and taken on the western.

## Cause

A cut was taken out only where its two sides followed each other in the ring and had the same vertices. S2 lets edges meet only at vertices, so for a
vertex on an edge rounding chose the side.

## Fix

A vertex within 60 nm of another ring's edge, or of the other side of the cut, becomes a vertex of that edge (`Junctions`). Edges that then run both
ways along the antimeridian are taken out, and the ring falls into loops. The shape is the side on which the cut was. "The smaller side", the rule for
other rings, would have turned a band from 70° S to 70° N into the two caps.

Each vertex goes into one edge at most, or a ring that runs up and down the cut a thousand times would grow to a million points.

## Cost

Building a polygon with holes takes up to twice as long: 9 ms for two rings of 1,000 vertices (5 before), and 57 ms for 660 small holes (28). One
without holes costs the same. A hole that shares part of an edge with its ring is now always refused, where rounding used to decide.

## Test

Four cases in `PolygonTest`, from `takesABandRoundTheGlobe` on. All failed before.
