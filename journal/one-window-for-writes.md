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

A write has one more lookup of its range, and a small list. Neither was timed. Three times the capacity is refused about a second and a half after its start, where it was half a second.
A burst that is more than its timeout's worth of work loses somewhat more writes than it must.

## It refused bursts that 0.6.0 took

The first rule took any line that had grown for 700 ms for an overload, and the guarantee was reworded to fit it. So we ran the same bursts and stalls on both releases, with the servers of `GoodputScenarioTest`.
Bursts come on top of half the capacity, and stalls at 70%. Each release has its own capacity: 1,568 and 1,410 writes a second among three servers, and 2,014 and 1,813 among six. The cells have the refused writes of one seed, among three servers and then six.

| | 0.6.0 | Any growth | Until the head has waited 1 s | 1.5 s | **Until it holds 2 s of work** |
|---|---|---|---|---|---|
| A second's work at once | 238; 92 | 133 | 174; 110 | 0; 0 | 0; 0 |
| Two seconds' work at once | 762; 203 | 1,031 | | 760; 229 | 0; **690** |
| Three times the capacity for 0.5 s | 36; 0 | 254 | 455; 204 | 0; 0 | 0; 0 |
| Twice for 1 s | 0; 0 | **925** | 438; 345 | 0; 0 | 0; 0 |
| 1.5 times for 2 s | 202 | 696 | 0; 0 | | 0; 0 |
| 1.3 times for 3 s | 0 | **580** | 366; 0 | | 0 |
| Three times for 1 s | 1,138; 544 | 1,646 | | 0; 0 | 960; **617** |
| Twice for 2 s | 1,345; 88 | 2,374 | | 0; 645 | 901 |
| One server pauses for 0.9 s | 0 | **657** | 0; 0 | | 0; 0 |
| Write p99 of six servers at three times, from the fifth second, ms | | 1,519 | | **2,175** | 1,583 |

With the first rule, nothing was refused for a pause of 2 s, of one server or of all, nor for a starved server, a slow disk or a kill of 2 s. The pause of all had cost 0.6.0 1,450 writes.

**The design had assumed that a burst's line gets shorter at once.** It does in the unit test. But a real client lets a burst out through its own windows, so the line grows for as long as the client has more. So it does after a pause that is too short for
an election, which nobody calls a failure, and which therefore excuses nothing.

**The wait of the line's head is the wrong measure.** A limit that passes these bursts lets the first writes of a true overload take over 2 s. The work in the line tells the two apart far sooner: when its head has waited a second, it holds a second's work after a
burst, and three in an overload of three times. A line that has been late for 4 s counts as before, or a slight excess would keep writes waiting for long. So does one that has refused within 4 s. That last part alone did not mend the p99, which was 2,127 ms with it.

**The cost** is at an overload's start, whose worst second had a p99 of 1.66 and 2.0 s in two seeds, against 1.65 s in the first of them. After the short pause one write took 4.6 s, where 0.6.0's slowest took 2.7. That was not traced. None of this ran on real processes.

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
