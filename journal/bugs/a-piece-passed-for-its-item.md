# A piece of a shape passed for its item

**What happened.** After a recovery, a home named an item that no ground had. A seed with shapes showed it, as `homes agree with the ground`.

**Cause.** A recovery looks for lost items in the logs of set-aside folders, and takes any step that arrives with a whole item. The step that puts a piece of a shape also arrives, under the item's name and version.
So it was taken for the item, sent again, and the home was pointed at its cell. The replay of a log left such steps out, but this second reader of logs did not.

**Fix.** `Tail`, through which both read, leaves them out. The test is `SetAsideSearchTest.onlyAStepWithAWholeItemIsAFind`.
