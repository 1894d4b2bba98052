# One gate for clients' work

## The problem

In 0.6.0, goodput fell to between three quarters and nothing past capacity, and calls went on failing long after a pause or a restart. Counting messages in a collapse showed why. Batches between servers fell from 9,200 a second to 490,
while clients sent 27,000 queries and writes and relayed 9,000 more. The loop served clients and peers alike, so repeated calls crowded out replication, and without replication no call succeeds.

The server had four gaps:

- A request's wait in its socket was not counted, and only reads had a queue. Every write was parsed and checked before any rule could refuse it.
- No request said when its client would give up.
- A server that was loading refused nothing below 20,000 waiting reads.
- Turns went by range alone. Whoever sent most got most.

The client's half of the cure is its window.

## What others do

| System | Its rule | What we took |
|---|---|---|
| Breakwater | The server gives credits by its queueing delay, and drops what waits too long all the same | Delay as the one signal, and dropping as the backstop. Not the credits: a client of 0.6.0 would ignore them, and each of 400 servers would have to track thousands of idle clients. A reply carries its wait instead (`queued_ms`). |
| CockroachDB | Work waits in a queue that the database controls, and not in the scheduler's. Tenants share it by what they have used, and liveness goes first. | Nearly all of that. Not its newest-first order, since one client's writes must keep theirs. |

We could find only summaries of DAGOR and of FoundationDB's ratekeeper, and took nothing from them. A central rate like the latter's would put the control range on the path of an overload.

## The design

The package `gate` has the rules. These were the choices:

| Choice | Why |
|---|---|
| A gate for each thread | A shared one would cost a search two contended writes. Only the limits of a grant are shared. |
| A relative timeout, counted from when the frame is read | It compares no clocks. It misses the time in the socket, but the gate reads sockets eagerly, so that is about one pass. After a pause of the process, the rule for a standing backlog takes the stale requests within half a second. |
| A request is served as it is read while the pass is young | A calm server pays one task a pass, and no queue. |
| Unparsed requests are one more lane of their grant | A read's range is known only after parsing. With a uniform overload that lane backs up, so refusals come before parsing. With a crowd it does not, and only the crowd's lane loses. |
| A pass begins writes for 2 ms at most | Beginning a write is about a tenth of its cost, and the rest comes back as peers' work, which cannot be refused. So this bounds a pass at about 20 ms, with no controller. |
| Refusals use none of the slice, and nothing is refused before a slice has passed it over | By reasoning: on a machine whose passes take over 50 ms, everything would otherwise be too old at its first turn. `EntranceTest` has the case. |

## The client shed calls that slowed servers could carry

With the client's first windows, `SharedOverloadScenarioTest` lost 1,150 calls that 0.6.0 had served. All were shed by clients, which took a few calls waiting for one slowed server for an overload.

| The wait that a window aims at | An overload needs a backlog of half a second's answers | Failed calls | Search p99 at five times capacity, in `OverloadScenarioTest` |
|---|---|---|---|
| 15 ms | no | 1,150 | |
| **15 ms** | **yes** | 148 | Under 100 ms |
| 18 ms | yes | 39 | 120 ms |
| 20; 22; 25 ms | yes | 0 | 157; 167; 179 ms |

Each is one seed. No setting passed both tests, and we took it that a slow server needs a longer queue to stay busy. That was the wrong place to look.

| With 15 ms, on a later build | Failed calls |
|---|---|
| Unchanged | 64; with two other seeds, none |
| An overload needs a backlog of one second's answers, or of two | 3; 3 |
| **Late replies set a pace for single writes only while the client sheds** | **0** |
| The same, but they also leave a window of four | 0 |

