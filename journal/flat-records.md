# Flat records, and what applying costs

A write is now built once, by its home's leader, as bytes that end in the row which the ground stores (`WriteRecord`, `ChangeRecord`). Those bytes go to the home's log, the step, the ground's log, the checkpoint and the block.

## The problem

A model of the whole system said that a write must cost each server 6 µs, and 0.6.0 took 14 or more. We expected Protocol Buffers to be much of that. A profile said otherwise. It is of three servers on six cores,
3 million items, and 45,000 writes a second with no queries.

| µs a write, on each server, in 0.6.0 | |
|---|---|
| The index | 4.4 |
| Notes, and the index of late steps | 1.5 |
| The cache of fast movers' rows | 1.0 |
| The home's rows, receipts and pending changes | 3.2 |
| The leaders' own work: admitting, routing and answering | 3.9 |
| Parsing and encoding | 1.3 |
| Checkpoints, without merges | 2.3 |
| The collector | 2.0 |
| Raft, scheduling, sockets and the log | 8 |

Nearly all of the first four are cache misses. A move also allocated about 3.5 to 5 KB on each server, since a parsed message needs a builder and an object of over 150 bytes each.

## What was changed

| Change | Why |
|---|---|
| Steps are flat records, with their name's hash | No builder, message or hash for a step, at any of the six places that look at one |
| So are a home's writes | A replica copies the record, and stamps it with its version and origin. That copy is the pending change. |
| Fast movers' rows lie in a ring of bytes | They were in a Guava cache, whose entries outlived young collections |
| Late steps build their index only when they are many, and it ends with them | One late step used to make its range index every note for up to 30 s, at a cache miss each |
| A search for an item's last kept row starts at the notes of its time | See the wrong guess below |
| A home's leader reads the rows of 16 writes together | It had taken their misses one after another: 2.9 µs a write |

Commands, requests and replies stay Protocol Buffers, as envelopes: one for an entry or a call. So do checkpoints of pending changes, patches that are handed from range to range, and all that a recovery sends.
Those are rare, and one converter each way (`ChangeRecord.of` and `toWire`) also reads the logs of earlier releases. There is still one piece of code that applies a write.

A client still sends a `Write`. Its leader alone parses that, for about 0.2 µs a server, and has to check and complete it anyway.

## Figures

`ApplyBenchmark` applies short moves to 12 homes and 45 ground ranges of 3 million items, from the bytes of the entries, on one quiet core under ZGC. It had the index of 0.6.0 here. Each figure is the median of six rounds in two
processes, with the worst beside it. The first row already has the ring and the rule for late steps, and converts each step to a record.

| µs a write (bytes allocated) | Home, 1 an entry | Ground, 1 | Home, 8 an entry | Ground, 8 |
|---|---|---|---|---|
| Messages in entries | 2.9, 3.2 (2,500) | 5.3, 6.1 (2,580) | 1.6, 1.9 (1,720) | 3.9, 4.5 (1,680) |
| Flat steps | 3.3, 3.8 (2,400) | 5.8, 6.9 (1,990) | 1.8, 2.4 (1,620) | 4.0, 5.1 (1,080) |
| Flat writes too, with the write fence added | 2.5, 3.1 (2,020) | 4.8, 5.9 (1,990) | 1.9, 2.2 (1,140) | 3.7, 4.1 (1,080) |

The second and third rows have nearly the same code for the ground, so distrust differences under a fifth. **The flat form itself saves 1 µs at most.** It cuts allocation by a fifth to a third.

On real servers, as in the profile, with all the changes above and none to the index or to Raft. Each cell has one window of 10 s a figure.

| | 0.6.0 | Flat steps, the ring, late steps | All |
|---|---|---|---|
| 40,000 a second: server µs a write, over three servers | 121, 122, 120, 117 | 115, 108 | 108, 112 |
| Of that, the threads that apply | 43, 45, 41, 41 | 37, 38 | 32, 35 |
| The collector | 8.1, 7.2, 9.0, 5.7 | 4.8, 1.7 | 2.4, 2.3 |
| Write p50, ms | 52, 55, 24, 19 | 28, 32 | 11, 18 |
| 100,000 a second: write p50 / p99, ms | 999 / 2,359 | | 68 / 206 |

What is saved goes into smaller batches, since the loop runs as many rounds as fit. So it shows in the wait, and less in the CPU. The disk was shared, which is why 0.6.0's waits differ so much.

## Wrong guesses

- **That the index of notes served late steps.** Taking it away left the cost where it was, as searches. Its real user was the deletion of a large item's last kept row, which looked at every note since the item's
  previous move. We had put that line of the first profile down to inlining. Each page now knows the lowest version from itself on, so the search starts at the right page.
- **That prefetching across ranges would pay.** Small entries cannot overlap their own misses, so we let the benchmark walk down to the blocks of 16 steps together. The ground took 7.3 µs against 7.3 with one step an entry, and 6.6 against 7.0 with two.
  Prefetching for a lone step, or for a step's origin too, was 3 to 13% worse. Those runs took turns within one process, but on a busy machine. None of the three is kept.
- **That a home's page had misses to spare.** "Keep a receipt's head beside its numbers" joined two arrays, and kept their lengths in the page. The home's time fell by 5% against the ground's, in one run on a busy machine,
  and receipts took 14% more memory. It is reverted.

## What is left

Not measured: the records together with the new blocks and Raft's flat messages; patches, adds, imports and recorded layers by themselves; and the cost of converting while a cluster is still at version 4, which the benchmark puts
at about 1.5 µs a write.

Applying is now almost all misses: about seven in a row down the tree, and six to a home's row. ZGC gets no huge pages on our machine, so each also walks the page tables. Fewer levels would help, and faster code would not.

About a kilobyte a side is still allocated: the envelope and its builders, the names, a home's row with its list of receipts, and the row that a departure copies out. The collector is under 1 µs a server, so we left that.
