# Starting full servers under load

## The problem

On 24 machines, servers with 15 million copies were ready 21 s after a start without calls. At the peak they took 43 s when a zone restarted, and 53 s when all did. The zone's restart failed 55,000 calls, **though every range had two warm replicas.**

Their loaders got a third of a core, where they had had nine tenths. We found four causes in their logs and in the code. They were mended together, and not measured apart.

| Cause | Now |
|---|---|
| Seven seconds after it listened, a loading server led ranges again, since the planner evens out leads. It served their writes from the disk, and clients refused the writes that had waited for it. | A server says in its batches that it is loading. No leader follows an order to hand over to it. |
| It was made a reader as soon as it had caught up with a log. Writes then waited for it until it was dropped again, and searches went to it when the others' windows were full. | A leader that has loaded admits no reader that has not. Among servers that are all loading, nothing changes. |
| A loader needs about 70 ms for a range, and then waited for the loop to give it the next. The loop kept tasks waiting for up to 400 ms. | Two loaders for each core |
| A search of ground that was not loaded waited at the server for a second, and held its place in the client's window. That window starts at one. So searches of loaded ground timed out behind it. | The client knows what is loaded, and sends no such search |

## Telling clients what is loaded

| Option | |
|---|---|
| Answer "not yet" at once | Not built. The wait is what paces the clients. Without it, ten seconds of waiting searches would each ask three replicas twice a second. |
| Let the client remember each "not yet" for its range | Not built. Among 400 servers nearly every waiting search has a range of its own. |
| **Load in an order that both sides can compute, and report one number** | It rides on the answer to a ping, which a client asks of a loading server three times a second (`LoadOrder`). |

In `ColdStartScenarioTest`, 600 searches of 61 slow ranges drew 952 and 2,134 empty replies without the number, and 4 to 7 with it.

Searches no longer move their range forward in that order. At first they did, and a search that lay across two ranges then held the number back for all others. The cost is that a hot range is loaded no sooner than a cold one.

Our first try did nothing, because the number was in the ping's message, and a server answers an empty ping with a flat frame.

## On real processes

Three servers with 4 million items and a core each took 2,000 calls a second, on a busy machine. The later build also has [the cache](cold-code.md). No checked answer was wrong.

| All restart | Failed calls | Last second with over 1% | Ready, s | Without calls, s |
|---|---|---|---|---|
| 26fb4d36, after 49 s of load | 15,828 | 15 | 15.2 | 11.5 |
| 3945aa14, likewise | 4,115 | 9 | 12.5 | 12.2 |
| 3945aa14, after 3 s of load, twice | 13,138; 11,714 | 12; 12 | 15.7; 15.4 | 11.7; 11.5 |

The restart of one of the three failed one call with either build. So this scene does not show what the 24 machines met, and the first two rows of the causes are shown only in the simulator.

## A head start for the last leader

In those restarts, the first leaders came 4 s after the servers listened, since a starved loop's ticks are long. Among slower servers, votes were split too, and elections came in three waves over 8 s.

So a replica that had voted for itself in its saved term was made to ask for pre-votes at its first tick, and those that had voted for it to grant them at once.

| In turns with the last row above | Failed calls | Ready, s | Without calls, s |
|---|---|---|---|
| With the head start | 11,707; 10,974 | 13.8; 14.2 | 10.5; 10.8 |

**It saves about a second, and was not kept.** With it, `RestartedReaderTest` failed for one seed, because a further entry was logged within that test's 800 ms, and we did not find out which. It also helps only where both followers voted in that term, which one that joined later has not.

## Waiting reads kept their client busy

A read whose replicas were all away looked at them ten times a second, and planned itself anew each time. That was a sixth of a saturated client's time. All such reads of a thread now take turns, 4,000 a second, and each at least once a second.
That alone made them up to a second late when a range came back, which `OverloadTest` caught. So they are also told when any outage ends.

The 48 clients of 24 paused servers still took 15 cores, against 18 to 19. The rest is mostly in walking all waiting lanes of writes at each flush, and all lines of reads every 5 ms.

## What was left

On 24 machines with 15 million copies each, a restart of all now failed calls that were due in 18 s. Searches ended with the ninth. **Every later failure was a write,** mostly one that the client refused with half of its time left, because its home was still loading.
That rule is [meant to keep writes from ending in doubt](restarts.md#all-servers-restart). Such a write is still not sent to a loading server, but waits for it to be ready until a fifth of its time is left.

Three servers with 10 million copies and two cores each, and 12 clients at 2,850 calls a second. The variants took turns on one cluster, and no checked answer was wrong.

| | Refused writes | In doubt | Seconds with a failure | The last is ready, s |
|---|---|---|---|---|
| Refused at half | 1,606 | 0 | 5 | 10.3 |
| **Waits to four fifths** | 1,424; 1,533 | 0; 0 | 5; 4 | 10.7; 10.8 |
| And a window of at least 16 writes for a loading server | 1,733; 1,480 | 6; 16 | 7; 7 | 10.8; 11.0 |

So it gains a second at most here, where we had counted on three. The larger window was a wrong guess: a loading server has no time for more writes, and searches failed for it. The first restart after the import, with the old rule, took 15.5 s and failed 24,390 calls in 15 s.

In such a start's first 14 s, a server's loaders took 5.5 s of processor time, the compilers 3.8, the loop 2.7, the query thread 2.7 and the collector 1.5.
Three tenths of the query thread's went to choosing blocks for searches that then waited for their whole range. That is now left out. What it gains a whole start was not timed.

After an import, servers that are warm also answer that a range is loading. A client took those replies for an overload, and on one seed of `ImportScenarioTest` shed 3,996 of 4,000 searches half a second before they could have been served. They now excuse its backlog.
