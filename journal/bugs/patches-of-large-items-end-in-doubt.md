# A small batch of patches of large items ends in doubt (open)

**Found by** a model testing heavy load. [Patches that move such items](moving-patches-exhaust-the-heap.md) end in the same way.

**How it shows.** Three servers with heaps of 600 MB share four cores, and hold 3,000 items of 300 KB. One batch patches a field of each. All 3,000 ended as `outcome_unknown` after 10 s, with no fault, and the next batch failed too. No server ended.

**Cause.** By reading: a patch is admitted by its own few bytes, but each replica reads and stores its whole item. The homes log all 900 MB of work before any queue is late, and can then no longer refuse it. Checks of the same items, which only read, take 3 s.

**The idea.** A home does not know an item's size. The ground could give its mean size in its replies, so that a home logs only some megabytes of patches for a range at a time. That is a new wait for every patch, and a mean says little of a range with mixed items.

**The attempt.** Each reply of a ground range gave the mean size of the items that its entry had read. A server handed patches back, unlogged, while too many bytes of large items were being patched. The client sent them again,
and refused them in its last 4 s.

| Window for each server | The test's 300 patches |
|---|---|
| 8 MiB | None was saved, and they ended in doubt. |
| A 64th of the heap, 1 MiB | Some were saved and more refused, but many still ended in doubt. |

It was not kept. By reading, a request is answered only with its slowest patch, so one that takes over 4 s leaves all the others in doubt, and no later refusal clears that. Refusals would have to be reported ahead of the reply, as saved writes are.
A patch that sets no field also escapes the window, since nothing asks the ground about its item.

**Test.** `LargePatchesScenarioTest`, which is expected to fail. Slow checkpoints stand in for the bytes.
