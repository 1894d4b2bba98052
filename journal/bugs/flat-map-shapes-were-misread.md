# Shapes that were drawn for a flat map gave the wrong items

**Found by** a model that searched with Natural Earth's outlines, as GDAL clips and cuts them.

**How it showed.** A band with one edge from -180 to 180 took in all ground up to the pole. A part of over half the globe that touched only one side of the map was
answered with the items outside it. The whole map was refused, and so was a vertex at longitude 180.00000000000014.

**Cause.** This was the third bug of its kind ([one](cut-polygon-refused.md), [two](a-cap-of-half-the-globe-was-inverted.md)). The side of a ring was guessed from clues: a seam, a pole that
was passed, an equal half. Each fix added a clue, and a ring without any was its smaller side. An edge from -180 to 180 has no length on the globe, and so vanished.

**Fix.** One rule replaces the three clues. A ring without a jump is a closed curve on the map, so it has a signed area there, and the sign says which side is inside (`FlatMap.area`). The last fix had
rejected this, since a thin shape can turn one way on the map and the other on the globe. That holds only for straight lines: with the area under each great circle, the sign is exact. Below one steradian the
smaller side is taken, which is the same side and does not rest on rounding. The ring is then parted wherever it returns to a point of the antimeridian, which also takes in a ring that touches a pole twice.

An edge of over 180 degrees has two honest meanings, and the ring has to say which:

| The ring | The edge |
|---|---|
| Has no edge along the map's sides, and none from -180 to 180 | Goes the short way, as the manual has always said |
| Would cross itself if the edge were the map's line | Goes the short way. Some tools write both 180 and -180 where they cross. |
| Runs along both sides, or has an edge from -180 to 180 | Follows the map's line |
| Runs along one side only | Is refused. A box from -180 to 100 is wide for GDAL, and narrow for a tool that writes 180 as -180. |

An edge of just 180 degrees was missed at first. Its great circle crosses a pole, so a band with a vertex added at longitude 0 took in the whole globe, and one shape was inverted. Random shapes from GDAL
showed it. Such an edge has no short way, so it follows the line in any ring that runs along a side of the map or a pole.

**Options for following a parallel.**

| | Error | Cost |
|---|---|---|
| A vertex every degree | 121 m | 360 vertices an edge |
| **A vertex every 0.1 degrees** | 1.2 m | 3,600 vertices an edge |
| Parallels as a second kind of edge (not built) | None | The check for crossings, the tree of edges and the walk all assume great circles |

The errors are computed, for latitude 45. The client adds the vertices, so a server of 0.6.0 reads the same shape, and a request's size still says what it costs to build. A gateway counts the added vertices' memory, and builds such a shape beside its loop.

**Between releases.** Client and server [must build the same shape](cut-polygon-differs-between-releases.md). A request is marked only if 0.6.0 would take the other side, so an old server refuses just those. A new server refuses an old client's
polygon in the same cases, and if it has an edge that should have been followed. Other requests keep their bytes, and so do the fingerprints in cursors.

**Test.** `FlatMapTest` compares random lands and seas, cut and clipped by JTS, with JTS's own answers. `AreasTest` has the cases between releases.
