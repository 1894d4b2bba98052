# The network: one thread, and one write per link per pass

An empty Netty round trip cost a server 14-18 µs in an earlier study, more than the search in a small query. Nearly
all of it is system calls, so the aim was to make fewer.

## What was built

Netty's loop gets two more steps in each pass: run the deferred tasks, then write to each link once. A link is also
written at 256 KB, and all links after 1 ms, so a long pass holds no reply back. Netty's own task queue was not used for
deferred work, since a task that queues itself again would keep the sockets waiting.

Messages are encoded through one reused protobuf encoder into pooled buffers, and large fields are copied once. A frame
is read into one array, which the message's bytes fields share.

## Figures

`RoundTripBench`: the server thread's CPU in µs per round trip, on loopback, in the last two rounds of one run.
Given a credentials folder, it uses TLS. The
client's is about the same. The machine was a 32-vCPU AMD EPYC virtual machine with a load average of 40, and the same
figure moved by up to 1.6x between runs.

| Reply | In flight | Plain | TLS |
|---|---|---|---|
| Empty | 1 | 14 | 18-20 |
| | 1 on each of 32 links | 9.4-9.6 | 18-20 |
| | 32 on one link | 0.9-1.0 | 1.2-1.6 |
| 16 KB | 1 | 16 | 27-53 |
| | 1 on each of 32 links | 15-16 | 30-35 |
| | 32 on one link | 6.9-10 | 25-26 |
| 160 KB | 1 | 67-100 | 207-246 |
| | 32 on one link | 79-97 | 193-202 |

- Sharing a link cuts the cost of a small round trip tenfold.
- The JDK's TLS adds about 1 µs a kilobyte and 5-10 µs a write. A native TLS library was not tried.
- One request at a time cost 41 µs when the machine was nearly idle, three times as much as when it was busy. The likely
  cause is waking an idle virtual CPU. CPU per query must be measured at full load.
- Netty's pooled allocator took 4.6-6.7 µs for pipelined 16 KB replies, and its adaptive default 6.0-8.1 (four rounds
  each). Elsewhere they were level. The pooled one is used; the table was measured with the other.
- On Java 17 with NIO in place of epoll, an empty pipelined round trip also took 1.0 µs.
- With epoll, timers fire 0.10-0.26 ms late at the median, and at p99 under 0.5 ms on a quiet machine. NIO rounds up to
  a millisecond.

A wrong first choice: reading each link at most twice a pass, for fairness. That is right for requests. A caller that has
fallen behind could then send faster than it read replies, so replies get sixteen reads.

## What is left of a request's cost

A pipelined query for 10 items costs a server about 8.5 µs. In its profile the search is 56%, system calls 18%, and protobuf with framing 12%. A
hand-written codec could save a part of that last share, under 1 µs, and would be a second definition of the messages; we did not write one.

A client at 18,000 operations a second of the peak mix took 45 µs for each. The load generator is 22% of that, the client's system calls 29%, and
dropping repeats from large answers 9%; no other part reaches 7%. Near its limit it took 21 µs, because calls share their wake-ups.

## Fuzzing

Jazzer ran 10.7 million inputs through the frame decoder and the message parser in 8 minutes, in a 256 MB heap, whole and
in pieces. It found no crash, hang or difference between the two. Its inputs are at most 4 KB, so it says nothing of the
memory that a 16 MiB frame of tiny fields takes once parsed; [review.md](review.md) covers that.
