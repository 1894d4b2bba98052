# Why calls failed while two replicas lived

## The problem

On [400 servers](full-size-run.md), a zone's cut failed 113,187 calls and its restart 55,866. Two replicas of every range ran throughout, and each call had 10 s.
On 96 servers, a later build failed none in the cut and 146 in the restart. All 146 were given up or refused by a rule, with two replicas alive.

## Two ways to see it here

A zone's loss alone failed nothing: nine real servers on five cores, at 14,500 calls a second. It takes a second fault, a server that is held up.

- **Real processes.** The same nine, with 24 clients. A zone is stopped for 20 or 25 s. Meanwhile one other server is stopped and continued at random, in spells of 0.3 s on average, and so loses 70 to 85% of its time.
- **[The simulator's peak](peak-in-the-simulator.md).** 24 servers, 24 clients and a thinning of 25. Two servers lose 70% of their time, and a zone is cut off for 14 s.

Both gave the messages of the 400: "is out of touch with", and "a crowd's answers are holding up its messages".

## The causes

With one voter away, every write and every lease needs the slower of the other two. When that one falls a second behind, the range has no lease, and soon no leader. It is back a few seconds later. But four rules had each ended the call by then.

| The call said | The rule | It was meant for |
|---|---|---|
| "Most of its replicas answer, but none has served"; "reaches too few" | The client gives a range up after 4 s. A server that is half a second late counts as out of reach. | A lost majority |
| "Has no majority"; "has stopped taking writes" | A server says so after 3 s, and the client refuses the write once it has asked each replica | The same |
| "Is behind with its writes" | A single write that is refused as overloaded is not sent again | An overload |
| "A crowd's answers are holding up its messages" | A read fails at its second refusal, or at its first if the other replica has no lease | A crowd |

Servers excuse a failure for 8 s, and clients for 4 s after a server's return. Neither covered a zone that stays away.

## The rule

The client can tell these cases apart. A range is **short-handed** if a majority of its voters has been heard within 3 s, and some voter is away or cold. Calls to such a range go on trying. It needs no change in the servers or the protocol.

| Bound | Why |
|---|---|
| After 32 s of one outage, calls fail at once again | Two replicas that answer may be waiting for the operator. Calls that each wait 10 s would then fill `maxReads`. |
| A read pays for each try after a crowd's refusal, from the budget for hedges | A true crowd beside a dead server would otherwise ask a hundred times for each search |
| A write stops with a fifth of its time left | Its last attempt must be answered, or it ends in doubt |
| None of it holds while the client sheds an overload, nor for a full disk, a restore, a recovery or a grant's limit | Waiting cures none of these. We first forgot the limit, which `GrantsTest` met on servers that had just restarted. |

It ends one known issue: no call fails now as [a server's packets begin to come seconds late](bugs/a-late-server-kept-its-leads.md).

## On real processes

Failed calls. The machine was shared and busy, and each cell is one run. No checked answer was wrong.

| The held-up server loses | Which cut of the cluster's life | Calls a second | Before | With the rule |
|---|---|---|---|---|
| 70% | First | 14,500 | 229 | 9 |
| 85% | Second | 14,500 | 1,442 | **12,078** |
| 85% | First; second | 14,500 | Not run | **154,096; 61,360**, with tracing in the client |
| 80% | First | 12,000 | 28,827 | **34,029**; later, on a busier machine, 39,784 and 88,846 |

**So the rule cures an outage of seconds, and not a lack of capacity.** At 85% the sound servers and the clients were saturated too. Reads waited for seconds for room at the *sound* server, whose windows were full of reads that waited for the held-up one.
Calls that fail early are a relief then, and the rule took that away. So it is now off while the client sheds. The runs above had that exception only for overloaded writes.

**The first cut is the bad one.** We then switched the rule on and off within one cluster, at 80% and 12,000 calls a second. The first cut, without it, failed 28,827 calls. The next six failed none, two of them without it.
That design could not compare anything. Either compiled code is thrown away on paths that no failure has taken before, or the held-up server keeps fewer leads afterwards. We did not find out which.

**Stepping aside while a zone is away** was then tried on real processes too, by leaving long silent peers out of the measure for [stragglers](stragglers.md). Two pairs of first cuts ran side by side, at 80%. They failed 32,243 and 67,089 calls with it, and 39,784 and 88,846 without.
But in the first pair the held-up server was aside for no longer with the change than without, so the gain cannot be put down to it. It was not kept.

## Waiting reads took every place

A run of 1,000 servers, without the rule, overloaded some of its machines. Half of its failed calls at a middling load, and most above that, were refused by the client for `maxReads`.
We take it that reads of the ranges that were out held those places. `Outages` follows only 256 ranges, so reads of any others wait for their whole timeout. The rule above makes more of them wait.

So once seven eighths of the places are taken, a read gives up if no replica can be asked and it has waited for 3 s. Reads of a range that is being loaded do not. This has run only in `ShortHandedTest`.

## In the simulator, the starved server's network stays full

There the queue is in the starved server's tunnel, and lasts until the zone returns. So patience cures nothing. A run either fails about a thousand of its 12,800 calls, or nearly none. We tried to send that server less.

| | Seeds in which over 100 calls failed |
|---|---|
| Before | 2 of 4 |
| A first form of the rule, which every range with a live majority got | 4 of 12 |
| That, and a late server is probed once in eight round trips | 0 of 8 |
| That rule, and a late server gets one retry in eight round trips, and no write unless it leads | 1 of 8 |
| That rule and both | 4 of 12 |
| Without the rule: a late witness is not pinged, and the read asks for a new lease | 4 of 4 |
| Without it: a server that is aside stays there while a zone is away | 2 of 4 |
| Without it: a server may step aside while a zone is away | 2 of 4 |

Two changes that each look good and together gain nothing are chance, so none was kept. Sparing the witness lost for a reason that we can guess: the sound server then waits for the starved one, looks as slow, and its reads go to the starved one.

## Wrong guesses

- **That reads which wait for a lease keep a query thread spinning,** since one timer runs them all again. We wrote a timer for each, and its test passed without it: the oldest read sets the shared timer.
- **That a refused read which finds no room at the other replica escapes the pace of `Outages`.** Counting it as stranded made 1,968 requests of 1,000 searches in a test, against 1,796.

## Not done

- **Patience for every range whose majority answers.** One line does that, and no search of `SlowSplitScenarioTest` fails then. It would hide that bug, and make calls wait out their timeouts wherever all three replicas run and cannot serve.
- **Calls that meet a pause of all** are still given up after 4 s, though a pause of 8 s would leave them time. No majority is in sight then, and the calls that do wait already [saturate the clients](peak-in-the-simulator.md#what-400-real-servers-then-did) afterwards.
- **A slower recovery on half a core.** In three pairs on a noisy host, 24 such servers failed 82,000 to 130,000 calls after an overload, where a build from before [the cache](cold-code.md) failed 16,000 to 25,000. The older one was also warmer. We did not reproduce it, and the compiler's nice is not the cause among six such servers.
  In two pairs side by side, at 43,700 calls a second, they answered 22,600 and 25,700 with the nice, and 19,400 and 20,100 without. Afterwards they failed 1,577 and 893 calls, against 1,698 and 1,310, for 1 to 2 s. The collector and the cache were not singled out.
- **The status that counted 33,943 ranges of 38,843** was right to call itself current, which means that the control range answered. A new leader knows only the ranges that have reported, and listed that as a problem. Only its totals misled.

## The known issues of overload, late calls, surges and restarts

| Issue | Where its attempt is |
|---|---|
| A server's packets begin to come late | Ended, above |
| A zone is lost beside servers that are short of processors | Above. Its test still fails. |
| A split on slow disks | Above |
| A restart on half a core; calls after a pause there | [Cold code](cold-code.md), [after a pause](back-within-seconds.md) |
| A restart of full servers | [Restarts](restarts.md), [starting under load](starting-under-load.md) |
| Clients of 0.6.0; hung checkpoints; patches of large items; a flood at a gateway | [What the windows leave](what-the-windows-leave.md) |
| Gossip after an overload; a client's own network | [The peak in the simulator](peak-in-the-simulator.md) |
| A surge onto starved hosts | Its test still fails with the windows and with this rule. Nothing was built for it alone. |
| A surge's searches ask 12 servers; its replicas move late | [A crowd that stays whole](crowds-that-stay.md), [a crowd on two cores](crowds-on-two-cores.md) |
| A restart disturbs more servers in a large cluster | [The costs of growth](growth-costs.md) |
| An import stands still | [Imports at scale](import-at-scale.md) |
