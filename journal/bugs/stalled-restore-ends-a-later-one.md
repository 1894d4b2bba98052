# A restore that stalled before its last step ended a later restore

**Found by** a model testing the operator's tools, from reading the code.

**How it showed.** In the simulator, a restore's last drop came after another process had completed that restore and a new one had begun. It deleted the new restore's record, and the homes refused that restore's writes
and took everybody else's. The stalled process would have said that the restore was complete.

**Cause.** The last step was a plain drop of the layer `meander-restore`, whichever restore that held.

**Fix.** The request carries the restore's number. The layer's own home cuts first for every drop, so it is the first to know that a restore has ended. It then begins no drop for that number, and has the caller wait for the drop
that is under way, if any. The command exits with code 4 if it finds another restore's record afterwards.

Reading the record again between the drop's naming and its start would have needed no server's help, but the record's home may be the last that another drop reaches.

**Cost.** One field in a request.

**Test.** `DropScenarioTest.aRestoreThatStallsAtItsEndDoesNotEndALaterOne`.
