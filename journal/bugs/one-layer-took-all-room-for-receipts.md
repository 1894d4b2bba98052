# One layer could take all the room for bulky receipts

**Found by** a model [checking earlier fixes](../checking-the-fixes.md).

**How it showed.** While many clients of one grant added to the same items, every other layer's items could take the writes of only a few clients each. The others were refused as `overloaded`.

**Cause.** The room was first come, first served. Its counts were also not saved, so each restart gave as much room again.

**Fix.** Its last eighth is only for layers that have at most a 256th of it. From cluster version 4, each replica saves its counts in its checkpoint.

**Cost.** One layer has an eighth less.

**A grant of many layers** could still fill the rest with 32 of them, and the room for stamps that are ahead with four. Its layers now have one share between them. A server that passes on a grant's write names those layers, from
cluster version 4. The cost is that a grant's small layer has no claim to the last eighth while another of its layers has much. The test is `aGrantOfManyLayersLeavesRoomForOthers`.

**Still open.** The counts are not replicated, so on a new replica a row counts only from its next write. That was not tried.

**Test.** `ReceiptRoomScenarioTest.oneLayersBulkyReceiptsLeaveRoomForAnothers` and `aRestartMakesNoRoom`.
