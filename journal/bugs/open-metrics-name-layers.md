# A server's metrics named layers and grants to a caller without a token

**Found by** a model testing the grants.

**How it showed.** `meander_server_usage_calls_total` had both as labels, on a port that the manual called free of names.

**Cause.** The usage series were added to the one registry that the port serves.

**Fix.** With credentials, the port also speaks TLS. A series with a `layer` label is given only over that, to a token for all layers. Dropping the labels would have left no account of the Java clients, and a token in plain HTTP would be a worse leak.

**Test.** `MetricsServerTest.withCredentialsOnlyATokenForAllLayersGetsTheirNames`.

**Cost.** Prometheus needs three more lines to keep those two series.
