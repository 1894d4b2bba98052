# One client's bulk update makes another's gets fail (open)

**Found by** a model testing speed. 0.6.0 did not have it.

**How it shows.** One process updates 200,000 items with `batch`, on servers of two cores. A quarter of another's 2,000 gets a second fail as `overloaded`, though no server refuses one.

**Cause.** A get first asks its home, and waits there for a pass of the loop that the writes fill. The client takes that wait for its own doing and narrows its window, which cannot shorten it. Then it sheds its backlog.

**The attempt.** With the window of lookups deaf to the wait, no get failed. That only proves the cause, since a flood of gets would then go unchecked. A server would have to report the part of the wait that the client's own requests cause.

**Test.** `NeighbourLoadScenarioTest.getsThatWaitBehindAnothersWritesAllSucceed` is expected to fail. A fixed wait stands in for the writes.
