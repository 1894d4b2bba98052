# A server whose shapes were beyond its memory ran out of it when it started

**Found by** a model testing the limits of memory.

**How it showed.** With 200,000 small shapes and a heap of 200 MB, a server ran, but ended seconds into each start. And once the pieces passed `memory.mb`, puts of shapes fell ten to thirtyfold.

**Cause.** No figure counted pieces, which take five to ten times their rows. A start took all ranges to fit, and loaded eight at once. A put of one piece needed all pieces of its range, so ranges were evicted and read in turn.

**Fix.** A range counts its pieces, and splits, merges, placement, copies and loads go by that. Its notes count in a load too. A range that is short of memory keeps only where each piece lies, and reads just those that a change or a lookup meets. See [the design](../uncounted-memory.md).
The count is saved only from cluster version 6. Without it, a first load counts the pieces, and a second brings them in if they fit.

A lookup also built its whole answer before it tested the 8 MiB. It now stops there.

**Cost.** Until `upgrade`, a start reads a range of shapes twice. A range with many small shapes splits sooner. The simulator's comparison of replicas leaves out the size of the notes, which is each replica's own, and a count of pieces that one has yet to save.

**Test.** `ShapeMemoryScenarioTest.shapesBeyondMemoryAreWrittenFoundAndStartedWithinIt`, and `ColdPiecesTest`, which compares a range that sheds its pieces at random with one that has all.
