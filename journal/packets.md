# Fewer packets for a write

## The problem

On machines whose network is a tunnel on the server's one core, a packet costs about 100 µs, far more than the work that it
asks for ([scale.md](scale.md)). At 400 servers each has 200 writes a second, so little batches by itself. Those runs needed
`replication.pace-us=5000`, which on three fast servers would add tens of milliseconds to a write.

## One lone write

Batches between replicas, for a write that stays in one ground range. The client's call and the home's call to the ground add
two messages each.

| | Before | Fast network | Slow network |
|---|---|---|---|
| Home: appends and acknowledgements | 4 | 4 | 2 |
| Ground: appends and acknowledgements | 4 | 4 | 4 |
| Ground: commit notices and reports of applying | 4 | 4 | 0 |
| Counted in the simulator at 20 writes a second, with heartbeats, renewals and entries for what is done | 17.8 | 11.9 | 6.9 |

- **A follower commits by its own sync.** If the leader syncs first and says so, leader and follower are a majority of three. It
  trades a round trip for a sync in series, so it is used where the median round trip is over 1 ms and over the median sync. The
  commit notice still rides along later, so a follower with a slow disk need not wait for it. Descriptors never commit this
  way: a leader must know of a split before it grants another lease.
- **A home feeds its second follower once a tick.** Whichever is ahead becomes the prompt one, so a dead one costs two ticks.
- **Heartbeats go only while there is news** ([pledges.md](pledges.md)), and ride with other batches.

Both of the first two had a bug that gave wrong answers:

- A follower could report an entry that its leader did not know to be committed, restart, and get a lease at the leader's older
  index. Grants now start at what any follower may have committed (8983e57).
- A home that relied on one follower could acknowledge before any peer had heard of its own sync, so a disk that went back by that
  one sync was not caught. Homes now sync first too (66a13ef).

## The pace

The loop's own load cannot set the pace: on those machines the JVM used a quarter of a core that was 80% busy. The round trip
between loops shows the whole machine, and a write takes several of them anyway. Its median ignores one slow peer.

In the surge model at 7005bfd (24 servers, 130 µs a message, 1 ms each way, 750 queries and 200 writes a second each), before the
crowd comes. One seed each; the first row is the parent of 840bbae.

| Pace | Batches a second a server | Busy, % | Write p99, ms |
|---|---|---|---|
| Before, 5 ms | 723 | 57 | 54 |
| 5 ms, without the two savings above | 705 | 56 | 54 |
| 5 ms | 543 | 52 | 51 |
| 10 ms | 333 | 47 | 117 |
| 20 ms | 171 | 42 | 238 |
| One round trip (840bbae) | 724 | 58 | 35 |
| One to four round trips by load, at most 10 ms (shipped) | 402 | 48 | 80 |

We expected a pace of one round trip to save packets. It spent the whole saving on quicker writes. With 4,000 more writes and 600
more queries a second at the stadium, it left servers 84% busy and three or four of them full, with a query p99 of 6 to 7 ms
elsewhere. The shipped pace left them 69% busy and none full, at 5 ms, and writes took 125 ms for 54. Queries come first, so it
stays. It stretches only while batches are under 3,000 bytes, which is meant to leave an import alone; that was not measured.

None of this was measured on the real machines. The model counts no bare TCP acknowledgements, and the quieter a link is, the
more of those it has for each message.
