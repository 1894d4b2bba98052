# The archive, and restore to a time

**The problem.** A layer that was dropped at 14:05 was gone. A backup is no state of one instant, lacks all later changes, and went only into an empty cluster. A user could
build a journal from the feed, but had to read versions as times, and lost it for good after an hour away.

## What it is built on

| Option | Verdict |
|---|---|
| Ship each range's Raft log | Not built. The logs are truncated twice a second, have steps that never took effect, and a patch is whole only once the ground has applied it. |
| The feed's history, held for named readers | Chosen. It already has each version once, through splits, moves and failovers, and a gap is an error. The write path gains nothing but a wall time in a mark that only recording ranges log. |

A hold is advice. It only keeps records longer, so no answer rests on it, and it needs no agreement: the control range logs each reader's time once a second, and servers hear the times with
their reports and save them. A server that passes its share drops the oldest records as ever, and that reader's time then holds nothing there, so a dead reader does not pin a full share for a week.

Two things had to follow. A range stops recording a layer that nobody has read for the retention time, which would have broken the chain of a reader that is away. And blocks take turns at
32,768 ids, which at 256 KiB each ends at 8 GiB, so blocks grow once there are many.

## Times

The promise is in wall time, and the history is in causal time, which leaps by a day when all servers restart.

| Option | Verdict |
|---|---|
| Read versions as microseconds | Wrong for good after one server has started with its clock ahead: all versions follow it. `ArchiveScenarioTest` has versions an hour ahead. |
| The archive notes pairs of causal and wall time | Right while it runs. It knows nothing of a leap while it was away, which is when servers restart. |
| Each server keeps a table of such pairs | It would have to follow records through copies between servers. |
| The leader's wall time in each record | Chosen. A put and a deletion had eight unused bytes. A drop had none, and 0.6.0 reads any further byte as "found nothing", so servers give its time only to those who ask. |

I first meant to turn the time into one causal cut, as every closed time is a consistent state. But one server whose clock is a year ahead would then end every restore at its first record.
So each record is judged by its own time, and all that the archive had received by then counts in any case. On real servers, a restore amid 5,801 writes was right for all 200,000 items with no slack at all.

## Bases

A base is the feed's snapshot, which resumes from a cursor and needs no memory for names. A backup is twice as fast (780,000 items a second against 370,000), but has no versions, and so cannot be merged with changes.
A snapshot leaves out the items that change before their turn. Three histories go wrong with that, and each has its rule:

- An item moves during the base, on a server whose clock is ahead. By its time the move is too late, and the item would be nowhere. So all changes up to the end of the base are always replayed.
- The feed gives a drop once, though each range records it. If the base begins in between, the drop would lie before the base and its items in it. So the archive takes every range's record.
- A restore of disks undoes the move after the base has passed, and before the stream has it. No cursor notices. Such a restore makes the causal clock leap, so a leap begins the base again.

## What the simulator found

One seed in twelve runs an archive that crashes at its commits, and adds restores to the history as exports of their instants, within 10 ms and what the clocks were off by. In 138 seeds, over 2,000 restores were right.
Two seeds never got a base: the archive's clock had gone back before its first base was whole, and that base waited for a time in the future. I had handled a clock that goes back only where a base served.
Bases now age by the cluster time, since a clock that is a year ahead for a moment would otherwise prune them all.

`meander check --backups` on an overloaded machine showed the archive starving: one server's "overloaded" threw away the replies of all. Among hundreds of servers one is always busy, so a round now asks that one again.

## One layer in a live cluster

The fence of a whole restore now names a layer. What a search of all layers should do meanwhile was the hard choice. To fail stops the main job, and to show the part that is loaded breaks "unavailable until whole".
So it leaves the layer out, which was empty before. Counts by cell and watches correct a search by the history, which hides nothing, so of all layers they fail.

The archive gets such a layer's items as they are loaded. I had only noted that in the manual, and a test on real servers then restored 1,308 of 20,000 items as "complete". A restore to a time now reads the
progress item of that time, and refuses or leaves out what was closed.

Running the runbook showed that the usual case is another: bikes go on reporting, so the layer is not empty a second after its drop. Hence `--only-missing`, which closes nothing.

## Versions are new

A standby [keeps versions as an attribute](standby.md#kept-versions). A restore does not. It cannot store them as the rows' own, since a home rests on giving out each version once, and in rising order:

- Pending changes are an array sorted by version, and a version names a change. Two homes of the source may have given the same version, as they do in every import.
- A row counts as on the disk if its version is below the last checkpoint's, so an old one could be shed from memory before it is saved.
- The ground's floors and a layer's cuts refuse old versions. That rules it out for a layer that comes back after its drop.
- Exports, snapshots and recoveries take a version below a home's mark for a row that has not changed since.

Keeping the old version as an attribute, for show, leaves all that alone, but every path that gives out a version would have to look for it. For a restore to an earlier time, new versions are also the safer: a
program that holds a version from after that time gets a conflict, and a cache in which the higher version wins takes the restored item.

## Figures

Measured on 8 cores of a busy virtual machine with 32 AMD EPYC cores: five for three servers, and three for the command. Values have 100 bytes, and times include the start of Java. `bench/measure archive` has the same steps.

| One process | |
|---|---|
| Reads a backlog of 3 million changes | 450,000 a second, on 1.4 cores |
| Reads a base of 4 million items | 370,000 a second |
| Restores 7 million items, of which 3 million are changes | 159,000 a second. A backup of the same takes 221,000. |

| The servers' CPU for each call, three runs | Without an archive | With one |
|---|---|---|
| 30,000 writes a second | 129, 122 and 117 µs | 127, 119 and 120 µs |
| The peak's mix, 20,000 calls a second | 178, 163 and 173 µs | 175, 176 and 176 µs |

Shares on several machines have not been timed. Each share has the servers read all their history, and all the ground for its base.

The cost to the servers is within the noise of three runs. A range that records used to be applied while the loop waited, since all ranges share the history. Its records now wait for
the end of the job. That gain is not measured: it needs servers of more cores than the runs had. The base was timed before its reads overlapped its writes, which had taken a quarter of its time.
