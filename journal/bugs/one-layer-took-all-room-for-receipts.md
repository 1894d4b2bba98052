# One layer could take all the room for bulky receipts

**Found by** a model [checking earlier fixes](../checking-the-fixes.md).

**How it showed.** While many clients of one grant added to the same items, every other layer's items could take the writes of only a few clients each. The others were refused as `overloaded`.

**Cause.** The room was first come, first served. Its counts were also not saved, so each restart gave as much room again.

**Fix.** Its last eighth is only for layers that have at most a 256th of it. From cluster version 4, each replica saves its counts in its checkpoint.

**Cost.** One layer has an eighth less.

**Still open.** A grant of over 32 layers can fill the rest too. And the counts are not replicated, so on a new replica a row counts only from its next write. Neither was tried.

**Test.** `ReceiptRoomScenarioTest.oneLayersBulkyReceiptsLeaveRoomForAnothers` and `aRestartMakesNoRoom`.
