# A burst of nearest searches over large values killed a gateway

**Found by** a model testing the guards against bad input.

**How it showed.** 200 callers asked at once for the nearest 7 of items of 1 MiB. A gateway with a heap of 300 MB exited.

**Cause.** A reply is counted only once it has come, and each thread can have one of 8 MiB coming from each server. `Cursor.bytes` then copied all the values of a pack, to put whole ids beside them,
and kept the copy, so each counted answer took twice its size.

**Fix.** The first guess was the window of reads, which doubles while none has ended. But replies come one at a time on a link, so their number in flight is not what fills the heap. Instead a client
reads a reply of over 512 KiB only when it has room for it in an eighth of the heap (`ReplyRoom`), and the others wait in their sockets. A server that stops for a second inside such a reply, while others wait, loses its link.
`Cursor.bytes` copies large values one at a time, and keeps none.

**Cost.** Small replies wait behind a large one that has no room. Walking large values makes an array for each.

**Test.** `ReplyRoomTest`; `ChunkTest` reads both kinds of pack.
