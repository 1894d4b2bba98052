# What a reading found that the seeds did not

The simulator's clients are well behaved, its values are small and its work takes no time. So the server, storage and
network were read for what lies outside that: sizes, queues, odd requests and rare orders of events. The reading found no
wrong answer, and no fault in the leases, the checkpoints or the receipts. It found two faults where modules meet, and
missing bounds.

| Fault | How it showed | Fix | Test |
|---|---|---|---|
| **Any failure on a disk thread made the server set its data aside and start empty.** Storage told damage from other causes, and the launcher ignored the difference. A cause that all replicas share, such as too many open files or a bug in loading a range, would have emptied them all. | A sound server that could not open its next run gave up its folder | Only damage does that; anything else halts the server. | `ServerCommandTest` |
| The control range raised a server's revision by one, where its leader proposed a large step. A server that has moved raises its own by one too, and maps then ignored that it was draining or gone. | A map kept a written-off server as active | The proposed revision is kept. | `ControlStateTest` |
| A snapshot's last piece held all of a home's pending changes, values included. Past 16 MiB no frame could hold it, so the home could not be copied, and each try closed the link that all ranges share. | 20 writes of 1 MB while their ground is paused, then a move of the home | Pending changes travel in pieces, like rows. The simulator now fails on any message over 16 MiB. | `LargeValueScenarioTest` |
| A follower that could not apply, while loading a range or behind on checkpoints, still synced and acknowledged the log. Its leader's window never closed, so the log grew in memory and every checkpoint wrote all of it again. | 84 MB went to such a follower for 40 writes of 1 MB | Past 4 MiB unapplied, or with checkpoints backed up, it withholds acknowledgements. The same run sends 32 MB for two ranges, and then nothing. | `LargeValueScenarioTest` |
| A write's unknown fields were logged with it, and counted in no limit. | 2 MiB of padding was saved | The whole write is measured. | `BadRequestTest` |
| A stamp could lead the version clock by a century, and the next by another. About 2,900 writes would overflow it. | 100 writes took versions past 2^53 | Past the year 2200, a stamp may lead by a minute. `folded` is bounded too. | `BadRequestTest` |
| Lists in a request had no bound, and a request runs without a break. Spans cost their number squared. | 100,000 layers, spans, places or writes were taken | `RequestLimits` | `BadRequestTest` |
| One frame could hold 8 million empty submessages, several hundred MB once decoded. | By reading | Frames over 500 KB are walked first, and refused past 250,000 parts. | `NettyRuntimeTest` |
| Connections had no bound. Out of descriptors, a server cannot open its next run. | By reading | `Occupancy` | `NettyRuntimeTest` |
| A reply could pass 16 MiB: a query's notes, or a page of a home with many large items on their way. That closed the link. | By reading | The page lists the rest as places. Any other such reply becomes `too_large`. | `CallerTest`; none for the page |

## Choices

- **Withholding acknowledgements, not dropping appends.** A follower that drops an append is probed, answers a heartbeat,
  and is sent the whole 8 MiB window again, five times a second. Withholding needs no new message, and cannot deadlock,
  since only committed entries count as unapplied and applying those needs no peer.
- **Counting parts, not limiting frames by sender.** Without credentials every link is a peer's, and a layout's honest
  4 MB would already allow 2 million parts.

A wrong guess: that extreme keys, radii or counts would throw on the loop. 12,000 requests drawn from edge values all got
replies before any fix, and that test stays.

Three real servers with heaps of 1 GB then took 2,400 values of 1 MiB, from up to four importers at once, with one
server paused for 6 s midway. No import failed.

## Standing leases, and followers that commit by themselves

These came later, with the column layout, the home slabs and merging in memory, and were read the same way: state the
invariant, then look for an order of events that breaks it. Each test below failed before its fix.

| Fault | How it showed | Fix | Test |
|---|---|---|---|
| **A stale read.** The leader remembers the highest index that a reader has reported, across the reader's restarts. That was sound while no follower could be ahead of the leader's commit index, at which it grants. A follower that commits by its own sync can be. | By reading. A follower applies entry N, its report arrives and its acknowledgements do not. It restarts at N-1 and gets a lease there, and N then completes by the old report. | A grant's index is at least the highest that any follower was told it may commit. | `RestartedReaderTest` |
| **A committed entry was lost to one old disk.** A home that fed only one follower promptly committed by a sync of its own, of which no peer had heard. A copy of its disk without that sync passed as sound, and won the other follower's vote. | One seed: a write applied twice | Such a home syncs first, so the append carries the count. Other appends go to both followers at once. | `RecentDiskTest` |
| An idle replica's turns follow its server's `lease.ms`, but its lease is the one that the cluster was founded with. | Founded with 400 or 700 ms and restarted with the default, idle replicas had no lease 21% or 4% of the time | It rests only while its lease outlasts a turn. | `RestartedReaderTest` |

- **Raising the grant, not capping the report.** Capping a report at the leader's commit index fails if the report of the
  earlier process comes late, after the grant and the commit.
