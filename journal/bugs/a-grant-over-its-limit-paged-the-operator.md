# A grant that was held to its limit fired a critical alert

**Found by** a model testing daily use.

**How it showed.** A grant with `--writes-per-s 2` sent three writes a second, and `MeanderCallsFailing` fired, though all other calls succeeded.

**Cause.** A gateway counted those refusals as `overloaded`, like a busy cluster's. `MeanderServerRefusing` counted `grant_limit` as a cause of the server's own.

**Fix.** A gateway's metrics have the outcome `grant_limit`, and neither rule counts it. The caller still gets `overloaded`.

**Cost.** A query of your own for `outcome="overloaded"` no longer has these calls.

**Test.** `alerts.test.yml`, and `GrantsTest` for the label.
