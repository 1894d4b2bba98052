# One rule for refusing writes

## The problem

Three controllers acted on one flow of writes: a limit for the server that fell while writes were slow (`WriteLimit`), an account of the writes that
slow ground was holding, and three ages in `GroundPace`. The first shared its counter and its message with the rule that favours reads, so
[165 refusals](write-path.md#writes-refused-beside-a-slowed-server) could never be explained. No test offered a cluster too much and checked its answers.

## The test came first

`GoodputScenarioTest` gives work a price in the simulator, finds the capacity with 500 writes in flight, and offers three times that for 14 s, beside searches. Every call is in
the history. Most of the price is for each logged byte: with messages alone priced, a refusal would cost a fifth of a write, and no rule could keep 90%.

| Servers | Commit | Capacity | Saved a second | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 3 | 40a14a3 | 1,532 | 1,724 | 1,375 | 2,303 |
| | 11f23a5 | 1,566 | 1,610 | 891 | 1,831 |
| | With all the additions below | 1,630 | 1,763 | 827 | 1,215 |
| 6 | 40a14a3 | 2,073 | 2,508 | 1,703 | 2,911 |
| | 11f23a5 | 1,932 | 2,435 | 587 | 1,303 |
| | With all the additions below | 2,314 | 2,671 | 627 | 1,143 |

One seed each. Both save more than "capacity", since a longer queue makes larger batches. **The old rules kept their goodput too**. The gain is in the wait, and in having one rule.

## The rule

A queue must tell a **stall**, in which a server has died and nothing finishes for two seconds, from **overload**, in which writes finish, but late. The first must refuse nothing.

| Option, by reasoning unless it says otherwise | |
|---|---|
| Refuse by the oldest write's age alone | It admits everything until the age is reached and then nothing, so the wait swings by the factor of the overload. |
| A limit of throughput times a target | It refuses a burst into a range that has been idle, and everything during a stall. |
| A late queue admits 7 for each 8 that finish | A backlog of 16 s would take minutes to go. |
| **Each write that finishes earns target / wait** | Kept (`Admission`). The wait settles at the target. Time spent stalled does not count, or catching up after a failure would look like overload. |

Tests then forced these additions:

- At ten times capacity a model queue drained below "late", opened fully, and waited 3.3 s again. It is now prompt only once it has also stopped refusing.
- At 1.1 times, credit piled up while the wait rose to the target. It is capped at the queue's length, or at what its stall had left. The length alone was too little: after a failure a queue nearly
  empties, and then gets the other homes' backlog. Its greatest length was too much, and took the p99 under overload past 2 s.
- The two queues of a write take turns at being the one that refuses, and each doubled again on its turn, for a p99 of 2.5 s. A queue that has refused lately may not.
- When a server died at half of capacity, homes that had not stalled refused writes: the clients' backlog reached them as one burst. A queue that begins to drain may double.
  The old rule passed only because it never went below 1,000 writes.
- Retries queued behind their own stuck changes and were answered `unavailable`, which sends a client round all replicas. Waiting behind a write now counts as joining its queue.

## Credits from the receiver lost

5e3d6ae replaced `LinkWindow` and the rest of `GroundPace` with credits. A ground leader shared out what it had lately finished in 250 ms, in proportion to each
sender's demand, with at most eight calls in flight for each range. It was shorter, needed no pings to pace, and passed every scenario and 150 seeds.

`sim/simulate surge 1 150 16000 700 8`, the worst of seconds 0 to 9, one run each:

| | Stadium write p99, ms | Stadium search p99, ms | Write p99 elsewhere, ms | Leaders of the cell at 3 s |
|---|---|---|---|---|
| A window for each link | 458 | 28 | 284 | 18 |
| Credit for each range | 1,277 | 104 | 380 | 13 |

What swamps a crowd's first leaders is packets, not bytes, as far as we can tell: 150 homes times a dozen pieces may each keep a call in flight. The link's window sends one
home's calls in bursts that share a packet, and rests between them. A receiver could dictate that rest, but that is the same controller at the other end. a02a47e took the credits out.

## Writes that stayed in doubt

After a change to the client's pings, the test's p99 among six servers was 5.9 s. As the overload began, one loop was silent for half a second, so clients took back the 1,846 writes that it held. It then refused 684 of them. But a write that has been taken back is in doubt,
and so cannot be refused: those were sent again until they were saved, for up to 9 s. With the old pings the same happened in one seed of three, and with the new in all three.

A write now counts its doubts, and a late refusal as overloaded ends that attempt's (92bc07a8). In three seeds, the worst p99 of a second from the eighth on fell from 8.8, 7.5 and 1.2 s to 1.2, 1.1 and 1.2 s.

## The start of an overload

The same test then failed with no write taken back. The backlog of an overload's first two seconds took until about the fourth to go, which is where the test begins to count. A crowd's longer wait had been passed on to `Admission` as a failure's backlog, which also lets each queue
double: about 2,400 more writes in all. That now holds only while a crowd is being spread. In three seeds the p99 of the fifth second fell from 3.6, 3.7 and 1.6 s to 1.6, 1.9 and 1.0. The fourth still has 3 s.

`sim/simulate surge 1 24 32000 360 14 two-cores` gave the same figures with and without the change in seconds 17 to 26, around the crowd's height. Both refused some hundreds of writes there. It was not tried on real machines.

## Left

- A prompt queue takes any burst that fits in `writes.max-pending`. Twenty loaders on a very slow range can still have more admitted than it finishes within their timeout.
- A write passes two queues, so under overload it can wait twice the target.
