# One window for a server's writes

## The problem

Two mechanisms stood before each queue of writes. [`Admission`](admission.md) judged every write as it came, by four states and a dozen exceptions. A second one, a window, [held back only batches](bugs/batches-for-slow-ground-ended-in-doubt.md).
When writes begin to take long, a server cannot yet know whether that is an overload or the stall of a failure. `Admission` had to guess at once, and it guessed a stall. So an overload's first seconds were all logged, and took up to 6 s.

Three earlier attempts to use the window for single writes had failed. The [second](gate.md#what-it-has-not-replaced) found that no least size suits both a slow disk and an overloaded range.

## The design

Writes beyond the window wait unlogged, so the verdict can wait too. A line that moves and does not get shorter is an overload. A stalled line does not move, and that of a burst gets shorter. That needs no states and no credit.
The package `home.admission` has the rules.

## What was tried

`GoodputScenarioTest` offers three times the capacity, which is 1,350 writes a second among three simulated servers and 1,870 among six. The cells have the writes saved a second and the worst p99 of any second from the fifth on.
The slow disk is that of `MassExpiryScenarioTest`: 250 ms a sync, and 50,000 writes that it can keep up with. Each figure is one seed, or the mean of two in the last row.

| The window | Three servers | Six servers | Saved on the slow disk |
|---|---|---|---|
| `Admission` | 1,419; 1.3 s | 2,338; 1.5 s | 29,000 to 33,000 |
| Aims at three times the least time of a write | 1,238; 1.7 s | 2,056; **3.0 s** | Over 25,000, with a like build |
| Aims at a fixed 300 ms in each queue | **1,150**; 1.0 s | 2,036; 1.3 s | **5,000** |
| The same at 500 ms | **1,086**; 2.4 s | 1,962; 1.9 s | **10,000 to 18,000** |
| Holds 64, and what has finished lately; the time of syncs is allowed for | 1,133; **6.2 s** | 1,284; **8.9 s** | 50,000 |
| Follows the write's whole time, with a step for fairness | 1,136; 1.0 s | See below | |
| **And is refilled evenly** | 1,526; 1.0 s | See below | 50,000 |
| **And counts a lump's time in full** | 1,475; 1.0 s | 2,284; 1.7 s | |

In the overload's first four seconds the worst p99 fell from 2.2 to 1.4 s among three servers, and from 2.9 to 1.9 s among six. The kept build has half of the last row's step for fairness.

- **A target that follows the writes' own least time ratchets up.** Windows that share a processor each take the others' queue for their base. The allowance for a slow disk comes from the server's own syncs instead.
- **Those include the wait for the loop.** On a saturated server they raised the target, which made the passes longer still. They now count only as far as the loop is idle.
- **Without a step for fairness, the ground leader's own homes took nearly all of the range.** Their steps cross no network. That server was then the bottleneck.
- **A window that opens all at once makes a convoy.** Its writes reach the home's log, the followers and the ground as one lump, and each idles while another works. We had not expected that to cost a quarter. `Admission` never had it, since its credit was spent as writes came.
- **"What has finished lately" has no bound under lumps.** A whole window finishes at one instant, and so earns itself again, and 64 more.
- **Leaving a stall out of a write's time is right for its deadline, and wrong for the size.** Lumps of over 750 ms passed for stalls, so among six servers windows grew the slower it got, and writes took 7 to 10 s. A crowd's rests had also been allowed for six times over.
- **A write that waits for a dead range held its place in a sound one.** `ForwardingScenarioTest` caught that. It now gives its places up after a second.

## What it costs

A write has one more lookup of its range, and a small list. Neither was timed. An overload is refused about a second after its start, where it was half a second.
A burst that is more than its timeout's worth of work loses somewhat more writes than it must.

## An overloaded server took itself for a straggler

On three real servers of one core each, an overload brought 16 to 41 elections and 22 dropped readers every few seconds. A server's query thread, compilers and collector left its loop under a third of the core, which is
what [marks a straggler](stragglers.md). It stepped aside, the other two got its reads, and the next one followed. The simulator's servers have one thread, and never showed it.

Now no server is a straggler while its whole process gets a third of its cores. And one that has refused clients in the last 3 s takes no leads from another. The two were not measured apart.

| Three servers, one run each | Before | After |
|---|---|---|
| Times that a server stepped aside, in four overloads on an idle machine | 13 | 0 |
| Readers dropped | 286 | 0 |
| Failing after 110,000 calls a second from clients of 0.6.0, on a busy machine | Over 10 s | 1 s |

**We had blamed the gate for those clients,** and meant to stop reading a link whose requests are refused. A profile says that reading and refusing 45,000 requests a second takes about a seventh of the query thread.
A link that is not read would also keep its requests for seconds, where their wait is not known, and its client would take the server for dead. So that was not built. Answers for 0.6.0 take twice the time of today's, since they must be translated.
