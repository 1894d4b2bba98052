# The live map could not draw a layer named `..`

**Found by** a model testing the map in Chromium.

**How it showed.** In place of the tiles, the page gave the message of a 404.

**Cause.** A tile's path has the layer's name, and a browser takes `.` and `..` out of a path, however they are encoded.

**Fix.** Such a layer is drawn from grids, which take the name as a parameter. Its points are those of 32 by 32 cells, as in a crowded tile.

**Test.** `LiveMapTest.drawsALayerWhoseNameNoPathCanHold`.
