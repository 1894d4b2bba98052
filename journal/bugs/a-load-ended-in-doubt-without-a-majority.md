# A load ended in doubt long after a range had lost its majority

**Found by** a model trying to break the hand-back of writes, on real servers.

**How it showed.** Two of six servers had been paused for 12 s. Loads of clients that had been idle ended as `outcome_unknown`, and so did loads with timeouts of 50 to 300 ms. The same puts by `batch` were refused.

**Cause.** Inserts lacked two rules of ordinary writes. They were sent to a server that had not been heard lately, and their home never handed them back while it waited to hear of their ground.

**Fix.** An insert goes only to a server that has just been heard (`Locate`). A home refuses one that still waits for its ground after half of its time. One that has found no home by then is not sent. Their rows then go as ordinary writes.

**Cost.** A field in an insert, from cluster version 4. An idle client's first insert waits for a ping.

**Test.** `ShortTimeoutScenarioTest.soAreThoseOfALoad`.
