# `recover` ran out of memory on long ids, while it held every home

**Found by** a model testing the operator's tools.

**How it showed.** With 110,000 ids of 500 bytes and 128 MB, every run died while it compared, and writes stayed refused.

**Cause.** Passes were sized by the number of items. The twin: all of a pass's rescued items were held at once, values included.

**Fix.** A pass counts the bytes that it holds, and halves its stretch of home keys whenever they are too many (`Pass`). Sizing passes beforehand by the homes' bytes would miss notes, and homes with no copy.
A rescue keeps the first names that fit, and searches again for the others.

**Cost.** More passes for long ids.

**Test.** `RecoveryFaultsScenarioTest.longIdsAreComparedInMorePasses`.

**It came back** with [the watch for a full disk](recover-waits-for-a-full-server.md), whose timer kept each call's reply for some seconds: every page of the last passes. The timer now lets go of it (`SessionTest`).
The first guess, from a histogram of the heap, was that each name is a slice of its page, so that a pass which shrinks frees nothing. That is so, and `Pass` now copies the name (`PassTest`), but the script still failed.

## The twin in the servers

**Found by** a model testing kept rows, whose last survivor died in every run.

**Cause.** A server rebuilt a range in memory, outside `memory.mb`: its rows, an index of them, and a second copy cut to the wanted keys.

**Fix.** A first read takes only what the log's tail can change by name: the notes, the items that it names, and the names of kept rows. The tail is applied to those. The others are read again 2 MiB at a time, and go to a stage on the disk,
which the founding checkpoint commits (`Rebuild`, `StagedRanges`). A drop names no rows, so where the tail has one, each page is taken through the tail too. A bad block that only the second read meets stops the run.

**Cost.** A copy is read twice.

**Test.** `RecoverCommandTest.aRangeThatFillsHalfOfTheHeapIsRebuilt`, on real processes.

## The twin in the loans

The rows that other copies lend for a bad block waited in the founding server's heap, for all its ranges at once. They come from several lenders in no common order, so a stage could not take them as they came.

**Fix.** The coordinator now sends only their names (`Loans`), and the founding server fetches the rows of one stretch of keys at a time, as its rebuild reaches it (`LentRows`). Founding a range may delete a replica that is to lend.
So each range that borrows is staged before any range is founded. Spilling the loans to a scratch file would have needed a new kind of file on both the real disk and the simulated one.

**Cost.** The names stay in the heap. A lender that takes over 30 s for a page stops the run.

**Test.** `LargeLoanScenarioTest`. Of 40 MB that are lent, under 8 MB are held at a time.
