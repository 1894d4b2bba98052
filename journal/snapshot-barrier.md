# A barrier for disk snapshots

## The problem

Snapshots of the disks are taken at different moments. An item moves from range A to range B. If B's disks were copied before the move and A's after it, no disk has the item.
[Kept rows](bugs/snapshots-lose-movers.md) covered 30 s of that, and each fix left another case: snapshots that span more (183 of 6,000 items lost on real servers), a move during a drop,
and writes between the restore and `recover`. No finite retention can end this. With writes stopped, a restore was exact.

So writes stop. What had to be designed is where that is recorded, how it ends when the operator's script dies, and how `recover` knows later that the disks fit.

## Where the barrier lives

Only the third was built. The first two were thought through and given up.

| Design | What it gains | Why not |
|---|---|---|
| **All logs stand still.** No entry, vote or beat is logged, and `end` checks each server's count of syncs. | A restore is a loss of power, and needs no `recover` and no marks. | Any election, or any change of a range's readers, breaks it. Freezing a file system or a process for a snapshot causes just those. At 37,000 ranges it would seldom hold. |
| **A mark on each disk,** with a timer on each server | 400 calls, and nothing in any log | A server that was down at `begin` can return, lead a home and take writes. A disk's mark says nothing of a replica that lags on it. And a restored disk that serves loses its mark to the first expiry. |
| **A mark in each range's descriptor** | Raft carries it through restarts, elections and absent servers. A copy's own log says whether it is the barrier's state. `recover` already had every copy's last descriptor. | Two entries in each ground range and three in each home, and every map changes. |

The first design stays attractive, since `recover` reads every row. It could be added to the third as a shortcut: log no beat while marked, and most restores would serve by themselves.

## The steps

- Ground is marked after all homes have finished their writes, and before any home is marked. So a home's mark shows that it was paused throughout.
- The ground refuses steps while it is marked, though paused homes send none. Otherwise a home that is released first could change ground that still has its mark, and a copy of that would pass.
  With this rule the release needs no order.
- `end` checks first and releases after. One step would do both, but its repeat after a lost reply could not tell its own work from a lapse.
- A descriptor keeps the id of its last barrier, so a request that comes late pauses nothing.
- Drops are waited for before writes are paused, since one may take minutes.
- Moves do not begin, since a range could go from disks that are yet to be copied to those that have been. One that is under way may finish: it replaces one voter of three.
- `recover` asks each range's leader in turn, eight at a time, and waits 50 ms for each entry. By estimate that is four minutes for 37,000 ranges, with writes paused. So the barrier calls each
  server once for all the ranges that it leads, and polls until their spans cover all keys.

## The lapse

The deadline is on the version clock, which all servers share and save. A leader's own timer would start again with each new leader. A clock that leaps only ends the barrier early, and `end` then fails.

After a restore the deadline is long past. Ranges whose disks happen to be confirmed would drop their marks and take writes, and `recover` would find a mix and refuse it.
A server cannot tell that start from a restart. So it lets no barrier lapse until it has seen the whole cluster serve, or has been told to begin one. The price is that a dead script, a restart and a lost majority
together keep some homes paused until the majority is back or `end` is run.

The other way was to let it lapse and remember "resumed from barrier B". A second restore of some disks from B, a week later, would then have passed as exact.

## Which recoveries are salvages

A range that only lost its majority must not need `--salvage`. The rule is about the copy that would be used: it is a salvage if some lost range rests on a restored disk, and the ranges do not all have one mark.

- Our first idea of "restored" was "proved old". With three servers the best copy is always on the last disk, which nobody can prove old. That disk counts too, if it waits among old ones.
- An idle range has equal logs on a survivor and on a restored disk, and the plan may pick either. So all copies with the best log must be restored.
- A hole in a log makes a disk outdated too. A real-process test with three cut logs was refused as a restore, until the survey said which of the two it is.

## What was not deleted

We expected the barrier to make most of the kept rows' machinery needless. It does not.

- Kept rows also serve an ordinary lost majority. Without them, a move that the survivor missed loses the whole item and not only that write.
- Keeping notes after a start (`Vigil`) serves a loss of power in which disks die. The barrier now uses it too.
- The ground that lingers after a replica's move is only for snapshots. Taking it out saved about 45 lines, and six tests then failed, two of them by losing a whole range.
  A cluster that has not run `meander upgrade` has no barrier, so it stays for this release.

## Measured

| Run | Result |
|---|---|
| `sim/simulate scale 400 15000 2`: 15,396 ranges, in simulated time with free processors | `begin` 0.2 s, `end` 0.1 s. In the 10 s after each, a server sent 53 and 52 messages a second, against 50 before. |
| Six real servers on three shared cores, 4,000 items moving. Three folders copied, one server killed and started, and three copied 65 s later. | `begin` returned 0.3 s after the first refused write. After the restore all 4,000 items had their places and versions. No write ended in doubt. |
| The same cluster, with copies from no barrier, and with half from the barrier | Both refused |
| 700 seeds | 48 restores, all exact. In 29 more, `begin` or `end` failed amid the faults, and in 7 the script died. |
| 400 seeds that all take snapshots, on a later commit | 195 restores, all exact |
