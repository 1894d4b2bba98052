# A client's packets among 400 servers

## The problem

In the [run of 400 servers](full-size-run.md) the load machines gave first. Each sent 3.1 to 3.4 packets for a call, against 2.0 among 24 servers, and its tunnel was full at 21,000 a second. The aim was 2.3, with the witness kept.

A search sends four: its request, the witness's ping, and TCP's acknowledgement of each reply. An acknowledgement is free only if the client sends on the same link within 40 ms. With 400 links for each of its threads, it seldom does.

## The rig

One process listens on 400 ports and plays 400 servers, with 4,000 ranges in three zones. It answers after 2.5 to 4.5 ms, always with a lease that needs a witness. The real client searches it at random, over real sockets, and `ss` counts the segments that its sockets send.
A load machine of that run made 2,800 searches a second, and 5,500 in the attempt that failed. The client may start three threads, as there.

| Packets that the client sends for a search | At 2,800 a second | At 5,500 | Links |
|---|---|---|---|
| 0.6.0 | 3.84 | 3.17 | 1,724 |
| Before the two changes below | 3.59 | 3.40 | 1,470 |
| Held to one thread | 3.12 | 2.72 | 401 |
| Held to one thread, and preferring links that owe an acknowledgement | **2.85** | **2.52** | 459 |
| Both changes, with three threads allowed | 3.74 | 2.98 | 1,567 |

These are single runs of 5 s, on cores that were several times oversubscribed. With three threads the client was so starved that its p99 reached 35 to 900 ms, so it hedged and spread its reads for good reason. On quiet cores, with three threads allowed, it sent **2.86 and 2.56**, at a p99 of 5 to 6 ms. All three threads had opened their links, but the reads stayed on one.
So a call of the mix takes about 2.65 packets at the lower rate, and 2.4 at the higher.

`PacketsTest` has the same client in virtual time, with Linux's rule for acknowledgements as a model. It gives 2.78 without the liking below and 2.52 with it, at 5,000 a second.

## Two changes

**Reads stay on one thread.** A thread counted as busy with two reads in flight, which is right for three servers nearby. Over a round trip of 4 ms it is 500 reads a second, so every thread was started and each link was a third as busy.
A thread may now have as many in flight as it sends in a round trip at 10,000 a second, and no more than two for each three servers (`ReadsInFlight`). For three servers nothing changes.

**A link that owes an acknowledgement is preferred,** for the search if its server is under 35% busy, and for the ping unless it is twice as slow. We had [tried that](thin-load.md#acknowledgements-on-sparse-links) as a factor on a server's cost, and gained little.
The reason shows on a slow network: a server's last delay fades from its cost with age, so the cost preferred the links that had been idle longest. It is now a rule of its own, and only among more than 12 servers, where a client cannot come to neglect one of few.

## What would reach 2.3, and why it was not built

These figures are counted, not measured. A call is 79% searches, and a write takes about 1.9.

| | Packets that the client sends for a search | One-way trips in series | |
|---|---|---|---|
| A ping beside the search, as now | 2.5 to 2.9 | 2 | |
| The ping over UDP | About 2.7 | 2 | The read links would be half as busy, and lose most of what the ping saves. It needs its own authentication and an open port. |
| The request goes to the witness, which adds its word and passes it on | 2 or less | 3 | No fewer packets in all: the witness sends what the client saves. |
| The server asks the witness | 2 or less | 4 | More packets in all |

On [24 real machines](where-the-time-goes.md) a round trip was 5.6 of a search's 7.6 ms, and the witness 0.9. A third trip would add about 2 ms to every search, and put three machines' pauses in series, with no second witness to turn to.
That buys room on a load machine with the figure by which users judge the store, so **the aim is missed**. If a real application turns out to be short of packets, the request by way of the witness is the one to build.
