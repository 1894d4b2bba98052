# Flat frames: a short path for the usual search

## The problem

A profile of 0.6.0 under the peak mix gave a query thread 48 µs an operation. The index had 20.5 of them, the kernel 11.5, and 15.5 went to what lay between: parsing, the queue, leases and locks, tallies, building a reply and copying it twice.
The client's thread took 30, of which 9 were the kernel and 13 its account of spans, notes, hedges and witnesses. Over 99% of searches need none of that account, since one server answers them whole.

## The design

A flat frame is only a cheaper encoding of a message, and `toMessage` turns it back. That one decision kept the change small.

- The server's short path refuses nothing and waits for nothing. Without a lease, a page or a right, the frame becomes a message and takes the old way. So every refusal and every wait is still written once.
- The client's short path takes one outcome. On any other, or after the time of a hedge, a `Query` adopts the request that is in flight.
- `Calls` sends any request flat if it fits. So boxes, small polygons and reads that have had to wait for a window still get the server's short path.
- The simulator's taps and censors see messages, and its servers and clients run the flat code. Its upgrade runs use none until the switch, which keeps the old way tested.

The leases, the locks and the check for one instant are the same objects on both paths (`HeldRanges`, `LeasedGround`), and so is the rule for witnesses.

| Not chosen | Why |
|---|---|
| A fixed layout for the query too | The `Message` around a query took 0.75 µs to parse, and the query itself 0.37. Keeping the query in Protocol Buffers gives filters, cursors and shapes the short path, for under 1% of a search. So the path is not free of allocation. |
| Flat types through all of `Query` | Relays and 0.6.0 need the messages anyway, so both forms would run through all of it. |
| A lock of our own for ranges | Taking the lock costs 1 µs, but that is the cache line's miss, which any shared count has. |
| Proving at the server that no item repeats | A range that an item has arrived in is never told of its departure. |

## What it gained

Three servers shared five cores and the load had three, with 2 million items and the peak mix. One build switched the flat frames off and on every few seconds, so both had the same data, compiled code and neighbours. Each window was 4 s.
The machine's other cores were very busy. No call failed, and no answer was wrong.

| | At 22,000 a second: off | On | At 38,000: off | On |
|---|---|---|---|---|
| Query threads, µs an operation | 65, 70, 70 | **60, 60, 59** | 51, 46 | 43, 47 |
| Client with the bench, µs | 67, 67, 68 | 66, 67, 68 | 45, 44 | 42, 45 |
| Query p50, ms | 0.60, 0.54, 0.54 | **0.48, 0.47, 0.45** | 1.13, 0.72 | 0.66, 0.84 |
| Query p99, ms | 5.3, 3.3, 3.5 | 3.1, 2.9, 2.6 | 31, 12 | 5.1, 8.6 |

So a query thread saves about 9 µs at the lower rate, where 15 were hoped for. At the higher rate the gain is within the noise. **The client saves nothing that shows, and its aim of 22 µs is missed.**
The cheaper table of calls and the sampled log of searches were on in both columns, and were not measured by themselves.

0.6.0 itself ran once, for two windows at each rate: 66 and 68 µs in query threads at 22,000, and 55 and 54 at 38,000. Its client took **less**: 57 and 60, and 44 and 41. Its servers were still compiling and answered three to four times as late, which probably let more calls share a wake-up.

### Where the client's time is

From a profile at 22,000 a second, which gives each of its threads about as much as the yardstick's have at 108,000. The profiler saw 55 of the 68 µs.

| | µs an operation |
|---|---|
| The kernel: sending, which on loopback includes waking the server | 12.0 |
| Sleeping and waking, with the timers | 7.5 |
| Receiving | 4.0 |
| The bench's thread sleeping, and waking the client's | 7.2 |
| A reply's array, copy and checksum | 3.3 |
| Starting a search | 3.8 |
| Taking its answer: witnesses, repeats, the caller's future | 5.6 |
| Writes, large searches, the bench's own work and the rest | 12 |

We had taken the client's account of a search for its largest part, from a profile at twice the rate. At this rate over half is the kernel, since a search and its ping each leave nearly alone. A query thread likewise spends 22 of 56 µs there.

**Holding calls back** was tried in the same runs: after starting some calls, a thread looked for the next only after 150 or 300 µs. The first saved nothing. The second saved 6 µs in the client at 22,000, 2 in the query threads, and raised the median from 0.47 to 0.68 ms, in one window.
It was not kept. A batch still goes to two or three servers and their witnesses, and reads still spread over the threads. Fewer system calls need a whole batch to go to one server with one witness, on few threads.

## Wrong guesses

- **A search that must queue could take the old way.** It can, but the old way costs more, and searches queue just when the server is short of time. In the first profile, on busy cores, 37% of the searches took it, and the gain was gone. A search now waits at the gate as a flat frame.
- **Counting a link's unsent bytes is free.** At the end of each read from the socket it flushed what the link had so far. That had been harmless while replies were written later in the pass. Now it split a batch's replies over two system calls.
- **An HTTP search cost 130 µs in the gateway and the servers.** The script that measured it had missed the gateway's process, so that figure was of the servers alone.

## The other doors

The gateway reads through streams, so those take the short path too. It writes fields and Redis's coordinates straight from the rows, where it made a map or a string for each.

A Redis pipeline ran reads only beside reads, and writes only beside writes, so one that alternated ran a command at a time. Reads of named members now take turns with those members' writes alone, and a search waits only for the writes of its key.
The price is that another connection may see a read and a write of different members take effect in either order, as it already could two writes. Redis never shows that.

One run each, with 32 callers and answers of 77 items, before the new blocks:

| | 0.6.0 | Flat frames |
|---|---|---|
| HTTP searches a second | 33,600 | 44,000 |
| The servers' µs for one | 56 | 41 |
| The servers' µs for a `GEOSEARCH` | 66 | 59 |
| A pipeline of 1,000 commands that alternate, s | 4.3, 3.7, 2.7 | 0.38, 0.23, 0.18 |

With the gateway counted, an HTTP search of 110 items takes 155 to 201 µs on a busy machine, of which the gateway has 96 to 109. 0.6.0 was not measured so, nor were the gateway's own changes. **The aim of 65 µs for gateway and servers is missed.**
Of the gateway's time, two fifths are the kernel and three tenths the JSON.
