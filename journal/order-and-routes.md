# The best by a field, and routes

"The 20 best-rated shops nearby" moved every shop of the circle to the caller, 7.6 MB. A route had to be buffered into a polygon, and its items ordered by the caller, which took seconds.

## One search for both

Both ask for the first N by some *rank*, and then by distance. The rank is a field's number, or how far along the route an item is. A node of the index has a bound on either: its summary has each field's least and greatest number,
and its box says how early the route comes near it. So one branch and bound serves both (`RankedSearch`), and a route with an order came for nothing. Only the chosen designs were built.

| Design | Verdict |
|---|---|
| Extend the nearest search | Its circle shrinks, and its whole client and its reads of cold ground rest on that. No ground can be ruled out by a rank. |
| A threshold that the client lowers, as a condition | Several round trips, and a guess for each. |
| **Each reply has the first N of the spans that it answers** | The client tiles the area as for any search, so notes, chases, hedges and cold ground needed no new rule. |

A page cannot end inside a best-first search, since it has no key order. So a server takes its ranges in batches of 300,000 rows, and a page ends between two batches. If one batch takes far too long, or the rows exceed 8 MiB, the server gives up
and the client reads all in pages. Without that, a route that passes one place 32,000 times could have held a range's lock for minutes, by estimate. The client still measures each row against every such pass, [in slices](testing-the-rebuild.md#what-broke-in-the-third-pass).

The disk has no summaries, so cold ground is read whole. There are no pages of ranks: a cursor would have to hold the field's number too.

## Routes

A route has a tree of balls over its edges, in its own order. Distances are straight lines in space, so the triangle inequality also holds for a point that is only near the globe. That lets a block's rows be judged by their 16-bit points and the slopes at
the block's middle, without a sine, and makes the poles and the antimeridian nothing special. The covering is that of up to 16 circles along the route, and the client asks only the ranges that the route itself meets.

The property test against S2 found one fault. Near the antipode of an edge of under a millimetre, rounding chose the wrong end of it, against the bound that had been given for the box. Both now come from one angle.

## Cost

The [figures](../docs/performance.md#shapes-routes-and-lookups) are for the last build. Two changes followed the first profile. Each acts on another trial, but the first run had a profiler attached, and other changes came between the two, so the gains are rough.

| Change | Trial | Before, µs | After |
|---|---|---|---|
| Only a block's best rows are read, by their sketch. The rest wait in the queue. | Servers, the best 20 | 150 to 154 | 96 to 117 |
| One descent for the nearest edge, begun at the last row's | Client, all along a route, with 32 callers before and 4 after | 5,300 to 7,500 | 2,500 to 2,700 |

The first query written for PostGIS was unfair by a factor of 30, since its planner sorted the whole circle. Four forms were then run once each, on 42,000 rows in the circle:

| PostGIS | ms |
|---|---|
| A lateral subquery over an index of position and rating | 108 |
| An index of position, and a sort | 21 |
| An index of position and rating, read in the rating's order, with `FETCH FIRST 20 ROWS WITH TIES` | 8 |
| The same with the rating first in the index, which the bench now uses | 2.7 |

For routes only one form was tried. It finds all items before it takes the first 20.

## Routes that keep passing one place

Laps, a shuttle, or the track of a parked vehicle made a search take tens of seconds. A ball over consecutive edges rules out nothing when all of them lie in one place, so each row was measured against thousands.

| Design | Verdict |
|---|---|
| Refuse or simplify such a route | It changes the answer, or leaves the work to the caller. |
| Balls over edges that are sorted by place | A ball around a long edge is as wide as it is long. Not built. |
| Turned boxes for every route | They take 15 times as long to build, and an ordinary route is built for each search. |
| **Turned boxes for the stretches that are tangled** | A stretch of 512 edges or more that is 32 times as long as its ball is wide (`Tangle`). |

Exact repeats are dropped, since the first pass counts. Edges on one line are all equally near, and no box parts them. So the search of a tangle passes over what is less than half a micrometre nearer. It then must not begin
at the last row's edge, or the server and the client could differ by that much.

Each route has 32,000 vertices and a width of 50 m, and the rows lie within 80 m of its middle. The machine was busy, so the counts are surer than the times. They are of edges, and now of boxes too. The sums of all distances and places were the same to the last bit.

| The route | Measured for a row: before | After | µs a row: before | After, best and worst of two |
|---|---|---|---|---|
| To and fro between two points | 32,000 | 4 | 582 | 1.0, 1.6 |
| The same, with 3 m of noise | 32,119 | 324 | 790 | 15, 25 |
| Laps of 400 m, with that noise | 5,665 | 481 | 422 | 46, 166 |
| Random points of one line | 25,080 | 37 | 722 | 0.5, 0.6 |
| Standing still | 9,984 | 1 | 188 | 0.2, 0.4 |
| Parked, with 20 m of noise | 3,078 | 1,289 | 315 | 54, 86 |
| **16,000 straight spokes from one depot** | 35,512 | 10,647 | 1,074 | 385, 485 |

Building such a route takes about 50 ms in place of 4, and each page of an answer sends it again. So a server keeps the last large one.

On real processes, a shuttle of 32,000 vertices with noise was searched through a downtown, with two seeds. The answers were the same before and after.

| ms | Before | After |
|---|---|---|
| All 1,800 items | 4,427; 3,053 | 544; 168 |
| The first 20 | 3,120; 2,564 | 119; 70 |

**Spokes gain little,** since a box around a fan is as wide at its hub as at its rim. Nor does anything help at the centre of a ring, where all edges are about as near. For those the server still gives up a ranked search, and both ends still work in slices.
The two tests of that went to and fro, which no longer reaches it, and now have a ring.
