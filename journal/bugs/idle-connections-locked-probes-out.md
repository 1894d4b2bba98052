# 64 idle connections locked a server's probes out

**Found by** a model testing access control and signals.

**How it showed.** Beside 64 keep-alive callers of the `--metrics` port, every new connection was reset, so `/healthz` failed on a healthy server. Under Kubernetes that has it killed.

**Cause.** The JDK's HTTP server was given a limit of 64 connections, at which it keeps the old and closes the new.

**Fix.** `Connection: close` alone would have left 64 silent sockets as good a lock, and the JDK's server cannot drop old connections. `MetricsServer` now uses Netty, with the same `Strangers`
as a server's own port. A connection has one request, and all that wait share one reading of the loop, so a flood adds no work there.

**Cost.** Each scrape opens a connection. While the loop does not answer, a probe may wait for two readings, or 4 s, for its 503.

**Test.** `MetricsServerTest.idleConnectionsKeepNoProbeOut`.
