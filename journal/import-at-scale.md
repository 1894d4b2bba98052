# Why ranges split and loaders stalled in the import on 400 machines

In [that run](full-size-run.md#layout-and-import), 3,100 ranges split during the import and 2,100 merged after it. The 40 loaders stalled in turns. These had two separate causes.

## The sample was too small

`bench load` sampled 200,000 items for some 30,800 ground ranges. That is under seven a range, so a range's size was known only to within 40%. `import` and `restore` sampled 30,000 whatever their size, which is one a range.

To test this we cut the ground as the planner does, for a generated world of 2 billion items, and measured each range with 30 million other sampled items. A range over the limit counts as a split, and two neighbours
that together are under 0.8 of it as a merge. The second row is the run's own sample size, and it gives the run's counts.

| Items sampled | Keys sent | Ranges | Splits | Merges |
|---|---|---|---|---|
| 30,000 | 30,000 | 29,997 | 6,229 | 7,508 |
| 200,000 | 200,000 | 30,848 | 3,106 | 2,014 |
| 1 million | 200,000 | 30,861 | 563 | 234 |
| 2 million | 200,000 | 30,883 | 195 | 79 |
| **4 million** | 200,000 | 30,838 | **52** | **17** |

| Option | Verdict |
|---|---|
| Send more keys | Not built. They are one entry of the control range's log, which would be 32 MB. |
| Plan emptier ranges | Not built. It trades splits for merges. |
| **Sample one item in 500, sort them, and send 200,000 quantiles** | Kept. The servers need no change. The client used to thin a large sample before it sorted it, which threw the precision away. |

A file is probed at one point for each sampled row. For 2 billion rows that is 4 million reads of 4 KB, or by calculation seven minutes on a cold SSD, before an import of over an hour. Files of up to 15 million rows are sampled as before.
A cluster whose `range.max-items` is far below the default, or whose values are large, has fewer samples a range, since the client does not know the limits.

## One write in doubt unpacked a whole loader

All rows were new, so all should have gone packed. Yet the logs of 121 servers had 131,000 slow calls of ordinary writes during the import, and 1,267 that ended in doubt. For each loader they came in spells. These are the slow calls of two, by the minute:

```
6  30 448  13   0 415 275   6   6   7  26 209 500 515  51
5   8  12   0 405   0 589   0   6  18  10   0   8 461 173
```

An insert carried the highest stamp of [all its client's writes in doubt](bugs/inserts-and-doubts.md), and a home that had not forgotten that stamp turned it away. So after one such write, every home refused every insert of that loader
for a whole retention. Its rows then went singly, which made further doubts likely.

A late write can undo only its own item. So an insert now carries the highest stamp in doubt among its own items. The client lists the last 100,000 such names by their hashes. One that falls off the list raises a bound that holds for all
items, which is the old rule. The servers need no change. `VersionClockScenarioTest` has both sides: other items go packed, and the item in doubt does not.

An insert that times out still leaves its whole batch in doubt, and those 16,000 rows at most go singly. That no longer spreads to other batches.

Neither change had run on many machines when this was written.

## One late home unpacked its whole batch

A later import on 400 servers, of a build on the way to 0.7.0, ran at 1.1 million rows a second, where 0.5.0's had done 2.4 million. The machines were 13% busy, some had lost half their time to their hosts, and loaders stood still for 20 to 40 s at a time.
These are the servers' counters from two tries, summed.

| | First | Second |
|---|---|---|
| Rows inserted packed | 85.8 million | 30.2 million |
| Rows written singly as well | 18.4 million | 6.9 million |
| Changes that a home gave up waiting for, and finished one by one | 1.0 million | 1.1 million |
| The most single writes on one server; the median | 280,000; 19,000 | 76,000; 13,000 |
| Calls to the ground that were refused as misrouted | 3.5 million | 2.8 million |

All rows were new, so the second row should be empty. A batch goes to all the homes of its loader's share, which were dozens. When one of them had not answered by the timeout, the call failed as a whole, and the importer wrote all 16,000 rows again one by one.
Those fell on the same few homes, the slow one among them, and a loader with one lane reads nothing meanwhile. Now the rows that other homes have saved stay saved. **That has been seen only in the simulator, and how much of the gap it closes is not known.**

We first suspected the misrouted calls. They come to about 7,000 a server, which fits one for each range whose leader its map had wrong after the layout. Each should cost one round trip, and not a stall. We have not traced them.

What remains is that an insert waits for every ground range that it touches, and a loader for its oldest batch. So the slowest server sets the pace. Only 5 servers stepped aside as stragglers, since an import is given 10 s of starvation without a break.
