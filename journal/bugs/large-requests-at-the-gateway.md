# Large requests exhausted or held up a gateway

**Found by** models testing the gateway, the clients, the feed and grants. Every request was within the documented limits.

| How it showed | Cause | Fix |
|---|---|---|
| Four batches with long filters ran a heap of 500 MB out of memory | Every filter was compiled before any call started, and only the body was counted. | Filters are counted as they are compiled. They lost an object for each comparison and a copy of their bytes, so that one such batch still fits. |
| 24 listings or gets of 10,000 items with fields did so with 600 MB | Only values were counted. | `Item.memory` is the one measure for gets, listings, feeds and watches. Names count too. |
| One page of changes with zero bytes for values did so with 300 MB | JSON is six times as long, and was encoded whole before room was asked for. | Pages are encoded as the caller reads them (`LongReply`). |
| 60 snapshots at once did so with 512 MB, and 24 watches of large values with 300 MB | A call that had ended was no longer counted, but its alarm, its open requests or its idle connection kept its rows. | Each of those lets go. That alone did not save the snapshots, so a page is also emptied when its call ends. |
| 200 nearest searches over values of 1 MiB did so with 300 MB, in one try of ten | From reading: replies of 7 MiB that waited for a witness were counted nowhere. No heap of a failing run was examined. | They may take an eighth of `maxAnswerBytes`. Past that a reply is dropped, and asked for again under a new lease. |
| One request of 10,000 filtered reads held a thread for 3 to 11 s, and 400,000 wide fences shut others' fences out | Each was parsed without a break, before rights were checked, and also for a caller that had gone. | Reads and fences check rights first. Large bodies are parsed on virtual threads that take turns (`BackgroundParse`). |
| A listing's first page had 30 MiB | It read 32 items to learn their size, and kept all that it read. | It first reads only what is sure to fit, and gives up a later read that turns out too large. |
| 120 previews of 1 MiB were refused as too large | The whole values were held before they were cut. | Each is cut as it comes. |
| Twelve requests of 10,000 large searches ran for two minutes | Each search read megabytes, was refused for memory, and made way for the next. | Once 64 more have been refused than answered, the rest are refused unread. |
| One put of 300 KB ended 438 of 1,000 watches | The client counted the one value for each watch. That is one cause; the real case was not run again. | A shared value counts once (`WatchScenarioTest`). |

At first a slow caller kept its decoded page, which with fields is seven times its text. A model that tried to break the fix had 6 of 14 such callers refused. Text is now encoded ahead, up to the memory that this frees.

**Not built.** A parser that can stop and go on would spare the threads, but each of three readers and the index of fences would have become a state machine.

**Cost.** Pages and many reads of over 128 KiB come in chunks, without `Content-Length`. A listing with values takes one more round trip for limits from 9 to 32, and from 265 to about 1,000. Speed was not measured.

**Left.** A gateway encodes an event for each watch, and ends those for which it has no room. Unpacking a body and sorting the cells of fences are still one step each. A batch's rights for its layers are checked after it has been parsed.

**Tests.** `LargeRequestsTest`, `WitnessTest`, and `SmallHeapTest`, which drives each kind of call at its limits against a heap of 300 MB. The old test of fences allowed 500 ms for each small call, and still failed after the fix. Its successor
leaves out the first call, which starts the cluster's recording, and compares the longest wait with the time that the large call takes.
