# A full heap in the application cut answers short, or left calls without an end

**Found by** a model testing the clients.

**How it showed.** An application left 2 to 6 MB of a 128 MB heap free for a moment. A `count` of 200,000 items returned about 150,900 with no
error, a stream ended normally after about 169,650, and some calls and `close()` never returned.

**Cause.** The client's loop caught whatever a task threw, reported it, and carried on with the state that the throw had left. A query had
marked a reply's ground as answered before the table of names could be made, so its alarm resumed it without those rows. Elsewhere the lost task was
the only one that would have ended the call. A throw outside any task, or in the report of one, ended the thread.

**Fix.** Any line can throw when the heap is full, so no order of statements is safe, and closing the ground later would have mended one
case of many. All that a thread's calls share is now a `Session`, which reaches the loop and the network through a `Fuse`. The first throw cuts the fuse,
and no code of that session runs again. Its reads fail as `UNAVAILABLE` and its writes as `OUTCOME_UNKNOWN`, its share of the client's limits
is given back, and a new session starts 0.1 s later. Only the stamps of writes are kept. A call stays on the session's list until its
caller has been told, so a throw in the telling loses none. Failing calls takes memory, which a small reserve provides.

`PassLoop` outlives throws outside tasks, `FrameWriter` drops the half-encoded message that would have begun the next frame, and `close()` waits for at most 5 s
a thread. A null search now throws on the caller's thread.

**Cost.** One throw fails all the calls of its thread, and writes that were not yet sent are called in doubt too. Each task and reply
takes one more small object, not measured. The reserve is 1/2,048 of the heap.

**Test.** `ThrowOnThreadTest` throws at each use of the loop in turn, during a count, a search, a stream and a batch.
`PassLoopTest.theThreadOutlivesAThrowOutsideATaskAndOneInItsReport`.
