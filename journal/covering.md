# Coverings and distance

## The problem

The client and the server each turn a circle into key spans for every query. S2's general coverer takes 11 to 29 µs,
several times a small search.

## Options

The first five rows are from the prototype that was measured before the project began.

| Covering | µs | Spans | Candidates for each result |
|---|---|---|---|
| S2's coverer, 8 cells | 11-15 | 4.2 | 2.0 |
| S2's coverer, 16 cells | 22-29 | 6.6 | 1.5 |
| Grid of 2 by 2 | 0.2 | 1.9 | 4.8-6.7 |
| Grid of 4 by 4 | 0.3-0.8 | 3.1-3.6 | 2.5-2.9 |
| Grid of 8 by 8 | 0.8-1.2 | 5.5-6.9 | 1.8-2.0 |
| **Shipped 4 by 4, 1 km, with making the circle** | 0.4 | 3.1 | |
| The same on a corner of the cube | 0.9 | 7 | |
| S2's coverer, 16 cells, 1,000 km | 19-20 | 6 | |

The last three are best passes of `IndexBenchmark` on a busy machine; see [scan-blocks.md](scan-blocks.md).

The grid is the circle's bounding square on a cube face, at the finest level where that is at most 4 by 4 cells. The
prototype fell back to S2's coverer whenever a circle left its face. Osaka and Bordeaux lie near such seams, so the
shipped grid is laid on every face that the circle touches. The coverer is left for circles above 950 km and boxes
above one degree.

A loose covering costs little, because it only chooses ranges: the index prunes by its own boxes. `Area.meets` then
drops a range that only the covering touches, by descending the cells that both share (0.6 µs for a neighbouring
range). For a circle it is tight to a millimetre and one part in ten million. For a box it stops five levels below the
cells that it finds. `Circle.minDistanceMeters` does the same descent without a covering to start from, and takes
2.4 µs, so the nearest search avoids it.

Reading the grid's runs from tables, one for each of up to four grandparent cells, gave the same spans for 3 million
random circles in 0.30 µs against 0.36. That did not pay for its 35 lines, and was not committed.

## One distance, the same everywhere

Client and server must agree on what is inside, and every replica on an item's cell. Java lets `Math.sin` differ in
the last bit between processors, and `StrictMath` does not give 0 at a pole or at 180 degrees, where radius 0 must find
every spelling of a place. So `Degrees` reduces the angle exactly, in degrees, and sums a short series.

The distance is the haversine, measured from the antipode once past a quarter of the globe. Over 300,000 edge-heavy
pairs it is within 0.0001 mm of S2's angle between vectors.

## What failed

The first version took the distance to a cell from S2. A property test with centres on poles and seams made it throw:
in `s2-geometry` 2.0.0, `S2Cell.getDistance` can take the root of a negative number when the point is 90 degrees from
a whole edge. A wide search from such a centre would have failed in `meets`. `CellDistance` replaces it, and is held to
S2's answer on random spans.
