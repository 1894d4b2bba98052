# The Python and TypeScript feeds skipped changes, after an empty cursor and before their first `next`

**Found by** a model testing plain daily use.

**How it showed.** A consumer with an empty cursor file began at now. One that opened a feed, copied the layer and then read the feed missed the writes in between.

**Cause.** An empty cursor counted as none, and a generator sends nothing until it is iterated.

**Fix.** An empty cursor is an error. Python's `changes` and `fences` wait for their first reply. TypeScript's cannot without returning a promise, which would break every `for await`. Starting the request at once is not enough there, since the copy would race with it. So the client's later calls wait until the feed has begun. A failover no longer gives a second `ready`.

**Cost.** In TypeScript, a feed that cannot begin holds up the client's other calls until it fails.

**Test.** Each client's test that a feed begins when it is asked for, and of an empty cursor.
