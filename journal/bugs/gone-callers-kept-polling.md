# A gateway went on polling the feed for callers that had hung up

**Found by** a model testing the gateway.

**How it showed.** 3,000 waits of 300 s still ran 20 s after their callers had closed, and took over two cores.

**Cause.** The poll asked only whether the channel was active. The gateway allows half-closed connections, so that stays true after a plain close.

**Fix.** A wait ends with its current step once the input has ended. A caller that closed only its sending side gets an empty page with a good cursor.

**Cost.** Such a caller cannot wait long.

**Test.** `ChangesOverHttpTest.aWaitEndsOnceItsCallerHasClosedItsSide`.
