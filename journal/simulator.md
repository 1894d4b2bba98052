# The simulator

## The problem

The model of the move protocol has one item, two changes, and no leases, splits, merges or nearest N. The rest had been
checked on paper. Real processes find too few orders of events a minute, and never the same one twice.

## Decisions

| Choice | Why, and what else was considered |
|---|---|
| Judge reads item by item, not by searching for a linearization | The promises are weaker than linearizability, and each is about one item. With a tag in every value, the states that a read may see follow from versions and times alone. Checking takes 4% of a run. |
| Use only what clients see | Reading outcomes off the wire would settle unknown writes, but would trust the code under test. They are 2% of writes, and any read that sees one settles it. Runs count `check.items-owed`, about 5,000 a seed, so that a check gone empty would show. |
| Encode and parse every message | 13% of a run. It copies reused buffers as a socket does, and gives the bytes for the fingerprint that the test of determinism compares. |
| Pause inside a task, by running the rest of the world from within a reading of the clock | A pause between tasks can never make a reading stale, which is what a lease has to survive. |
| Few faults a seed, and ambushes at chosen messages | With every fault on, the cluster is mostly down and nothing rare happens. |
| Take rules out of a copy of one source file | No switch ships. The price is that `sim/mutate` must follow those lines when they change; it stops if one is gone. |

A seed costs 0.3 to 0.7 s of one core, by the machine's load, for 30 simulated seconds. The profile is flat.

## What it found

| Bug | How it showed | Fix |
|---|---|---|
| **An acknowledged write was lost.** A range took steps between proposing its freeze and applying it. Some nodes merged without them. | `missing item`, once in about 6,000 seeds | e1fa7f2. An invariant now stops a replica that would apply behind its freeze. |
| A new leader sent snapshots only once it had committed, and could not commit until its one live follower had a snapshot. | `liveness`, 3 of the first 48 | ada815a |
| Puts that the client folded together all reported the same version. | `versions must rise`, 16 of the first 48 | 8c7dc1f: the home leaves versions free for them |
| A get or export showed a pending write under a version that a floor refusal then replaced. | `write applied twice`, 8 of 2,000 | c822081: the home shows it only once it has arrived |
| A restarted replica took confirmation only from the voters of its saved descriptor. If its one live partner had joined since, the range stayed down. | `liveness`, 1 of 1,500 | ffe908d |
| Each new control leader told a rebuilt server that its old self still ran. If leaders kept changing, the server gave up for good. | 5 of 2,500 seeds of quick changes; none in the 20,000 slower ones before | df05ed7 |
| After an outage the client's first window could exceed a short retention. A query that outlasted the notes was retried for 4 s, and then blamed on a lost majority. | `liveness`, 2 of 400 | ff1ff9d |
| A snapshot offered to an absent replica was still accepted after the split had made it. | The scenario of a burst of splits | bea9f6f |
| The client allowed for clocks 2% apart, and the guarantees for 5%. | Read, not seen to fail | acf2c6d; seeds now use 5% |

It also showed the planner moving the same ranges 50 times in two minutes under bursts of load: see stadium.md.

After these fixes 10,500 seeds passed, the last 4,000 on 8d682c8.

## 100,160 seeds

On 91395f0, 167 machines each completed a separate block of seeds between 100,001 and 531,900. **Six failed.** All six
were a write that ended unknown or refused when it should have been saved. None showed a wrong answer or a lost write.

The run held 836 simulated hours, 36 million saved writes, 34 million reads, 6.2 million replica moves, 662,000 merges,
445,000 leases waited out, 337,000 reads that chased and 1,233 floor refusals. 11,391 seeds had no fault.

| Seeds | Cause | Fix, in a72abf9 | Test that fails without it |
|---|---|---|---|
| 125118, 527424 | A receipt's time ran while its change was still pending. Changes of leader held the change up for longer than a retention of about 1 s, so the client's retry was too old. | A home forgets nothing from its oldest pending change on, but for what is 30 s behind its newest version. | `HomeStateTest.aReceiptOutlastsItsPendingChange` |
| 264226, 492327 | Ordered to hand over about ten times a second, leaders left before callers had found them. A write starved until its timeout. | A leader puts such an order off until it has led for 250 ms. | `RebalancingScenarioTest.writesGetThroughWhileEveryNewLeaderIsOrderedToHandOver` |
| 186411 | A client still passed over a home's leader for a refusal many seconds old. The detour took half of a timeout of about 220 ms. | After an idle second, the search for a leader starts afresh. | `WriteTest.aRefusalLongAgoDoesNotKeepAWriteFromTheLeader` |
| 530089 | The simulator's own. A pause inside a task was laid for a client, and sprang 7 s after the faults had ended. It outlasted that client's timeout. | Ending the faults disarms such pauses. No check changed. | The seed |

Each seed passes on 91395f0 with its one fix. That proves little, since a fix also changes the run; hence the tests. With
the profile forced to no faults and an order to hand over every 5 to 8 ms, 3 of 400 seeds failed on 91395f0, and none
with the first two fixes.

