# A grant could keep receipts for ever, and so stop servers

**Found by** a model testing the limits, with requests of its own making.

**How it showed.** Adds whose stamps were 30 years ahead killed the servers after about 91,000, at any rate.

**Cause.** A write that follows one in doubt may have any stamp, and its receipt lasts until the clock has passed that. They were bounded only for each name.

**Fix.** They are counted for each home, and for each layer in it: 1 MiB and 256 KiB. Past that, such writes are refused. They take no room from other writes.

Refusing stamps that are too far ahead was considered. But a server whose clock was wrong by years can leave a client with such a stamp in doubt, and that item would then be closed to it.

**What is left.** The count is not saved, so each start of a replica allows as much again.

**Test.** `ReceiptRoomScenarioTest.oneLayersFarStampsAreBoundedAndLeaveRoomForOtherWrites`.

**Cost.** After the clock has gone back, a home takes about 10,000 writes of a layer that follow one in doubt. Others wait for the clock.
