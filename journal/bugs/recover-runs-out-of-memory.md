# `recover` ran out of memory on long ids, while it held every home

**Found by** a model testing the operator's tools.

**How it showed.** With 110,000 ids of 500 bytes and 128 MB, every run died while it compared, and writes stayed refused.

**Cause.** Passes were sized by the number of items. The twin: all of a pass's rescued items were held at once, values included.

**Fix.** A pass counts the bytes that it holds, and halves its stretch of home keys whenever they are too many (`Pass`). Sizing passes beforehand by the homes' bytes would miss notes, and homes with no copy.
A rescue keeps the first names that fit, and searches again for the others.

**Cost.** More passes for long ids. A server still rebuilds a range in memory, outside `memory.mb`; nobody has run one out of memory that way.

**Test.** `RecoveryFaultsScenarioTest.longIdsAreComparedInMorePasses`.

**It came back once,** in a later run of the same script on a busy machine. A histogram of the heap showed why it had only just fitted: each name was a slice of the page that it came in,
so a pass that shrank freed nothing. `Pass` now copies the name (`PassTest`).
