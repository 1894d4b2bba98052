# Taking `server/range` apart

## The problem

Of the package's 37 classes, 24 formed one dependency cycle. Each took the whole `Replicas`, or a `Replica` that handed it out, so none
could be built without a server, and the lease and the merge had no unit test. The test against cycles looked only at packages. The
lease's proof was only in this journal.

## Options

| Option | |
|---|---|
| Packages alone: move the files, keep the references | Turns a class cycle into a package cycle. |
| The lease behind an interface that mirrors Raft | Twenty methods, and tests would script a fake Raft whose mistakes they share. Raft does no I/O, so the lease takes the real one, and its tests run three of them. |
| The lease as a pure function of state and event | It acts at six points of a replica's turn, and would allocate an output at each. It calls two small ports instead, and is handed a clock. |
| Moves and merges as `next(descriptor, facts)` | Chosen. Their state was already the descriptor; it only lacked names. What is left over, such as how long a learner has been silent, is in `Reconfigurer`. |
| No cycle at all: `Applier`, `Outlet`, `Role` and `Leadership` each behind an interface of the replica | Four interfaces with one implementation, for parts that are one object. Not done. They, `Replica` and `ReplicaHost` are the cycle of six that remains. |

## What it gave, and cost

| | Before | After |
|---|---|---|
| Largest cycle in `range` | 24 | 6 |
| Largest in `cluster` | 11, through two static helpers | none |
| Unit tests of the lease, moves, merges and splits | none | `LeaseTest`, `ReconfigurationTest` |

It was meant to add no lines, and added about 1,060: 475 of code, mostly constructors and the adapters for the new interfaces, and the
rest comments, imports and blank lines. A service locator is short.

Two things changed besides the shape. The epochs are checked before every message that is stamped, so the lease no longer rests on the
order of two calls in `Replica`. And a merge is proposed in the leader's next review rather than inside the last report, so there is one
place where steps are taken, which asserts that no other change is under way.

The replica layer still branches on `RangeKind`, and `RangeState.apply` still returns `Object`.
