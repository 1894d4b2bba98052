# The live map leaves out a strip that crosses the view (open)

**Found by** a model mending [the map's shapes](the-map-drew-shapes-wrongly.md).

**How it shows.** A long, thin shape crosses the view, and its position lies outside. It is not drawn.

**Cause.** No call gives the shapes that meet an area. The map looks up nine points of the view, and reads the items whose positions are in it.

**The attempt.** The nine points replaced one. More would only narrow the strip. The fix is a search of pieces by area, which is a new call.

**Test.** `MapShapesTest.aStripThatCrossesTheViewIsDrawn` is expected to fail.
