# `meander patch` with two `--add` of one field applied only the last

**Found by** a model using the command line as an application would.

**How it showed.** `--add slots=-3 --add slots=1` said "Saved", and took 10 slots to 11.

**Cause.** The option was a map, so the parser had dropped the first before any check saw it. `--field` did the same.

**Fix.** Both are lists, and a name that comes twice is refused, as over HTTP and in Java. The other maps are `--set` and the bench's `--rate-at`. They stay: a later `--set` that overrides an earlier one is usual, and refusing it would keep a server from starting in the middle of a roll.

**Cost.** None.

**Test.** `UsersTextTest.aFieldThatIsGivenTwiceIsRefused`.
