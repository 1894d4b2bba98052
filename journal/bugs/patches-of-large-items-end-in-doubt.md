# A small batch of patches of large items ends in doubt (open)

**Found by** a model testing heavy load. [Patches that move such items](moving-patches-exhaust-the-heap.md) end in the same way.

**How it shows.** Three servers with heaps of 600 MB share four cores, and hold 3,000 items of 300 KB. One batch patches a field of each. All 3,000 ended as `outcome_unknown` after 10 s, with no fault, and the next batch failed too. No server ended.

**Cause.** By reading: a patch is admitted by its own few bytes, but each replica reads and stores its whole item. The homes log all 900 MB of work before any queue is late, and can then no longer refuse it. Checks of the same items, which only read, take 3 s.

**No fix was built.** A home does not know an item's size. The ground could give its mean size in its replies, so that a home logs only some megabytes of patches for a range at a time. That is a new wait for every patch, and a mean says little of a range with mixed items.

**Test.** `LargePatchesScenarioTest`, which is expected to fail. Slow checkpoints stand in for the bytes.
