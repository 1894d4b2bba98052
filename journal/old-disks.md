# Old disks and empty folders: who may vouch, and when a disk is given up

## The problem

Two losses, both reproduced on 40a14a3 and neither within reach of the seeds, which lost a disk only while every range had three
sound replicas.

- **An old copy answered without acknowledged writes.** Kill n3, copy n1's folder, write 100 items, kill n1 and n2, put the copy back,
  start n1 and n3. After 3 s one other voter's word was enough, and n3 had nothing to say against the copy. The mistake was to read
  "I have no proof" as "it is sound".
- **An empty folder wrote off a sound disk.** The roster marked the old holder of a name `GONE` without looking at any range. Two servers
  that started before their volumes were mounted lost their shared ranges, and mounting the volumes then set them aside.

Of the 32 cases in `OldDiskScenarioTest` and `EmptyFolderScenarioTest`, 23 failed before the change. The other 9 hold on to what must
keep working.

## Who may vouch

The argument is in the comment of the package `server.rollback`. What peers know left too many servers waiting, so [the cluster is now asked too](dead-peers.md). The options:

| Option | |
|---|---|
| Always wait for every peer | Safe, but with one server dead for a while no other could restart. |
| A peer vouches if it has not restarted | Misses a peer that was cut off: it ran throughout and saw nothing. |
| The peer judges by whether the link closed or fell silent | A loss of power is silent too, and two of three must serve after one. |
| The server logs that it has lost touch with a peer | No cost when idle. But an idle disk does not change, so a copy from any time before the cut, even days, is the disk as the peer last saw it. |
| The server logs a beat every second | Chosen. It dates both the copy and the peer's last sighting, with no clock. The copy must be from within about two seconds of the cut. |

What followed from beats:

- **Followers must talk.** Two followers of a range exchanged nothing, so with all ranges led by the dead server neither could vouch
  for the other. Each beat is now told to all voters. In `sim/simulate scale 100 3000 2` an idle server went from 39 to 40 messages a second, and
  from 28 to 29 links.
- **A server that nobody answers stops beating.** It can promise nothing, and otherwise a server that is cut off and then restarted could
  never be vouched for by its one live peer.
- **The verdict is for the whole disk.** The old rule was for each range, but a peer with proof drops all of the server's batches
  anyway, so that bought no safety. It also cannot work with beats: a disk that served some ranges would date itself forward for the rest.
- **Only confirmed servers are sighted.** Otherwise the old copy starts, is seen by the peer that was down, starts again, and now has a witness.
- **A majority must be current too.** The first plan counted any answer. But a whole zone can be more than half of a server's peers, and
  a zone that was down knows nothing.
- **Watchers.** With territories a server may have only two peers, and then one dead server is half of them. It tells up to seven.
- The control range's replicas are no longer witnesses. They were for a copy whose peers had all changed; the ranges in the map that name the
  server now give those peers directly.

A wrong guess: that an outdated server's word should count for nothing. Then, in the very case above, n2 came back, exposed n1, and waited for
n1's word for ever. Its word counts once it has said that it does not serve.

## What cannot be fixed

This was wrong in its premise: the range can wait, and [now does](bugs/a-cut-off-witness-vouches.md).

n3 is cut off; n1 is copied at that moment; n1 and n2 go on and stop; n1 is restored. Or: n1 and n2 lose power at that moment. n3 and the disk
of n1 are in the same state, bit for bit, and in the second case the range must serve. So the first is missed. What can be had is that n2, when it returns
with proof, stops before Raft overwrites it. We first meant to let n1 give up its disk then, as it used to. That leaves n2 and n3 with logs that contradict each
other, which is how the range became unavailable for good.

Three corrections came later:

- **Stopping the peer was too eager.** In one seed of 1,500, with `start.confirm-ms` at 126, the one peer with proof answered into the link that the loss of power had
  left dead. The disk was confirmed 100 ms before the proof came, and a sound server refused to run after one fault. An old disk does harm only by voting, so
  until it has voted it is now simply outdated.
- **A second restart hid the fork,** since the count had by then passed the peer's sighting. The disk now logs whom it went on without and at what
  count, and keeps that peer from sighting it until the absence is over on the disk. Without the second half, a crash at the wrong moment would report a fork that never was.
- **A peer that was only cut off** heard the new leader first and took its snapshot. We weighed having the leader hold back, which needs news of absences on the
  wire and slows every return. A wait before the two acts that destroy a copy is local, and costs 3 s once for each silent voter.

## The last syncs

The old page of guarantees had two more caveats, of two faults each, with all three servers up: a peer holds an entry but does not know, or has not saved, that the
disk had synced it too. The disk and the third replica could then elect a leader without it (2 of 6 runs of a scenario). Saving sightings with every sync would not help, since a follower's
acknowledgement comes after the leader's own sync. Instead a restarted replica whose voters have all answered counts only in a unanimous election, for up to five election time-outs.

