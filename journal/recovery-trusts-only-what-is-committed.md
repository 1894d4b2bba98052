# A recovery trusts only what a home has committed

## The problem

`recover` took a home's whole log, "as the next leader would have". But a next leader is elected by a majority, and so has missed nothing. A lone survivor may lag by any time, and its log may end in entries that a successor has replaced.
Four bugs followed, all silent: [a mark that denied saved items](bugs/recover-deletes-by-an-uncommitted-mark.md), [old writes over new](bugs/recover-repeats-old-writes.md), [puts that outlived their deletes](bugs/recover-repeats-a-put-after-its-delete.md)
and [a cut that never was](bugs/recover-applies-an-uncommitted-cut.md). The ground's log has no such problem, since each of its steps carries out what a home has committed.

## The rule

Only committed evidence deletes, replaces or revives a row. Four things prove a home's entry to be committed:

- the copy had applied it;
- a later entry logs it, or a later change, as done or forgotten;
- the ground has one of its steps;
- a majority of the voters' copies took it in its own term.

The revived home's mark is the last version so proven. That needs no new state: a pending change above the mark is in doubt, also for a run that follows an interrupted one. A committed change is carried out only if the
ground's floor is below it, for then a successor would have left a row or a note. Every other change is called off. If lost ground may have saved it, its item is listed, and a put goes to the file.

| Option | Why not |
|---|---|
| Leave the whole tail out | A restarted server's tail is all since its last checkpoint, and nearly all of that was acknowledged. |
| Only stop renumbering | A deposed leader's versions are above the floor. |
| Have a waking leader log nothing | A leader that is cut off, or paused with its clock, cannot know. |
| The first three proofs alone | Built first. `SnapshotMoversScenarioTest` then lost three saved writes that a majority of the home's copies had. The fourth needs cluster version 4. |

## Why no test saw it

- The simulator's recoveries amid load spare the last copy of every entry, so their best copy never lags.
- Its disaster strikes a cluster at rest, and asks only that stored items are served. It never asked whether deleted ones stay away.
- In `meander check`, the lagging survivor was always killed and never woken, and the recovery came within the retention time.
- Its judge excused any item that had been on lost ground at any moment of the risk, wherever its last write had left it.

Both now have a leader that wakes, and a survivor that lags by more than the retention. With the old recovery, 5 of the first 200 seeds fail, of 20 that end in this way (`LaggingSurvivor`).
With the committed mark and `LeftOutChange` taken out, one run of the check with three such faults found writes that applied twice, and missing items.
