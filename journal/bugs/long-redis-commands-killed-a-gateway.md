# A few long Redis commands killed a gateway

**Found by** a model testing the guards against bad input.

**How it showed.** Seven callers each sent one `EXISTS` of a million keys, within the limit, to a gateway with a heap of 1 GB. It counted 31 MiB for each, held 200 MiB, and exited.

**Cause.** Only a command's bytes were counted. Its arguments were then all decoded, and `Waves` built the chain of all its waves at once, which for `EXISTS` is a link for each key.
Results and running steps were not counted either. And a connection that closed gave back all that was counted for it, while its commands went on.

**Fix.** A list of more than one wave is checked, and decoded again a wave at a time. A wave is made when the last has ended, and none once the caller has gone. Steps and results are counted.
A closed connection, of either protocol, stays counted until its calls end.

Two more things grew with callers and were not counted. Unfinished TLS records now are, the limit on TLS connections follows the heap, and those past the limit are few. The names that
streams and counts remember, 20 to 40 bytes an item, have a total in the client.

**Cost.** Commands of over 2,048 members are decoded two or three times. A search whose names need over a quarter of a gateway's heap, or half of a Java client's, fails as `too_large`.

**Test.** `CommandMemoryTest`, `NameMemoryTest`. The gateway's limits with TLS have no test of their own.
