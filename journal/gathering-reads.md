# Gathering reads into batches

## The problem

With [flat frames](flat-frames.md), the busy scene still took 111 µs in the servers and 62 in the client at 108,000 operations a second, and over half of the client's was the kernel. A model of the whole system, with raw sockets and no
futures, took 16 in its client and 20 in its query threads. The aim was 400,000 a second with 38 and 22 µs, and a query p50 of 0.3 ms at 108,000.

We took the gap to be system calls and wake-ups. A timer that held calls back had [failed twice](read-latency.md), since its own wake-ups replace those that it saves, and a batch still fanned out.

## What was built

Commit d827dfc9 has it, with a switch for each number.

- **The callers end a batch, not a timer.** A call waits while those that wait are under a third of those in flight, for at most 150 µs or 32 calls. The caller that makes the batch ripe wakes the thread, and so does the end of a read. A lone
  caller never waits. One timer of 1 ms is the backstop, and each batch pushes it off, so it seldom rings.
- **A batch goes to two servers, which witness each other.** That takes the same two sends as one server and its witness, and halves the wait.
- Writes gather in the same way, for 300 µs.

## Counts

Three servers on five cores and the load on three, at 60,000 a second of the peak mix. The servers' cores were 93% busy, so this shows counts and not latency. Each is for one operation, from one window of 2 or 3 s.

| | As it is | Gathered | The model | The model, gathering for 150 µs |
|---|---|---|---|---|
| Client: sends; receives; waits in epoll | 0.42; 0.41; 0.50 | 0.25; 0.31; 0.39 | 0.88; 0.57; 0.47 | 0.51; 0.48; 0.36 |
| Wake-ups by callers; packets | 0.21; 0.62 | 0.12; 0.44 | None; not counted | None; not counted |
| Query threads: sends; receives; waits | 0.35; 0.31; 0.26 | 0.24; 0.20; 0.19 | 0.52; 0.50; 0.50 | 0.34; 0.32; 0.32 |
| Client µs, in windows without counting | 43, 42 | 38, 38 | 27, 26 | 22 |
| Query threads' µs, likewise | 42, 43 | 42, 44 | 28, 27 | 24 |

**The model makes more system calls than Meander does, and is still cheaper.** And with half of their wake-ups gone, busy query threads gained nothing. So our guess was wrong for busy cores.

## In the busy scene

On a machine of 32 cores, with one build that switched every 4 s, and one generator thread for 150,000 a second where the bench has one for 100,000. Two of the three runs lost 348 and 652 s to their host, and had a p50 of 0.8 to 3.4 ms
at 108,000 whatever the switches. **The table is the third, which lost 8 s, so each row is one window of 3 s.** No call failed in it, and no answer was wrong in any.

| At 108,000 a second | Query p50 / p99, ms | Servers' µs; of query threads | Their wake-ups | Client µs |
|---|---|---|---|---|
| **As it is** | **0.39 / 1.5** | 103; 54 | 0.38 | 58 |
| Gathered | 0.85 / 3.1 | 79; 32 | 0.11 | 32 |
| The whole batch to one server | 0.88 / 3.7 | 81; 32 | 0.11 | 33 |
| Four reads to a server, as now | 0.74 / 3.6 | 80; 33 | 0.14 | 33 |
| That, and ripe at a sixth of those in flight | 0.65 / 3.3 | 85; 37 | 0.16 | 36 |
| Held for at most 70 µs | 0.73 / 2.7 | 76; 33 | 0.14 | 33 |
| On fewer threads: 24 in flight on each before the next | 0.90 / 3.2 | 72; 29 | 0.10 | 28 |
| Writes not gathered | 0.84 / 3.0 | 76; 33 | 0.12 | 35 |

| At 280,000 a second | | | | |
|---|---|---|---|---|
| **As it is** | 1.6 / 10.4 | 56; 39 | 0.05 | 30 |
| Gathered, in two windows | 2.0 / 11.6, 2.1 / 18.7 | 54; 36 | 0.03 | 27, 28 |
| Four reads to a server | 2.0 / 9.5 | 55; 37 | 0.04 | 28 |
| Batches of up to 64, held for 300 µs | 3.1 / 15.7 | 55; 37 | 0.02 | 26 |

## The choice

**It was reverted.** Gathering frees two fifths of the reads' CPU where the cores are idle anyway, and doubles the latency by which users judge the store. The searches of a batch wait for each other at the server and again in the client,
some 50 µs each, which no rule for ending it can avoid. Near capacity the threads are busy, batches form by themselves, and gathering adds a twelfth with no better tail. At saturation on five cores, query threads took 30 µs with it and 31 without.

So the cost at a middling load says little about capacity. **The aims of 400,000 a second, 38 µs and 22 µs are missed,** and so is the p50.

## What bounds the capacity

A profile of the gathered build at 60,000 a second, scaled to the 40 µs that its query threads took.

| | µs an operation |
|---|---|
| The index: the nearest N; circles | 9.0; 3.6 |
| Copying 18 KB of rows, and their checksum | 5.6 |
| The kernel: sending, which on loopback includes the client's TCP and waking it | 8.6 |
| Waiting and receiving | 3.7 |
| The 0.1% of searches that come in pages | 2.0 |
| Netty's loop and buffers | 2.3 |
| Parsing, locks, the clock, tallies and the gate, none over 0.7 | 5 |

The first two rows wait for memory, and are the largest part of the gap to the model.

| Not built | Why |
|---|---|
| io_uring | 8.1 of the 8.6 µs of sending are inside TCP, and waiting is the scheduler. Entering the kernel is what it saves. |
| Sockets without Netty | At most 2 of 40 µs, for a second transport with its own TLS |
| A fixed layout for the query | Parsing it takes 0.6 µs |
| One lazy timer | Setting and cancelling alarms take the client 0.3 µs. A timer that is left to ring costs a thin load a wake-up for each search. |
| A reply without its own array | 3.5 µs in the client, most of it the first touch of new memory. An answer may be kept for good. |

## What was kept

- **A batch's replies share one wait for their witness.** Each had its own entries in two sorted sets and its own alarm, about 1.6 µs an operation in the profile. A reply now joins the wait of an earlier one that rests on the same servers, and is then judged by its own
  claim. The mutation `follower-claim` guards that.
- **Servers are found in an array.** A search looks up a dozen, and the map of boxed ids took 1 µs.

Neither was timed by itself, since both are below the noise of a run.