The three calls that were left were writes that had waited 8 s for room. A pace is a multiple of the last call's time, and a write to slowed servers is slow for reasons that a pause does not cure. So a few writes a second
backed up, and the client took that backlog for an overload. The rule in bold is kept, with the old backlog of half a second. It has run only in the simulator.
The runs on real processes below and in [the restart's trial](restarts.md#electing-before-loading) came before the rule about the backlog.

## On real processes

Three servers with a core each, 1.5 million items, and twelve **clients of 0.6.0** on five more cores of a busy machine. It is one run, whose steps of 8 to 12 s followed each other. None of 12,706 checked answers was wrong, and no server ended.

| Offered a second | Goodput | Searches; writes that the servers did | Readers dropped |
|---|---|---|---|
| 25,000, about the capacity | 24,500 | 19,600; 5,300 | 0 |
| 40,000 | 24,700 | 17,300; 8,300 | 0 |
| 75,000 | 26,700 | 22,400; 11,600 | 66 |
| 125,000 | 16,800 | 21,100; 2,900 | 39 |
| Then 12,000 | 9,200, and still failing after 8 s | 10,800; 5,300 | 22 |
| 16,000, after a pause of all for 8 s | 11,600, and still failing after 12 s | 15,300; 3,400 | 0 |

0.6.0's servers kept 660 of 150,000 in a like scene, but they were colder and had another collector, so that is no fair pair. A run of 0.6.0 in this very scene lost two of its three load processes, and gave no figures.

**So the gate holds goodput up to three times capacity against such clients, and not at five.** Nor does it keep all leases. It bounds what is begun in a pass, but not what is read: each link may bring half a megabyte, and one request a thousand writes.
The next step is to stop reading a link whose requests are being refused. Writes also gain on reads where they share a core, since each thread has its own gate. The gate's gain by itself, in turns with 0.6.0, was not measured, and neither were more than three servers.

### One grant floods

Three servers on four cores, two gateways of two cores, TLS and 600,000 items. One grant has 64 callers that search the world, and another has one with small searches. Medians and p99 of the latter, in ms, in two rounds:

| The flood | Through its gateway | Through the other |
|---|---|---|
| None | 1.8, 2.1; 6.9, 7.1 | |
| 5,700 searches a second that match nothing | 2.7, 1.7; 14, 19 | 2.6, 1.8; 15, 9.4 |
| 2,000 a second, of 1,000 items each | **23, 22; 42, 46** | 2.2, 1.8; 12, 9.9 |

The aim was twice the calm p99. The servers about meet it. A gateway that is busy writing answers does not, since its threads have no turns by grant. 0.6.0 was not run in this scene.

## Limits for a grant

They are for the whole cluster, though calls fall on servers and gateways in any proportion.

| Option | Verdict, by reasoning |
|---|---|
| Each process allows the limit over their number | A grant that works in one city, or through one gateway, would get a sliver. |
| Each allows the whole limit | It bounds nothing among 400 servers. |
| **One balance at the control range's leader, and a share of it for each process, by what it has been spending** | Kept. Overdrafts become debt, so errors in the shares cancel. In `GrantLedgerTest`, a flood through 1, 3 or 40 processes gets the limit within a tenth. |

A gateway's request to a server holds the writes of many callers, so it counts writes itself. It names the grant in each read, and the servers count those.

**A bug on the way.** A gateway named the grant only to servers whose replies had shown the new version. So its first read of each server escaped the limits. It now goes by the version that came with its map.

## What it has not replaced

We meant to delete `Admission` too, and let one self-clocked window bound each queue of writes. On paper it fails the existing scenarios, so it was not built. Such a window allows a least number of writes, and as many as finished in the last
half second. The least must be about 700 for disks that take 250 ms a sync (`MassExpiryScenarioTest`), and under 400 to keep an overloaded range's writes within 2 s (`GoodputScenarioTest`). Telling slowness from queueing needs the receiver's word, and
[credits from the receiver lost](admission.md#credits-from-the-receiver-lost) before. The gate sees only its own thread, so a slow range or disk still needs a rule of its own.

One refusal did go. A write that is in doubt is sent again, and its home refused that repeat if the ground was behind, though it needs only its receipt. `SharedRequestScenarioTest` has the case.

`ImportPace` stays too. On 24 real machines it held an import to a tenth of their speed. Printing it on three small servers suggests why. While a server is [nearly starved](stragglers.md), every tick of 20 ms takes 30% off the rate, so half a second of that took it from 22 MB a second
to its least. The importer waits for its slowest server, and among 24 one may always be in that state. One cut for each spell has not been tried.

## The known issues

| Issue | With the gate and the client's windows |
|---|---|
| A crowd's searches fail calm ones of the same range | Ended for callers on other connections: turns go by link |
| One caller's grids delay another's searches in the server | Ended likewise. Streams still delay the other callers of their gateway. |
| Searches fail while an import's ranges are loaded on full processors | Its test still fails |
| A restart of full servers | Its test still fails: ranges take over 10 s to load there. [Electing first](restarts.md#electing-before-loading) lost. |
| A zone is lost while the others are short of processors | Its test still fails. Nothing else was tried. |
| A surge onto starved hosts | Its test still fails. Nothing else was tried. |
| Gossip after an overload of hundreds of servers | Not tried. It is peers' work, which the gate does not limit. |
| Writes wait up to 6 s as an overload begins | `Admission` is unchanged. A batch's writes [end in doubt less often](bugs/batches-for-slow-ground-ended-in-doubt.md). |

Of "late is not broken", the server has only one new rule: it passes on no client's call while its own gate is refusing. Elections, dropped readers and stepping aside are as they were.
