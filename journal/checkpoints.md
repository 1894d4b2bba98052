# One cut through the whole server

## The problem

Hundreds of Raft groups share one log. The usual way to truncate it is to track, per group, which segments it still
needs, and to rewrite the stragglers. Splits, merges and snapshots each need their own atomic write as well, and each has
lost data elsewhere (cockroach#20939, the etcd 3.5 inconsistency).

## The choice

A checkpoint is a cut between two tasks of the server's one thread: all changed rows, and every changed replica with its
term, vote and *unapplied log*, in one atomic batch. It retires the whole log before it. There is no per-group accounting,
the log is read only at start, and any structural change is atomic for free. What follows from that:

- A replica made by a split or a snapshot stays out of Raft until a checkpoint holds it. So there are no "uninitialised"
  replicas, whose votes a later split overwrote in cockroach#7600 and again in #16749. The price: writes to the new part
  of a split wait for one checkpoint. Its queries do not.
- Without uninitialised replicas, an absent voter cannot vote. If the parent's snapshot made one server skip a split and
  another server then dies, the new range has no leader to send a snapshot. So any replica of a leaderless range sends its
  applied state to an absent member, which is safe because that member has never acknowledged anything.
- A snapshot is gathered in memory and installed in one checkpoint. Writing it in place would leave a voter that crashed
  half way with less than it had acknowledged. So ranges also split by bytes.
- Entries for lagging followers are kept in memory only. After a restart, a follower that is behind gets a snapshot.

Rejected on paper: per-range images plus delta blobs (cheapest per write, but a split must rewrite both halves) and
writing whole scan blocks (at 600 random writes a second per server, 12 KB each instead of 200 bytes). The measured
comparison is in [storage.md](storage.md).

## Merges

The first plan let the right range thaw itself when it saw that its left neighbour had moved on. That cannot tell "the
merge was abandoned" from "it merged and split again at the same key". So the left range logs an intent first, which pins
both ranges' members, and only it decides. Every server must have the freeze *on disk*, not merely applied: otherwise one
that restarts could replay the merge with a right half that is short of entries and has no peers left to ask. One dead
server therefore blocks a merge, which is fine, since merges are never urgent. After a merge the rows are read again from
the store, which costs a cold range some tens of milliseconds and saves all code for joining indexes.
