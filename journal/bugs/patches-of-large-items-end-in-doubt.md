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

**The second attempt** was built and taken out again. Such patches waited in the home, unlogged, for room in a window of bytes that grew with what the ground finished. One that would not finish in time was refused.
A request is now answered before its client's 4 s are up, with only its unfinished writes in doubt (`WriteReplies`). With the window alone, up to 125 of 300 patches still ended in doubt, for want of that.
At first a range that was down held the whole window, which `ForwardingScenarioTest` caught.

| Of 300 patches, in doubt with checkpoints of | Before | After |
|---|---|---|
| 0.2 s | 128 | 0 |
| 0.3 s | 194 | 1 |
| 0.5 s | 232 | 8 |
| 0.6 s | 265 | 222 |

On real processes as above, on a busy machine, three batches in a row left 0, 2,250 and 44 of their 3,000 patches in doubt. The 2,250 were not traced. Their last answer was a refusal for load, which cannot end an earlier doubt.

**Why it went.** A model trying to break it sent batches of 100 KB patches to servers near their capacity. The build before had saved all 2,000. This one refused 419 and left 484 in doubt.
By reading, the window judged by the request's 3.7 s, though the caller had ten. And its hand-back came just after the early reply, which had called the waiting writes unfinished. The hand-back now comes first, for the window of batches, which stays. So does the early reply.

**Test.** `SharedRequestScenarioTest` covers the early reply. In `LargePatchesScenarioTest`, `patchesOfLargeItemsAreSavedOrRefused` is expected to fail. Slow checkpoints stand in for the bytes.
