# Rights for each layer

## The problem

A cluster had one token for each of read, write and admin. In a trial of twenty applications, the token of one dropped another's layer, and no log recorded it.
Tokens were read from files at a start, so taking one back meant two rolling restarts.

## Where grants live

| Option | For | Against |
|---|---|---|
| More digest files, read again when they change | No protocol change | The operator must copy them to every node. One that is missed goes on honouring a revoked token, and nothing says so. |
| Signed tokens that hold their own rights | No state to grant | Revoking needs a replicated list all the same, and the authority's key is never kept. |
| Items of a reserved layer | Backups would hold them | The write token could grant, and every search, export and feed would have to hide the layer. |
| **A table in the control range** | One log, and the reports already say what each server has | A process that starts while that range is down admits no grant. |

Only the last was built. The table is replaced whole, by compare-and-set on a random id, so a request that comes late or twice cannot bring back a revoked grant.
The answer to each report names the id, and a server that has another asks for the table. The leader confirms its lead first, and a process has one such request
at a time, so its copy never goes back. That needs no ordered revision, which a recovery or a restore of all disks would have broken. A cluster without grants
sends no new message between servers.

A copy does not expire. A lease would bound how long a cut-off server honours a revoked token, but it would put the control range on the path of every query of every application.
So `revoke` names the servers that it has not heard from. Since 0.6.0 [the table also spreads between servers](bugs/revoked-token-works-where-cut-off.md).

## Where they are enforced

A server checks each request in `Authorization`, before it relays or dispatches it. The check of control requests has moved there too. Before, a kind of request that was
not listed took read access; now it takes a node's. A link holds only its token's digest and looks that up for each request, so revoking has no links to find.

The first plan had a gateway pass its caller's name on with each request. But a gateway folds the writes of many callers into one request, and serves many watches from one
reading of the history. A client for each grant would have multiplied its links and maps by the grants. A gateway has a node's certificate in any case, so it enforces the same
`Principal` itself. Its handlers can no longer reach the client, only a `GuardedClient`, so a new call does not compile until it has been given a check.

Release 0.4.0 knows no grant's digest, so it can only refuse such a token.

## What was nearly wrong

- **Narrowing a request to the grant's layers.** A backup would then be silently partial, and a cursor would change its meaning with its bearer. Such requests are refused.
  Only the list of layers is narrowed, and even that made a wrong answer in the first draft: an export begins with that list, and would have found a forbidden layer empty.
- **Refusing a request of writes as a whole.** The Java client puts unrelated calls in one request. The permitted ones are now answered "not sent", and go again.
- **A bulk load took `unauthorized` to mean that nothing was written.** That held while a token covered all layers for good. Now some homes may have taken their inserts.
- **A write that adds to a field is answered with all fields**, and a condition tells them bit by bit. Both take `read` as well.
- **`AUTH` in a Redis pipeline** ran at once, so the later parts of an earlier command would have run under the new token. It now waits for them.

## A reader can start a layer's history

A large grid or tile has its layers recorded for an hour or two, with only the right to read. That stays. It changes no item, the same token can do it with one call of the feed, and
`history.mb` bounds it. Otherwise every public map would need a token that can write, or would read each name that it counts. A grant must name its layers, so it cannot ask for all.
What remains is that layers share the history's room, so recording a busy one shortens every feed's reach.

## What the check costs

All figures here are from a shared, busy machine. A loop over parsed requests, in three rounds:

| Token | A search of one layer | One write |
|---|---|---|
| `write` | 7 to 9 ns | 5 to 13 ns |
| A grant | 21 to 36 ns | 82 to 123 ns |

The servers reckon 15 µs for receiving and answering a request. The peak mix itself was not timed before and after. A real gateway of 0.4.0 beside new servers took the read token, and answered a grant's with 401.

## Sharing a busy server

In 0.4.0, eight callers that counted a large layer raised another's median from 1.5 ms to between 15 and 31. The trial below is like it, but not the same: three servers, a gateway and all callers on 8 cores, with TLS.
Eight callers count a million items without a pause, and one searches 800 m of a small layer. Every answer was checked. Each cell has three rounds of 3 s, in ms.

| The one caller | Median | p99 | Counts done |
|---|---|---|---|
| Java, alone, with the `write` token | 0.62, 0.63, 0.57 | 1.3, 1.2, 1.0 | |
| Java, alone, with a grant | 0.59, 0.61, 0.54 | 1.2, 1.1, 1.0 | |
| Java, beside eight counts | 1.02, 0.54, 0.60 | 24, 7.8, 7.3 | 36, 96, 103 |
| HTTP, alone | 1.7, 1.3, 1.5 | 2.8, 2.1, 4.3 | |
| HTTP, beside eight counts | 6.1, 2.5, 4.1 | 64, 14, 22 | 50, 86, 65 |
| HTTP, beside eight grids of zoom 0 | 4.4, 1.9, 2.2 | 25, 8.9, 8.6 | 560, 2,233, 2,298 |

