# Unfinished frames filled a server's heap

**Found by** review, and stated in docs/security.md. A model testing the guards against bad input showed it on real processes.

**How it showed.** Links with the read token each sent the first 4 MiB of a 15 MiB frame. A server with a heap of 400 MB exited within 24 links.

**Cause.** A frame's array was bounded for each link, and not over all. So were unsent replies, at 64 MiB a link, and the buffer that an unfinished TLS record keeps.

**Fix.** All links but those of servers draw on two totals (`LinkMemory`): one for frames on the heap, one for buffers in direct memory. When one is spent, the links that have held
some of it for the longest are dropped. A sound link soon gives all of it back, so it is the last to go. Making links wait for room would have let a few stalled ones stop all others.

The first attempt took unsent bytes from the channel's own count. It passed without TLS, and a real server still died of 55 links that did not read their replies of 7 MB: under TLS the last records
keep the whole reply's buffer. So `Outbox` counts whole buffers until they are sent.

**Cost.** A client whose link is dropped sends its calls again. A read that ends inside a frame takes a lock.

**Test.** `OccupancyTest`, all but its first two cases.