## A machine restored with its memory

It keeps its boot id, so the old check never ran. Its count of syncs goes back, but so does that of a batch that was overtaken, and the receiver cannot
tell which. So it drops the batch and answers with the count that it has seen, and the sender, who knows its present count, judges.

## The last of several copies

`meander check` once showed stale copies of moved items for 9 s, after all six disks were restored from snapshots. The last snapshots have nobody to prove
them old, and a sighting reached the disk only with the next checkpoint, so "the last" was all those of half a second. Two or three such servers are majorities
of some ranges. Those ranges ended at different moments, and took writes before `recover` had run. A home then moved an item from where it thought the item was,
and the ground kept another copy. We had assumed that a restore always costs every range its majority.

| Option | |
|---|---|
| An old copy's word counts for nothing | One old disk after a loss of power would need an operator, and three servers heal from that today. |
| Compare homes and ground at every cold start | Exact, but adds 5 to 11 s for each million items to every loss of power. |
| Vector clocks on every message | Exact, and grows with the cluster. |
| Two old copies among the peers, and no witness at first hand: wait for `recover` | Chosen. One old disk is a fault; two at a cold start are a restore. |
| Sightings in every batch of the log | Chosen too: the proof is then as new as the disk. About 30 bytes for each peer heard since the last batch. |

| Runs with a wrong answer | Before | After |
|---|---|---|
| Simulator, copies 100 to 250 ms apart | 5 of 48 | 0 of 48 |
| The same, 10 to 60 ms | not run | 0 of 48 |
| The same, 1 to 10 ms | not run | 2 of 48 |
| `check --faults snapshots`, with its pauses between copies cut to 1 to 60 ms; five restores a run | 2 of 2 | 0 of 2 |

That left a dependency that passes through a server's memory, or in a step, which [now carries counts of syncs](bugs/close-copies-pass-as-healthy.md). With the check's
usual pauses, 18 restores on the old code showed nothing, and neither did the first 60 simulated ones, at 100 to 400 ms: the gaps had to be shorter than a checkpoint.

## When a disk is given up

| Place | Before | Now |
|---|---|---|
| A new disk takes a name | `GONE` after 1.5 to 6 s | `REPLACED`, which may come back and take its name again. `GONE` once no range names it. |
| Drained and switched off | `GONE` if the leader's map did not name it | The same test as above, which also wants a recent report from every range's leader |
| Proved outdated | Set aside at once | Waits, serving nothing, until each of its ranges has a leader and a majority without it |
| A replica that the map shows as removed | Deleted, also on an unconfirmed disk | Deleted only on a confirmed one, and only while most of the servers that now hold its keys answer. We first thought the committed removal proof enough, but a server that returns late may hold the last copy. |
| A snapshot of a range that has split | Deleted the rows of the parts split off | A replica that has the split in its log applies it first (below) |
| Repair | | Unchanged: it is a move, which needs the range's majority and removes the old replica last |

A returning disk was at first written off within two seconds, before it had its name back: once the majority was there again, repair moved its small ranges away. That
lost nothing, but it is not what an operator expects of mounting a volume, so a disk that runs while its successor is silent is left alone.

An outdated disk cannot wait for three sound copies: on three servers the third copy can only be made where it stands.

Mounting the volume hides the folder that stood in for it, which is itself a lost disk. If two stand-ins had been given replicas of one range, the remedy that
`status` advises would cost that range its majority. So a stand-in gets no replicas while a range waits for its predecessor.

## In the seeds

An oracle for "every write that is on some disk" through a loss would have to decode logs and weaken every check. Two simpler ones cover it:

- During a run, `DiskLosses` looks into all disks and spares the last copy of any log entry. Majorities are lost, but no write, so the whole history must keep the
  promises, through `recover`. That is called only where disks are really lost, or it would hide a cluster that fails to heal.
- After a run, `Disaster` spoils any disks. The cluster is at rest, so an item's last write is a row, and it is owed if any disk still has that row.

They found:

- A recovery that fenced the empty successor of an outdated server without listing it (3 of 600 seeds), and one that could not find a leader which had joined since its census (1 of 7,000).
- A copy from before a server had joined. It kept its id and counted as a new disk, until its old peers exposed it in the middle of a recovery (3 of 7,000). A disk that is in no cluster now gets a new id at each start.
- **A new range with one copy.** Both followers of a range that had split took snapshots of what was left of it, which delete the rows of the other parts, and then the leader's disk
  was lost before it had sent those. The seed needed a bad block too, but `PendingSplitScenarioTest` does it with one lost disk. The follower that made the split's majority has the entry and lacks only
  the news that it is committed. The map has that news, since the parts' ids are random, so it now applies the split first. A damaged follower cannot do that, nor can a stale one; for those, see
  [remnants](damage.md#remnants).
