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
So `revoke` names the servers that it has not heard from.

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

## Sharing a busy server: measured, not built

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
Two steps are open. A large count could be a grid, which was some 30 times cheaper here once warm, but every count would then start its layer's history. And `ReadQueue` could have a lane for each token as well as each range, against a flood of small reads.
