# The live map drew shapes wrongly, or not at all

**Found by** a model testing the map in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A diamond round Fiji was a band round the world. | Any ring that touched longitude 180 was taken for one that had been cut to a flat map. | `rings.js` decides that as `FlatMap` does. |
| The edges of a box of Europe were 175 km off, and a ring round a pole had no area. | Edges were drawn straight. | It follows great circles, and closes such a ring over its pole. |
| A shape among 30 points was a dot. | Only the first 20 items were read for a geometry. | Each item in view is read once. Those that have changed are read again in turn. |
| A zone vanished when the view's middle left it. | Only that point was looked up. | The corners and the middles of the sides are too. [A strip can still pass between them](the-map-misses-a-strip.md). |
| "1 failed/s" showed in red, while every write succeeded. | A request that a server hands back as `late` counted, though its client sends it again at once. | It counts as routine. |

**Cost.** A view takes nine lookups for one, and up to 2,000 gets at first. Without any shape in the layer, 20 more follow every 3 s while its items move.

**Test.** `MapShapesTest` compares what is drawn with what the servers' geometry contains, at 5,000 points for each of eight shapes. `CallMetricsTest` has the last row.
