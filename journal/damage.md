# Damage: lose a block, not a disk

## The problem

A server gave up its whole disk for one bad block, and also for much that was no damage at all: a folder that it could not read, any failed read or
sync, any RocksDB error whose text was not English. Such causes are shared, so one wrong `chown` emptied every server. And since a range in memory never
reads its runs, a bad block was found by the snapshot that was to repair another failure. Every range that the two servers shared then lost its majority.

## What a damaged replica may do

| Option | Why not |
|---|---|
| Drop the replica, and let repair add a new one | With another server dead the range has no majority to add it, and the rest of its rows are gone |
| Keep it, but stop it voting | The same loss of the majority, for nothing: the bad block holds no promise |
| Write its rows again from memory | Needs no peer, but works only while the range is in memory, and needs a second way to write every kind of state |
| **Keep it voting, stop it applying, and replace its rows by a snapshot** | |

Raft's safety rests on the log, term and vote, and those are elsewhere. To Raft the replica is a follower that is slow to apply, a case that leases
handle already. It may win an election, and must: its log may be the only complete one. It then feeds another voter and hands over. The quarantine is not saved,
because every read checks the block again.

Two wrong guesses, both caught before they were released:

- A quarantined leader refused writes as `unavailable`. In the 100 ms before its handover that refused a write to a range with two sound copies
  (`DamageScenarioTest`, one seed of eight). It now answers as one that does not lead.
- The cursor read one block past the end of a span, to find that end. A bad block would thus have failed its neighbour range too, and would have gone on failing reads after
  its own keys were erased. It now decides by the index.

Not done: cutting blocks at the borders of ranges. A block of a small run can span all of a server's ranges, and then all are copied again. They keep their
majorities meanwhile, so this costs only time.

## The end of the log

A last group that fails its checksum is a torn write or a decayed one. Calling it damage lets one power cut condemn several disks. Cutting it silently can lose a
committed entry: leader and follower hold it, all lose power, the follower's copy decays, and it votes for the third, which never had it. The peers' counts of syncs do not
close that, since a restarted peer has forgotten the last ones.

So a replica on such a disk is in doubt, and its vote counts only in a unanimous election. Some other voter holds whatever it helped to commit, so a log that all accept is
complete. Forbidding it to vote would be simpler, but a power cut that tears two logs of three would then stop the range for good.

The doubt also ends when another voter that ran throughout has vouched for the disk, or two of three could not go on after one torn write. That leaves one case, of three faults:
the leader and a follower lose power, the follower's last synced write decays, and the third had not received it.

**Why a doubt beside a dead server needs an operator** (`TornLogScenarioTest`, and one case of `DisplacementScenarioTest`). Take two runs in which all lose power and the leader stays dead. In one, a follower's last group is torn, and its write was never acknowledged.
In the other it was synced, the write was acknowledged, and the group then decayed to the same bytes. The third server has not received it in either. The two survivors hold the same disks in both runs, so if they serve in the first, they lose a saved write
in the second. No rule over these disks can tell. A second synced record behind each group could, at two syncs for every write. That was not built.

A hole before the last group is certain loss. At first the disk was set aside at once, which kept its rows, but its server could then no longer vouch for
its peers: three servers that lost power, one of them with a hole, needed an operator. It now opens read-only and calls itself an old copy, so it takes the path that
those already have. Cutting the log at the hole, as at a doubtful end, would have erased what lies beyond it.

Groups are now padded to 4 KiB. The kernel wrote the whole page anyway, so the device sees no more bytes.

## Remnants

A quarantined follower cannot apply a split. The snapshot of what is left of its range erased the new ranges' rows, and their own snapshots are refused until then,
since replicas never overlap. With the other follower damaged, stale or dead, the leader had the only copy for that moment.

| Option | |
|---|---|
| Wait until the new ranges have a majority | They cannot get one while both followers wait. |
| Take the new ranges first, and trim the old replica | Its log would no longer fit its span, and a restart may find it undamaged. |
| Take all the snapshots in one checkpoint | Up to 65 transfers, from several leaders. |
| **Leave the rows, with the old record** | One more record on the disk. To `recover` it is a folder whose other keys are damaged, so the plan needed no change. |

Homes leave none: a home with missing rows is never used, and the ground rebuilds it.

## RocksDB goes

It held a small catalog, at the price of a native library, a parser of its log and the matching of error texts, and its files could not be put under a test's file system. The
manifest is one class of under 200 lines. It is kept twice, since it is the one file that all ranges need; that costs a second sync for each checkpoint, off the path of any write.
It appends changed records rather than writing all, since they hold unapplied entries and pending values. RocksDB stays in the build to read format 1: a reader of our own for its
tables would be longer than the rest of this change.

## Is every sync needed?

`PowerLossTest` gives the real code paths of a file system of its own, so the code has no seam for it. `storage/mutate-syncs` removes each of the 16 syncs in turn.

The first run missed two, both in recovery, which must sync what a killed process left in the page cache. A test that stops at each of the first 60 steps caught only one more. The
ballast was the reason: it is written 8 KiB at a time, and its 128 writes used up the steps of nearly every short life. Without the removal of syncs, that weakness of the test
would not have shown.
