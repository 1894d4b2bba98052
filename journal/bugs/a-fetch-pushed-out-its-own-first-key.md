# A fetch of many cold keys pushed its own first key out of memory

**Found by** the simulator, in one of 10,000 fresh seeds: 9309513 on d38268ba.

**How it showed.** Under rebalancing alone, an export failed as `unavailable`: "the range is not on this server".

**Cause.** The message suggested a stale map, but the refusals' own hints named the server that sent them. Each came almost exactly a second after its request.

A fetch asks for up to 64 absent keys at once, and its reply must begin with the first. With `memory.mb=1`, the later keys' pieces pushed the first one's out. So it asked for all of them again, until its second of waiting was over, and then called the ground misrouted. Rebalancing had no part in it.

**Fix.** A fetch asks for no more bytes at a time than a search does. If it has waited for the disk once and still lacks its first key, it asks only for that one. I tried the second rule alone at first, and the test still failed: without room, reading the first 64 keys takes the whole second.

**Cost.** More rounds for a fetch whose blocks pass 8 MiB, or a sixteenth of `memory.mb`.

**Test.** `NoRoomForRowsScenarioTest.manyGetsMakeProgressThoughTheirPiecesDoNotFitTogether`.
