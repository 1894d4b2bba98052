# A gateway that was cut off gave its status to a revoked token

**Open.**

**Found by** a model testing grants across cut links, on real processes. It was seen once.

**How it showed.** A gateway was cut off with a minority of five servers. It answered `/v1/status` with 200 for a token, 64 s after `revoke` had returned. No search or put succeeded with that token.

**Cause.** A guess: the bound of a minute rests on cut-off servers ceasing to serve their ranges, and a status needs no range.

**No fix was tried,** as there was no time. There is no test yet.
