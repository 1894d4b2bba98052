# A watch with many first items held up the others

**Found by** the model that built watches, by reading.

**How it showed.** No watch of a client or gateway got an event while one with very many first items became ready.

**Cause.** One turn of their thread checked all those items for unfinished moves, and made an event with a cursor of each.

**Fix.** Unfinished moves are counted as rows come, and an item becomes an event only for its page.

**Cost.** One more look-up for each row.

**Test.** `WatchNeighbourScenarioTest.manyFirstItemsAreNotMadeIntoEventsInOneTurn`.
