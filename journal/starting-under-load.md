# Starting full servers under load

## The problem

On 24 machines, servers with 15 million copies were ready 21 s after a start without calls. At the peak they took 43 s when a zone restarted, and 53 s when all did. The zone's restart failed 55,000 calls, **though every range had two warm replicas.**

Their loaders got a third of a core, where they had had nine tenths. The logs showed three causes, and the simulator a fourth.

| Cause | Now |
|---|---|
| Seven seconds after it listened, a loading server led ranges again, since the planner evens out leads. It served their writes from the disk, and clients refused the writes that had waited for it. | A server says in its batches that it is loading. No leader follows an order to hand over to it. |
| It was made a reader as soon as it had caught up with a log. Writes then waited for it until it was dropped again, and searches went to it when the others' windows were full. | A leader that has loaded admits no reader that has not. Among servers that are all loading, nothing changes. |
| A loader takes 70 ms for a range, and then waited for the loop to give it the next. The loop's passes took 400 ms. | Two loaders for each core |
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

## Waiting reads kept their client busy

A read whose replicas were all away looked at them ten times a second, and planned itself anew each time. That was a sixth of a saturated client's time. All such reads of a thread now take turns, 4,000 a second, and each at least once a second.
That alone made them up to a second late when a range came back, which `OverloadTest` caught. So they are also told when any outage ends.

The 48 clients of 24 paused servers still took 15 cores, against 18 to 19. The rest is mostly in walking all waiting lanes of writes at each flush, and all lines of reads every 5 ms.
