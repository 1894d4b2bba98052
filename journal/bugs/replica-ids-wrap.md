# A replica's id wraps after 8 million changes of its range

This is open.

## Found by

A model reviewing the code.

## How it showed

Only in a unit test. By reading, a server that held the range before the wrap would refuse its copy afterwards, so that move would not end. A late message for the old id could also remove the new replica, which its leader then copies again.

## Cause

An id holds 23 bits of the generation, and `ReplicaTable.wasRemoved` and `Inbox` compare ids as numbers. Splits and merges pass the count on, so it takes three months at one change a second.

## Left to try

Nothing was built. Comparing within half the circle, as TCP does, would fail after 4 million changes instead, since a split passes on ids of any age. A narrow window would let a stale copy revive
a removed replica that has forgotten its votes. Refusing a move at the wrap would be worse than the bug: the range could never be repaired again, while now only servers that held it before turn it away.

An exact order needs the generation beside the id. A server holds one replica of a range at a time, so of two descriptors that list different replicas on it, the higher generation has the later one.
A removed replica's mark could carry that, since 0.3.0 reads only its first eight bytes, and copies and splits come with descriptors. Raft's messages do not, so `Inbox` would have to stop removing a replica
for a message to a higher id, and leave that to the copy. That changes every move back to a former holder.

Counting only the replicas that were added, and not every change, would only put the wrap off.

Those marks are never dropped either. Each is a few dozen bytes for a range that has left the server, and is what keeps a late copy out.

## Test

`ReplicaIdTest`, which is expected to fail.
