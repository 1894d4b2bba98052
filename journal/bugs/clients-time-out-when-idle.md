# The Python and TypeScript clients failed on an idle cluster

**Found by** a model testing the clients and connectors, and one testing plain daily use.

**How it showed.** Of 3,000 puts at once over TLS, TypeScript saved one. A batch of 4 million writes timed out before it sent any. On a slow link TypeScript failed amid a search, and never finished an upload. No call could take over 12 s.

**Cause.** Each counted something other than a gateway's silence: its own handshakes, its serializing, or the whole transfer.

**Fix.** TypeScript has 64 calls under way and queues the rest, for which others' answers count as progress. A batch's clock starts once it is serialized. The deadline decides only whether an attempt begins, and one goes on while its reply does. Since neither client sees an upload arrive, a body adds to the silence allowed. The silence doubles only once every gateway has been silent, and the last attempt gets all the time that is left.

**Cost.** One TypeScript client makes at most 64 calls in a round trip. A silent gateway is noticed 4 s later for each megabyte of the request.

**Test.** TypeScript's tests of a burst, of a reply that keeps coming and of a slow upload, and each client's of the time to make a batch.