What remains:

- The 100,160 were not run again. On a72abf9, seeds 1 to 1,200 pass, and `sim/mutate` still catches `receipts` (137 of
  200) and `inherited-grants` (8 of 200). The other rules were not tried again.
- The 250 ms also limits the simulator: random orders now change one range's leader at most four times a second.
- A client that itself stands still past a write's timeout reported that the cluster had no room. The refusal was true,
  but its reason misled: 530089 first looked like a leak of pending writes. Unless a server has refused the write, the reason now names the client.
- A write that stays in doubt for longer than the retention can still end unknown.

After those fixes, 6,000 new seeds (from 700,001) passed on 4e6bc67. The 100,160 were not run again.

## Wrong guesses

- Three thousand seeds without a wrong answer felt like enough. The lost write came at seed 3,032.
- More seeds of one kind found less than one new kind of seed. After 9,000 clean runs, short faults amid quick changes
  found a bug within 1,200. Three seeds in ten are now like that.
- The bouncing scenario passed without one chase, because a move takes longer than the gap between two replies. It now
  has a distant reader with tiny pages, and asserts that chases happened.

Five failures were the checks' own, and these checks were corrected:

| The check was | It is now |
|---|---|
| Any failed read in calm is a violation, but a slow stream may fail in any way. | A query may fail only by saying that it outlasted the notes, and only after half the retention. |
| A write to a range without a majority gets `unavailable`. | Or `overloaded`, in seeds that turn `writes.max-pending` down. Both are refusals. |
| Only a server with an old disk may give its disk up. | So may a drained one, once no range counts on it. |
| Before a majority is taken away, all ranges come to rest under load and random orders. | Random orders stop, and that one range must be at rest. All must still come to rest at the end. |
| Faults were aimed by the checker's own S2 cell, which differs on the antimeridian. | They are aimed by the server's. |

## Can it fail?

`sim/mutate` on 5bb2b84:

| Rule taken out | Seeds that caught it | Mostly as |
|---|---|---|
| `notes`, `chase` | 57 of 200 each | missing item |
| `note-window` | 1 of 800 | wrong count |
| `floor` | 1 of 200 | stale item |
| `completion` | 29 of 200 | stale item |
| `inherited-grants` | 3 of 200 | stale item |
| `lease` | 33 of 200 | lost majority, stale item |
| `freeze-wait`, `freeze-writes` | 23 and 54 of 200 | an invariant in the server |
| `freeze-reads` | none in the first 200; a scenario does | a stale answer |
| `sync` | 5 of 200 | liveness, stale item |
| `old-disk` | 36 of 200 | liveness, stale item |
| `receipts` | 125 of 200 | write applied twice |
| `refusal` | 10 of 200 | lost majority |

A frozen replica's lease normally ends before the merged range stops waiting for that same node. So `freeze-reads` matters
only where the node is no reader of the left range, and needs its script.

## The largest runs

100,160 seeds on 91395f0 showed no wrong answer and no lost write, and six writes that should have been saved. On 3787eaf, 12,000 seeds from 77,000,000 passed, and all 32 mutations were caught.

## Two seeds in which the checks asked for more than the docs

Both fail on 6728f779 and have `memory.mb=1`. Neither is a lost write or a wrong answer.

| Seed | What happened | The check now allows |
|---|---|---|
| 7311243 | Amid about 80 orders a second to split or hand over, with syncs of 19 ms, a drop began its round of `ERASE` nine times in 7 s, from three servers. A write was refused once it had run for 8 s. | "Until its drop has ended", if a drop of that layer has run for 8 s, less 5% for clocks, and still ran in the write's last half second |
| 7310626 | After the faults, a watch's first search took about 100 ms a reply, and outlasted a retention of 1,993 ms. | A watch that has never been ready may fail as outlasted, if the same search by itself then does so too, or takes over half as long |

Runs count `write.refused-beside-drop` and `watch.never-listed`, so that an excuse grown common would show.

The first version excused more, and a review took three things out:

- Any write that timed out beside any drop. That would have hidden a layer that stays closed after a short drop.
- Any watch whose first search outlasted the notes. That would have hidden a watch that holds up its own search.
- The unknown outcome in seed 7310053, with the docs reworded to match. That is [a fault of the product](bugs/two-drops-leave-a-write-in-doubt.md), and the seed still fails.

The 100 ms looked like a timer, and was five of 20 ms. The simulated indexes left that server 148,576 bytes for rows, and the search needed pieces of 59 to 111 KB.
A print in `PartialReads` showed two sizes read in turn: each piece evicted the other. Reads for which there is no room are 20 ms apart, and a search
that has found no row waits for the disk `MAX_ROUNDS` times before it replies with what it has.

Two weaknesses of the servers remain. Neither breaks a promise:

- A drop saves no progress after its cut. Each successor repeats `CUT`, `ERASE` and `CLEAR` over all ranges, so a layer stays closed for as long as its own home changes faster than one pass takes.
- A search in a memory too small for two of its pieces reads them again in each round. It could reply as soon as a round gains no ground.
