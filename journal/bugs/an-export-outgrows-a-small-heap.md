# An export of small items ran out of a heap of 64 MB

**Found by** a model testing the operator's tools.

**How it showed.** With 1.2 million items without values, `meander export` died of `OutOfMemoryError` in two runs of two. It passed with 96 MB. Nothing was lost.

**Cause.** An export keeps up to 16 pages of 1 MiB for its reader, whatever the heap. A dump had 223,000 items waiting, which took 39 MB. The names, which we had suspected too, took 10 MB.

**Fix.** The size of a page follows from `maxAnswerBytes`, so that a full queue takes a quarter of the heap. A backup divides that option among its threads, so their queues now share the same quarter.
A page still has at least one row, so 16 values of 1 MiB can wait.

**That was half of it.** A model testing the fix exported 300,000 items with 16 small fields each, and the command died in heaps of up to 256 MB. We had taken an item to be four times its row, but a field of 5 bytes takes about 140.
A larger factor would have made every export slow. Pages now wait as rows, and are decoded when they are first read (`ItemPage`). That holds for the pages from homes too. Streams of searches did so already.

**Cost.** Pages are smaller in heaps below 256 MB, or below that much for each thread of a backup.

**Test.** `ExportHeapTest`. It has a case with fields. Without the first fix it gets 1,417 of 300,000 items.
