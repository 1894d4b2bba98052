# A change feed whose cursor is one time

## The problem

Applications could only poll, and a poll each second missed half of all short visits. A feed must give each version of an item once and in order, though one item's versions lie in different ranges.
It must work with 31,000 ranges on 400 servers, and cost the main job nothing while nobody reads it.

The Raft log cannot be the feed, since it holds repeated steps and partial patches, and checkpoints retire it. Homes cannot, since they have no locality. So the ground writes a record whenever a row really changes.

## Order and cursors

All but the last were ruled out on paper.

| Option | Verdict |
|---|---|
| Number records by range, as notes are. A cursor lists a number for each span, and a record is held back for one more round. | The first plan. A cursor is some 370 KB at full size. And one more round orders only a reader that has caught up: with a backlog or a limit, an item's earlier version may be any number of pages away in another range. |
| The same cursor, and each record names its predecessor's key | Orders exactly, and a stalled range holds up only what depends on it. But the cursor stays large, and the reader must buffer. |
| Read up to a watermark of versions from all homes | A cursor is one number, but it lags by seconds, and every feed needs every home. |
| Times from the causal clock, closed by logging an entry | Idle ranges would have to log all the time. |
| **Times from the causal clock, closed under the leader's lease** | Chosen. A cursor is 35 to 50 characters, and closing logs and sends nothing. |

Two things that were there already made this cheap. Steps carry the causal clock, so an item's records are ordered with no further rule. And the proof for witnesses says that nothing completes without a lease holder until a quorum's
clock is past that lease's end. So a successor need only wait for the first entry of its term to be complete, which its writes did anyway. That costs the writes of a recorded range one round trip after each election or split.

The hole was a reboot, which takes a causal clock back. Witnesses void their word after one, but a cursor cannot be taken back. A leap of the clock at each start would have ended every running search. So servers that record keep a ceiling of
4 s ahead on their disks, and tell it to their peers. A restart that takes less makes the clock jump by the rest.

**The price:** only leaders can close, and a feed is as slow as its slowest range. An election or a merge anywhere in its ground holds it up for that long.

## Where records are kept

| Option | Verdict |
|---|---|
| As rows under the item's key | The first plan. Sweeps would write them over and over, each cold read would pay for them, and reading by time would scan the range. A stadium makes 8 MB a second, which every move of its ranges would have to copy. |
| **One file for each server, which is appended to and never copied** | Chosen. One write, deleted by the file, with an exact cap. A new replica names the servers that had the range before it. |

At first the price was that repair did not copy history, so replacing three disks in turn ended every cursor that lagged.

| Way to copy it | Verdict |
|---|---|
| In the snapshot | On paper only. Each move would wait for a scan of the sender's whole file, just when a stadium must spread. |
| Only when a former holder dies | On paper only. Nobody knows what a dead server had. |
| **The new replica reads it afterwards, as a feed does** (`Backfill`) | Chosen. It needs no new request or format, and rests nine tenths of the time. A drain waits for it. |

Copies get blocks of their own, and age from their arrival. Their cost under a stadium that is being recorded has not been measured. The first version got no replies: servers share one link both ways, and tell requests from replies by a list in `Calls`, which lacked this kind.

**Kept rows stay.** The plan was that the history replaces them. But a recovery must find a departed row whether or not anybody follows its layer, on whichever servers have the range by then, and also when the cap is reached. This history gives up all three to be cheap.

## Recording only what is read

A cursor can only come from a call, so nobody can ask for a change from before the first call. A range therefore starts to record a layer when a feed first asks, and stops after a retention time without a reader. No user can tell.
With no feed a change costs one comparison, no byte and no wait, and an import into one layer does not push out another's history. References to imported rows, in place of copies, became needless.

## Figures

These are from a shared machine, and only large differences mean anything. Three servers had six cores, with a million items and the peak mix at 24,000 operations a second. The load and `bench feed` shared four more.
Two clusters each ran without and with one consumer of all layers, in turns. The consumer also adds 500 writes a second.

| | No consumer | One consumer |
|---|---|---|
| Server µs an operation | 127, 121, 134, 137 | 136, 126, 142, 140 |
| Query p99 of the median second, ms | 9.2, 6.5, 5.3, 6.3 | 7.9, 11.4, 7.5, 7.7 |
| Write p50, ms | 6.1, 5.7, 7.1, 7.1 | 7.2, 6.9, 7.6, 8.7 |
| Acknowledgement to change, p50 and p99, ms | | 2.1; and 12.0, 10.9, 11.5, 12.8 |
| Backlog, thousands of changes a second | | 479, 505, 364, 775 |

In the second and fourth run without a consumer the layers were still being recorded, which cannot be told from the noise. With nothing recorded, the history's code is 0.16% of a server's profile. No run compared p99 with the build before it.
A change takes about 260 bytes of history. A snapshot of 1.1 million items took 5.6 s through the command line.

So the target of 20 ms is met at this load, and was not tried at the full peak mix. That of 500,000 changes a second was **met in only two runs of four**. The last two had pages of 1 MiB in place of 256 KiB, whose gain is therefore not known.
The limit was not profiled. Rounds and reads of blocks go one after another, so reading ahead is the next thing to try.

