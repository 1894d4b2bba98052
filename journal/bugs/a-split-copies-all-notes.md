# The split of a range with very many notes runs its server out of memory (open)

**Found by** a model testing heavy load, with a retention of 10 minutes.

**How it shows.** A range with 1.5 GB of notes split in a heap of 3 GiB. The server died, and did so again at each start.

**Cause.** Notes are stored at their range's first key. A split holds the old pages, the new ones, and a third copy for the checkpoint, and nothing reserves that room.

**No fix was tried.** Freeing the old pages on the way would still leave two copies, which do not fit. The parts would have to share the stored pages until those are forgotten, or the checkpoint take pages without copying them.

**Test.** `GroundLimitsTest.aSplitOfManyNotesStaysWithinTheRoomForChangedRows`, which is expected to fail. It shows the copy, not the crash.
