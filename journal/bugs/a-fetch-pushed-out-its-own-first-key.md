# A fetch of many cold keys pushed its own first key out of memory

**Found by** the simulator, in one of 10,000 fresh seeds: 9309513 on d38268ba.

**How it showed.** Under rebalancing alone, an export failed as `unavailable`: "the range is not on this server".

**Cause.** The message suggested a stale map, but the refusals' own hints named the server that sent them. Each came almost exactly a second after its request.

A fetch asks for up to 64 absent keys at once, and its reply must begin with the first. With `memory.mb=1`, the later keys' pieces pushed the first one's out. So it asked for all of them again, until its second of waiting was over, and then called the ground misrouted. Rebalancing had no part in it.

**Fix.** A fetch that has waited for the disk once, and still lacks its first key, asks only for that one.

**Cost.** None where the keys fit in memory.

**Test.** `NoRoomForRowsScenarioTest.manyGetsMakeProgressThoughTheirPiecesDoNotFitTogether`.
