# What the windows leave to do

## The problem

[The client's windows](client-windows.md), [the gate](gate.md) and [one window for writes](one-window-for-writes.md) were meant to replace about a dozen older budgets and paces. Most were still there, and nobody had tried to do without them.
And though goodput now held in an overload, the p99 of the queries that were answered was 130 to 650 ms, against a target of 100.

## Each older mechanism, switched off

They were switched off in groups, against the client's tests and ten scenarios of load or fewer. So a failure is put down to one of its group by what it says.

| Mechanism | Without it | Verdict |
|---|---|---|
| `Admission`, and a second window for batches | | Deleted, with a crowd's own patience |
| `HedgeBudget` | Hedges add 4.5% to the bytes, against a promised 3% | Needed. No window sees a delay of a millisecond. |
| `ExtraRequests` | The client's tests pass. In its group, the search p99 at five times capacity rose from 96 to 101 ms. | Not shown to be needed, nor needless. It came from a run of 400 servers, and no test has that many with late pings. |
| `LineLimit` | Writes of a busy item take 10 s | Needed. No server sees them. |
| `Crowds` | A range that keeps refusing is sent 20,000 reads, not 100 | Needed. It is a `Window` itself. |
| `Lanes`: a flood does not wait for a lost home | Writes end 2 s past their timeout | Needed |
| `GroundPace.mayCall` | A slow range is called 724 to 911 times, against a limit of 300 | Needed. The window bounds writes, and not packets. |
| The narrowing of a slow batch's window, or `Lanes.isTooLate` | 2,791 writes of the storm end in doubt | One of the two is needed |
| `Lanes.refusedByHome`; the gap between a client's requests | No failure was put down to them | Likely needless, and the next to go. Not run alone. |
| `LoadEstimator.crowdShare` | Likewise | It came from real machines with a full network. On starved servers it refuses some hundreds of searches wrongly. |
| `LinkWindow`, `ImportPace`, the gateway's `ReadWindow` | Not tried | They bound packets, imports and memory |

**So we were wrong that three rules replace them all.** The windows bound how much waits at a server. The rest bound packets, bytes, or what no server sees. The write window took out about 100 lines of a server's code, not thousands.

## A shorter wait for reads lost

Just past capacity, a thread with a small excess sheds under a tenth of its calls. It then stops shedding, and needs half a second of backlog to begin again. That is the p99 of 650 ms, and the simulator shows it too.

Two changes were built. A thread sheds for as long as a sixth of its answers say that they waited too long. And reads aim at a shorter wait than writes.

| Six simulated servers, whose peak is 3,350 + 850 | Searches + writes at 6,300 a second; p99, ms | At 15,000 |
|---|---|---|
| Unchanged | About 3,750 + 780; 700 to 900 (at 5,400 and 6,900) | About 3,950 + 720; 97 |
| Sheds by the servers' waits | 3,790 + 696; 213 | 3,970 + 766; 96 |
| And reads aim at 10 ms | 3,296 + 966; 114 | 3,665 + 1,090; 90 |
| At 7 ms | 2,915 + 1,198; 82 | 2,944 + 1,930; 73 |

On three real servers, the p99 at 42,000 a second fell from 164 ms to 120 with 10 ms, and to 104 with 7. The host withheld 808 s of that run, so it says little.

| 24 real servers of half a core, one run each | Before | With both changes, at 10 ms |
|---|---|---|
| Goodput at 105,000; at 210,000 | 72,200; 76,600 | 57,800; 62,500 |
| p99 of the answered, ms | 358; 420 | 382; 464 |
| Failed at 45,500 a second, in 10 s | 0 | 1,657 |
| Failed as a zone dies and returns | 12,393 | 151,504 |

The second run also had an hour's other changes, among them [the cache and a lower priority for the compiler](cold-code.md). So it does not prove that these two did the harm. But they gained nothing there, and they also failed `BacklogTest` and `SharedOverloadScenarioTest`. They were reverted.
`OverloadScenarioTest` therefore still has a p99 of about 96 ms against its limit of 100.

We think that the tail of the 24 is the wait in the socket, while a thread has no core. No reply reports that, so no target can shorten it. A ping's round trip would show it.

## A flood at a gateway

A gateway already gave grants turns at encoding. But their answers share its links to the servers, so a small one waited behind up to 64 large ones. Now, while several grants read, those with large answers share a window of three (`ReadTurns`).

Three servers on six cores, gateways of two, TLS, and an idle machine. One grant has 64 callers and the other has one. The cells have the latter's median and p99 in ms, in two rounds, with a trial build of the same rule.

| Large reads in flight | In calm | Beside searches for 1,000 items | The flood's searches a second |
|---|---|---|---|
| No bound | 1.3, 0.9; 5.1, 3.5 | 26, 16; 67, 37 | 1,267, 1,766 |
| One | 1.4, 0.9; 5.1, 2.5 | 1.7, 1.8; 9.8, 8.5 | 1,080, 1,104 |
| **Three** | 1.0, 0.9; 2.5, 3.3 | 3.1, 2.8; 11, 11 | 1,426, 1,593 |

The p99 is still three or four times that of calm, and the target is two. So it is beside searches that match nothing, whose answers are small: 9 to 18 ms, with or without the bound.
The price falls on callers of large answers over a long round trip, and was not measured. Later pages of streams do not pass this window.

## The known issues

| Issue | What became of it |
|---|---|
| Writes wait up to 6 s as an overload begins | [Ended](one-window-for-writes.md) |
| Searches fail while an import's ranges are loaded | Ended, in 120 seeds. They were refused for their range's sake, and a client gives up after two such refusals. A server that is loading now says that it is busy as a whole, which clients wait out. |
| Writes crowd out queries on one core | Queries now keep over their peak in an overload, so it has left the list. Writes still grow to two fifths of the calls that succeed. Nothing was built for it: a loop takes as much time for 3,000 writes a second as for 17,000, so refusing writes would free none. |
| Clients of 0.6.0 | 9,600 queries a second, where 600 were left. [Stepping aside](one-window-for-writes.md#an-overloaded-server-took-itself-for-a-straggler) seems to have been the cause. |
| Large answers are refused after a failure | They were refused once a page had waited 50 ms. Pages now have the burst of 500 ms that other reads have. Starved servers still refuse some. |
| Hung checkpoints refuse writes | Clients were made to send again, for 3 s, the single writes that found no memory. The test still failed, now with writes that the client itself shed. Reverted. |
| Patches of large items; calls that end late; a surge onto starved hosts | Their tests still fail with the new window. Nothing else was tried. |

A client takes a backlog for that of a failure for 4 s after any server comes back from a silence. Among hundreds of overloaded servers one always has. A backlog that has stood for 7 s is no longer excused so. That is by reasoning, and has only a unit test.

No server ended in 31 overloads on real processes, of which three were at over five times capacity. The one that once did had [a collector that freed live objects](bugs/the-collector-freed-live-objects.md).
