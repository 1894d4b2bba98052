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
a removed replica that has forgotten its votes. An exact order needs the generation in each removed replica's mark and in Raft's messages, which is a new cluster version.

Those marks are never dropped either. Each is a few dozen bytes for a range that has left the server, and is what keeps a late copy out.

## Test

`ReplicaIdTest`, which is expected to fail.
