# Carrying Raft's appends

## The problem

At half load a write took 20 to 30 ms, and writes were half of the servers' CPU. A stand-alone model with the same two commits took 1.6 ms, and 6 µs of its loop for each write.
It sent the records of all ranges as *streams*, and counted commits by a few counters for each peer. The plan was to build that, for a median of 3 ms at 23,000 writes a second.

All runs here have three servers, 1.5 million items in 87 ranges, and writes alone. The machine is an EPYC guest whose other cores ran builds, so a figure may differ by half from one minute to the next.
CPU is in µs a write, over all three servers.

## Where the loop's time goes

From async-profiler, without the pulse, on six cores. The innermost frame of the project decides the row. The last column's run was on a busier machine, so compare rows with the steps', which did not change.

| | 0.6.0, 23,000 a second | Flat messages | And words that wait | That, at 10,000 a second |
|---|---|---|---|---|
| Encoding and decoding Raft's messages and log | 7.1 | 2.4 | 2.7 | 5.2 |
| Raft, replicas, leases, relayed sync counts | 21.3 | 18.3 | 19.9 | 41.7 |
| Handing over to helpers | 3.7 | 3.6 | 3.9 | 7.4 |
| A batch's header, calls, Netty | 13.0 | 11.0 | 13.4 | 37.5 |
| The kernel | 11.9 | 9.9 | 12.1 | 45.0 |
| Steps | 10.3 | 10.1 | 11.0 | 18.0 |
| Homes, applying on the loop, ticks, the rest | 19.9 | 19.9 | 18.5 | 38.1 |
| **The loops** | **87** | **75** | **81** | **193** |
| The helpers, which apply | 53 | 52 | 54 | 72 |

Two things follow.

- **No method has over 2%.** One look-up in a small `HashMap` takes 100 to 400 ns. The cost is that of touching cold objects and cold code, and not of bytes.
- **The loops are 70 to 90% busy at any rate from 10,000 a second on.** They make as many passes as fit, and a pass costs far more than the three writes in it. So work that is saved shows as more passes and a shorter wait, and not as less CPU.

## What was built

**Flat messages (kept).** Raft's messages and entries are plain objects. A batch carries them as one frame (`Frames`), and the log is written straight from the entries in its old format (`LogRecords`).
That takes about 7 µs off the loops' 87.

**A pulse only where entries are slow (kept).** Leaders waited for a multiple of 2 ms whenever writes overlapped, twice for each write. They now wait only while an entry takes 6 ms or more.
It was not deleted. On [separate machines](where-the-time-goes.md) the pulses are a tenth of a write and packets are dear, and there it stays as it was.

**Words that wait with the log.** We counted the visits to a replica: 10 for a home's entry over three servers, and 17 for the ground's. Streams would remove most, since a sync then visits nobody.
etcd's asynchronous storage writes get the same without a second protocol: a follower writes its reply, and a leader its offer, together with the entries, and both leave when the log is synced.
A replica learns of the sync from one counter of its server, at its next visit. A message that changes neither role nor commit takes no turn. That left 5 and 12 visits, and needed no rule for joining or leaving a stream.
It passed 100 seeds, and a model that attacked its argument found no unsafe history.

**A home's followers apply in batches.** Their leader tells them of commits only every 6 KB or every tick.

## Each change by itself

One cluster on 12 cores took 20,000 writes a second, and a switch changed every 5 s. The first row has flat messages, words that wait and batches at the homes, and no pulse.
These are a write's medians in ms, for five rounds. The machine's other load rose from round to round, and stalled the start of the second, so compare within a column.

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| All three | 5.1 | 64 | 5.2 | 16 | 9.7 |
| Without words that wait | 6.0 | 142 | 10 | 16 | 22 |
| Without batches at the homes | 8.1 | 3.3 | 7.0 | 15 | 24 |
| Without any of the three | 19 | 5.0 | 11 | 18 | 25 |
| All three, and the loop polls for 0.1 ms before it sleeps | 3.1 | 3.8 | 4.5 | 13 | 12 |
| No helpers: the loop applies | 6.0 | 6.0 | 38 | 46 | 43 |
| At least 0.2 ms between rounds | 32 | 22 | 20 | 27 | 28 |
| A pulse of 0.5 ms | 118 | 10 | 18 | 17 | 21 |

The servers took 230 to 250 µs a write in the first five rows, and 155 to 185 without helpers. The loops were nine tenths busy in all.

Words that wait and batches at the homes may each be worth something, but these runs do not prove it. They also change the timing of every simulated run, and four tests that hold for one seed then fail. So they are not in the product yet.
Polling looks best, but a loop that polls counts as busy, and takes its core from searches where cores are few. It needs a rule for when to poll.

## Not measured

The new rule for the pulse has not run on real servers. Its basis is 0.6.0 with the pulse on and off: 21 and 16 ms on six cores, in one run each, for 8% more CPU.
Nor have the mix with queries, thin load, the stadium or an import been timed with any of these changes.

## What stands between this and 3 ms

A write takes about twelve passes of some loop, and two syncs. At 1,000 to 4,000 writes a second that is 1.7 ms, as in the model. A pass grows as its loop fills, and the loops spend about 20 µs each on a write, where the model's spend 6.
A quarter of that is Raft and its replicas. The rest is homes, steps, calls and the kernel. So no change to the carrying of appends alone can reach the target.

## Counters for each peer were not built

They [have been since](streams.md).

Beyond the words that wait, counters would spare the leader a visit for its second reply and its first report, and a follower one for the offer. All the receiving of Raft's messages, with the followers' logging, is 7.3 µs of a write's 190.
So counters could save under 4, and the larger cut in visits had saved nothing. They would need numbered records, exceptions for refused and slow ranges, and a way on and off the stream.

## Wrong guesses

- That visits were the cost. A visit that is left out leaves its cache misses to the next one, and a message that waits is cold when it leaves.
- That Protocol Buffers were a large part. They were 8% of the loops, for Raft.
- That one run of each build could show a gain of a tenth. Two builds at once, on halves of the machine, agreed within 2%, while one build differed from itself by 2 times between minutes.