- **Syncing first, not telling the peers afterwards.** A notice after the commit costs a packet, and can be lost with the
  power while the step gets through. Syncing first costs a write one local sync, only where that is less than a round trip.

The stale read needs two separate losses around a restart, and no seed found it. After its fix, 1,200 seeds with more partitions,
short elections, long leases and up to 15% of each batch's parts lost found nothing else.

Of 2,000 seeds with nearly idle clients, which leave most leases standing, one failed. It met the documented limit on old disks:
the fault counts on some sync in the 5 s after it copies a disk, there was none, and the only peer that saw a later one was cut off.

Raft's own simulation had stopped requiring a read to cover what followers had committed, which is the very property that
the grants relied on. It requires that again, of the index that grants now use.

Wrong guesses: that a reply or a checkpoint could see a reused array (all copy before the loop goes on, and a checkpoint's room
is reused only once it is durable), and that a frozen range could outlive the lease of the range that absorbs it (that lease holds
up the merged range's writes, and its parts' too).

## Detours, imports, slices and packs

The changes after 2ea3eeb were read in the same way, and the reading found nothing. Then 12,000 seeds that had never been run
(from 71,000,000, on f133400) gave seven failures with three causes. None was a wrong answer or a lost write. Two of the causes are
in the rules for merges, which those changes had not touched. Each test failed before its fix.

| Fault | How it showed | Fix | Test |
|---|---|---|---|
| **A merge that could not finish was begun again at once.** It needs every replica, and its right range takes no writes meanwhile. | Five seeds of the check for broken links. Scripted, the range was frozen for 17.8 s of 20 with one broken link, and 53 s of 60 with one slow disk. | Both leaders must reach all their followers first, and a merge that was given up rests for 15 s. | `HinderedMergeScenarioTest` |
| A range stayed frozen for as long as the link between the two leaders was broken, since only the left one can thaw it. | By reading, after the above: 20 s of 20 | A follower passes the thaw on to its leader. | The same |
| **An old disk passed as sound, and its server halted.** Peers count its log syncs, but the report of a freeze rested on a checkpoint alone. A copy from just before that had the same count, and no frozen range for the merge. | One seed | A log sync comes between the checkpoint and the report. | The same |
| A home kept a server's silence for up to a minute without testing it, and counted it as a replica that did not answer. With its own replica cut off from the leader, it then refused a write to a range that had a majority. | One seed | A silence that nobody has tested for 2 s is forgotten. | `OldSilenceScenarioTest` |

After the first two fixes, one of 10,000 seeds failed, by the last fault. After all four, 14,000 passed on 3929f52 and 14,000 on 0dd7477. So
did 8,000 on 705c3e7 with the simulator bent towards these faults: broken links and slow work in every faulty seed, and merges ordered in all.

- **Both the check and the rest.** A follower with a slow disk is in touch, so the check alone misses it. The rest alone would
  freeze a range behind a broken link for 1.5 s in every 16.5.
- **A sync, not giving up the disk when the merge finds no frozen range.** That would also empty every replica at once if a bug
  were the cause. The sync lengthens each merge by its own time.

A seed's work took no time, so only a rare pause inside a task ever ended a slice early. The fault `SLOW_WORK` now lets time pass at
a fifth of a server's readings of its clock. With it in every faulty seed, 300 seeds cut the applying of entries short 410 times, and
passed. So did 1,200 runs of `ImportScenarioTest`, where the suite has 40.

**Upgrading.** A cluster of 2ea3eeb grew from four servers to six under a million or more writes, with ids of 500 bytes, empty and 1 MiB
values, and positions on the poles and at both zeros. Two runs that counted them had 204 and 294 splits, and 163 and 261 merges. All
servers were then killed during an import and a drain. One copy of the folders was opened with 2ea3eeb, and one with newer code: f133400
once, 21be5fa twice. In every copy each moving item was as its last acknowledged write or a later one had left it, searches agreed with
the export, and the import ran to its end when repeated with the newer code. The two exports differed in 3, 955 and 476 lines of 116,000 to 486,000.
Writes in flight at the kill may go either way, but the import's acknowledgements were not recorded, so for its rows that cause is presumed.

**Tests that changed.** None was loosened without cause. `SearcherTest` no longer asks for the nearest rows in order of distance, since a
reply now groups them by block and the client sorts. `bench` no longer judges a bike that an earlier run may have moved, until it has
written it. The outside check now excuses a server that came and went between two statuses ([its journal](outside-check.md)).

Wrong guesses: that a late copy of a new item's step could undo a later change in a range without its rows (any such change loads
them, and raises the version that a step must pass), and that a message held between two slices could leave under a newer pledge (it
names its own epoch).

## Left as it is

- When a home refuses a write because of its ground, and one of its followers is cut off too, the error may name the home.
- A server keeps a mark for every range that has ever left it, and never drops one.
- A replica's id holds 23 bits of its range's generation, so the order of two ids breaks after 8 million changes of one range.
- Unfinished frames are bounded for each link, not in total.
- `lease.ms` cannot be changed in a cluster that exists.
