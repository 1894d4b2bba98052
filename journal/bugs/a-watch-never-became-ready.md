# A watch never became ready

**Found by** the simulator, with seeds 460, 7310626 and 20270113213. A model testing under stress then showed it on a real process.

**How it showed.** With `memory.mb=1`, each try failed as "the query has run for longer than range ... keeps its notes of moves". The simulator's check had been loosened to excuse that.

**Cause.** A search that had found no row waited four times for the disk, and began anew after each. Each piece evicted the one before. Besides, a watch's search asked for notes that it never used, since the history corrects its rows. That gave it a query's time limit.

**Fix.** Any search but a nearest one replies after one read if it has answered some ground, so its progress is kept. A watch's search asks for no notes, and may take as long as the history is kept. The simulator excuses it no more.

**Cost.** A cold search that finds nothing takes up to four times as many requests.

**Test.** `NoRoomForRowsScenarioTest.aSearchThatFindsNothingReadsEachPieceOnce` and `aWatchBecomesReadyThoughItsSearchOutlastsTheNotes`.
