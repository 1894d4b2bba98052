# A flood of calls to frozen servers ended seconds past its timeout

**Found by** the outside check, and measured by a model testing [the client under overload](../client-overload.md).

**How it showed.** One client with a timeout of 3 s was offered 600,000 calls a second, with all three servers frozen. The longest call took 4.6, 5.3 and 7.4 s in three runs on three shared cores.

**Cause.** Up to `maxWrites`, 500,000, waited for homes that the client could not reach, and then timed out together. Ending them took the thread seconds, and keeping them caused pauses of up to 1.5 s.

**Fix.** While over 32,768 writes wait in a thread's lanes, single writes that have not been sent are refused as `UNAVAILABLE` if their home has no leader and no majority in reach. The client pings all of that home's
voters at once. A first version waited for the search for a leader, which finds one silent server after another, and by then the flood had come in.

**Still open.** With the pings the longest call took 3.4 to 4.5 s in five runs, and over 4 s in two: the thread is saturated by the refusals. A caller's own callbacks run on that thread too. Where they take 0.3 ms and 10,000 calls
time out within a second, the last is 2 s late. Their cost shows only once the first has run, when it is too late, and running them on more threads would break the promise that one thread completes no two futures at once.

**Cost.** In such a flood, single writes do not wait out a pause of most of a home's servers that lasts over 0.7 s. Batches do, and all writes wait out the failure of one server.

**Test.** `OverloadTest.aFloodOfWritesToFrozenServersEndsWithinASecondOfItsTimeout`, where a call took 5.1 s before. `callsThatTimeOutTogetherEndWithinASecondOfThat` is expected to fail.