So the servers already keep the median, since later pages give way to small reads. Most of what is left arises behind a gateway, whose callers share threads and links, and through which a count draws every name.

### Where the small search waited

The same trial, with everything on four cores of a busy machine, without TLS, and from a throwaway load program. A gateway then has two threads, so four counts share each. Medians in ms, in three rounds of 3 s:

| Eight others ask for | Their calls a second | The search, through their gateway | Through another gateway |
|---|---|---|---|
| Nothing | | 0.9, 0.9, 1.0 | 0.7, 0.9, 0.9 |
| Counts | 11 | 10.9, 10.1, 11.3 | 0.9, 0.8, 0.6 |
| Grids of zoom 0 | 745 to 1,004 | 1.7, 1.6, 1.8 | 1.2, 1.1, 0.8 |
| The same grids with `battery>30` | 191 to 224 | 3.0, 2.5, 3.1 | 2.8, 2.2, 2.1 |

So counts delayed it only in the gateway, whose threads ran all the time and hardly waited for a core. We had blamed the shared links and the sheer number of names. The cause was in the
[slices](client-threads.md#long-answers-beside-small-ones) that were meant to prevent this. To keep a fifth of a busy thread, an answer's slice grew with the time that it had waited. But each answer claimed its own fifth, and what it
had waited for was the others' slices. A few answers on one thread thus made each other's slices grow, with a whole page as the only bound. The trial of those slices had only four counts, over several threads.

### Options

| Option | Verdict |
|---|---|
| A large count is a grid of zoom 0 | Not taken, though some 80 times as many are done. Every such count would start its layers' history and ask every home. And the table shows the load moving to the servers, where it delays the callers of all gateways. |
| **A thread's answers share one fifth, in turns** (`SliceQueue`) | **Kept.** The share is measured in time, so the guess at a row's cost is gone too. An answer of one slice, or of one reply without repeats, never enters the queue. |
| The later parts of a long HTTP answer take such turns too | Built, and taken out in the next commit. Beside eight streams the median fell from 4.4 and 4.7 ms to 2.5 and 2.3. But a stream took 3.1 and 2.9 s in place of 2.5 and 2.7, and every answer of over 128 KiB would queue behind the streams. A first version gained nothing: it left out the parts that follow a wait for the socket or for a page. |

Two gateways on one cluster, in turns. Every count was checked, that of each search against brute force.

| The search's median, and its p99, in ms | A fifth for each answer | A fifth for all |
|---|---|---|
| Alone | 0.48, 0.54, 0.44; 1.1, 1.4, 0.8 | 0.48, 0.61, 0.50; 1.3, 1.5, 1.0 |
| Beside eight counts | 9.5, 7.9, 5.8; 32, 33, 33 | 0.77, 0.84, 0.64; 4.6, 3.8, 3.9 |
| Beside eight streams of the million | 5.6, 5.8, 5.8; 17, 13, 14 | 3.8, 4.8, 4.3; 10, 11, 11 |

| Calls a second | A fifth for each answer | A fifth for all |
|---|---|---|
| Eight callers' counts | 10.7, 12.3, 12.0 | 13.3, 10.7, 13.3 |
| 64 callers' searches | 32,300, 26,500, 26,400 | 29,300, 31,200, 28,800 |
| Both at once: the searches | 3,500, 4,300, 3,900 | 17,900, 19,700, 18,100 |
| Both at once: the counts | 9.5, 10.5, 9.5 | 3.0, 3.5, 3.0 |

The last row is the price: on a saturated gateway those counts take 2.2 s, not 0.85, so very large ones reach the limit of `notes.retention-ms` sooner.
The peak mix at 6,000 a second took 123, 132, 128 and 127 µs of the Java client's CPU an operation before, and 127, 125 and 126 after. Its queries' medians were 0.64, 0.55, 0.66 and 0.48 ms, and then 0.92, 0.44 and 0.60.

### What is left

- Streams still delay their gateway's other callers, as above.
- Grids with a condition delay the callers of all gateways, and in two of seven runs two or three calls were refused as `overloaded`. From the code, a grid's first request to each range waits among the small reads, though it tests every row. That was not traced. `ReadQueueTest.norShouldOneCallersGridsDelayAnotherCallerOfTheirRange` shows that wait, and is expected to fail. There was no time to try a fix. Putting such grids among the later pages would make every filtered tile wait behind streams.
- Turns go by call and by range, never by token. So a caller with more calls in progress gets more.
