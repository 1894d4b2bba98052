# An import ran a slow server out of memory

**Found by** a model testing imports.

**How it showed.** 800,000 items of 1 KB were imported into three servers with heaps of 512 MB, one of which was stopped for 0.4 s of every 0.6. It exited with
its heap full of arrays of 1 to 16 MB.

**Cause.** Not isolated by a dump of the heap. The arrays' sizes fit the records of replicas that lag: each range took up to 12 MiB of entries that it could not apply yet, and
checkpoints and the manifest copied them. The bug went with the fixes of those two.

**Fix.** Those of [the full follower](a-full-follower-kills-its-peers.md) and [the bad bit](a-bad-bit-keeps-a-server-from-starting.md). Three imports in a row then lost no server.

**Cost.** None beyond theirs.

**Test.** Theirs. None runs an import against a slow server with a small heap.
