# A gateway that was short of direct memory put one caller's items into another's answer

**Found by** a model testing the clients.

**How it showed.** With `-XX:MaxDirectMemorySize` far below the heap, and some tens of callers reading large answers, other calls answered 200 with items of another layer, and a `PING` with 180 KB of JSON.

**Cause.** All calls of a thread encode into one scratch array, which each was to leave empty. When no buffer could be had for a part, the `OutOfMemoryError` passed the `catch` that emptied it.
The limit on held bytes looked only at the heap, though unsent replies are direct.

**Fix.** The scratch is emptied when it is taken, so nothing depends on how the last use ended. The call that meets the error fails. A twin: a write to the socket that failed for the same reason was
ignored, which would leave a gap in a stream or shift a pipeline's replies; it now resets the connection. The limits of a gateway and of a server's links follow the direct memory too.

**Cost.** A gateway with little direct memory refuses large requests sooner.

**Test.** `CommandMemoryTest.aReplyThatFindsNoDirectMemoryEndsItsConnectionAndReachesNoOther` and `nothingIsSentAfterAWriteThatHasFailed`.
