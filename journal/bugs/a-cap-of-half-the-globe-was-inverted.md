# A cut polygon of half the globe or more was answered with the items outside it

**Found by** a model testing searches.

**How it showed.** A flat map's rectangle from latitude -60 to the north pole found McMurdo, and neither Berlin nor Sydney. Hemispheres swapped with the direction of their ring.

**Cause.** The walk along the antimeridian to the pole and back was removed as a spike, and with it the only sign of which side was meant. The ring then stood for its smaller side. Between equal sides, rounding and direction decided.

**Fix.** A pole that the ring reaches on one side of the map and leaves on the other is inside. Of two equal halves, a ring stands for the one that a flat map shows. One that goes round the globe shows neither, and is refused.

Taking the flat map's side for every cut ring looked simpler. But a thin shape with long edges can turn one way on the map and the other on the sphere, and would become the rest of the globe.

**Cost.** A ring along the equator needs a cut, where its direction used to decide.

**Test.** `PolygonTest.aRingThatIsCutUpToAPoleHasThatPole` and `ofTwoEqualHalvesARingHasTheOneThatAFlatMapShows`. `AreasTest` had required that such a cap lack its own cut, which was the bug, and now requires the opposite.