### On 32 idle cores

`bench/measure feed`: three servers, 6 million items and the peak mix at 108,000 operations a second. The builds before and after `Backfill` ran three times each, in turns. No answer was wrong.

| | Before | After | Target |
|---|---|---|---|
| Acknowledgement to change, p99, ms | 21.7, 21.8, 22.7 | 24.4, 23.5, 26.0 | 20: **missed** |
| Backlog beside the mix, thousands a second | 235, 235, 228 | 218, 209, 195 | 500: **missed** |
| Server µs an operation, nothing recorded | 121, 121, 120 | 122, 122, 120 | |
| With a consumer | 116, 120, 120 | 120, 118, 119 | |
| Recorded, without one | 118, 119, 121 | 119, 118, 117 | 5% more at most: no cost shows |
| Query p99, ms, nothing recorded | 3.2, 2.3, 2.5 | 2.7, 3.6, 3.3 | |
| With a consumer | 2.9, 2.3, 2.5 | 3.1, 2.8, 3.5 | |
| Recorded, without one | 2.9, 2.4, 2.6 | 2.4, 2.9, 2.8 | No rise: none shows |

The unrecorded window comes first, so the compiler's last work may hide a few percent. Writes had a p99 of 76 to 101 ms beside the consumer, and a time closes only behind the slowest range's write, which is the likely limit of the delay.
The later build is about a tenth worse in both of the feed's figures in every pair, though it had nothing to copy. The cause is not known, and neither miss was profiled.

### A round at 31,000 ranges

In the simulator, with 120 servers, since 400 did not fit in 8 GB. Each call brought 400 changes, and its cursor had 36 characters.

| | Requests | Their bytes | Client's processor time |
|---|---|---|---|
| Each request names the spans that its server leads | 85 | 625 KB | 16 to 24 ms |
| Each server answers for what it leads, with a sum over those spans | 120 | 10 KB | 2 ms |

A span's number is the hash of its end less that of its start, so the numbers of spans that tile the ground add up to the ground's. If they do not, the first kind of round runs. The first call of a layer, which logs an entry in every range, took 0.4 s.

## What went wrong

- **A recovery's replay wrote to the server's history.** It applies a log's tail to a scratch state, which came from the same factory as a replica's. Six of the first 67 seeds with feeds crashed on it.
- **A full disk gave up all its history,** even a few kilobytes that freed nothing. With followers that had jumped to snapshots, that was the only copy.
- **A cursor past the retention never expired** while a former holder was dead, since that one might still have had it. It now expires once any server has deleted that time for its age, and all that answer lack it.
- **Blocks aged by the cluster time,** which a new server does not know at first. It deleted its first blocks as soon as it learned it. They now age only while the server runs.
- **A merge passes a recovery's epoch on,** so the feed of an area would have expired long after a recovery next door. A cursor now takes the highest epoch of all the ground.
- **An import that reads no rows took a name with the same hash for a repeat.** That had only spoilt a count, and would have lost a record.
- **The first probes flattered the delay,** with a median of 0 and a p99 of 6 ms. They all moved between ranges, and such a change is given before its departure, and so before its acknowledgement. With short moves it was 2 and 11 ms.
- The first scenario of a deposed leader passed without the rule that it was for. A leader that is only cut off steps down before its successor logs anything. It takes one that is paused.

## For watches, fences and connectors

This was the plan. [Watches](watches.md) and the [Kafka source](kafka.md) say what became of it.

- **A put that replaces a row leaves a second record,** `DEPART`, at the old key. It has the old position and fields, the new version, and the destination. `HistoryRequest.departures` asks for those. A `PUT` names the old cell, and deletes have the old row.
- **A watch** can start as a snapshot of its area does, and then apply records to a table of members. A `PUT` that matches is an enter or an update, and one of a member that does not match is a leave. A member's `DEPART` is a leave unless a `PUT` of that
  version came first. That order is certain, since a departure begins only when its arrival is complete. So no further round is needed.
- **To resume without the table,** judge a `PUT` whose origin lies in the covering only when its `DEPART` comes, which has the old state. The event's id must then stay before the oldest `PUT` that waits, and say how far events have gone.
  The snapshot leaves out items that change before their turn, so `ready` belongs after the records up to the snapshot's end.
- **Fences** need no table at all for positions: a `DEPART` has both ends of the move, a `PUT` without an origin is new, and a delete has the last place.
- **A gateway** should run one `HistoryRound` for the union of its watches' coverings. Times are the same everywhere, so a watch joins that reader once its own has reached the same time. Ground that is new to it must first be started, by a request with `after` 0.
- **A Kafka source** needs only `Feed`: one slice for each task, and the page's cursor as the offset of its last record. For an offset on every record, `FeedPosition` can already stand between any two.
- A closed time is also a consistent cut of all the ground, which exact counts and a standby could use.

## Left

- Rows have no times, so a snapshot asks all homes twice for their versions, even for a small area. A watch should read the area's history since its start instead.
- A snapshot reads one range at a time.
- A round of a backlog, or of a very large area, still names every span.
- A reader of a backlog scans the records of follower replicas and departures too, about six times what it takes.
