# `recover` ran out of memory on long ids, while it held every home

**Found by** a model testing the operator's tools.

**How it showed.** With 110,000 ids of 500 bytes and 128 MB, every run died while it compared, and writes stayed refused.

**Cause.** Passes were sized by the number of items. The twin: all of a pass's rescued items were held at once, values included.

**Fix.** A pass counts the bytes that it holds, and halves its stretch of home keys whenever they are too many (`Pass`). Sizing passes beforehand by the homes' bytes would miss notes, and homes with no copy.
A rescue keeps the first names that fit, and searches again for the others.

**Cost.** More passes for long ids. A server still rebuilds a range in memory, outside `memory.mb`; nobody has run one out of memory that way.

**Test.** `RecoveryFaultsScenarioTest.longIdsAreComparedInMorePasses`.

**It came back** with [the watch for a full disk](recover-waits-for-a-full-server.md), whose timer kept each call's reply for some seconds: every page of the last passes. The timer now lets go of it (`SessionTest`).
The first guess, from a histogram of the heap, was that each name is a slice of its page, so that a pass which shrinks frees nothing. That is so, and `Pass` now copies the name (`PassTest`), but the script still failed.
