# Callers without a token filled a server's memory

**Found by** a model testing access control and signals.

**How it showed.** 15,000 connections each sent most of a 32 KB TLS hello to a server with a heap of 400 MB. It ran out of direct memory within 8 s.

**Cause.** A listener heard half as many connections again as it takes clients, whatever its memory, and each could hold a handshake's buffers for 10 s. They also took the nodes' reserve.

**Fix.** Connections that have not been accepted have a small limit of their own, which follows the heap (`Strangers`). Refusing newcomers at that limit would let a few hundred
idle sockets keep everyone out, so the oldest from the host that has the most is closed. They count against neither the clients' limit nor the nodes'. With TLS the clients' limit follows the heap too.

**Cost.** With TLS, a heap under 1.3 GB takes fewer than 20,000 connections. A burst of more handshakes than the limit loses its oldest, whose callers dial again.

**Test.** `OccupancyTest`, its first two cases.
