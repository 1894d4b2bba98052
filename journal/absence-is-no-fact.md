# A copy takes no absence for a fact

## The problem

Testers of 0.7.0 found that the archive and the mirror destroyed their own data in just the disasters that they are kept for. A failed `stat`, a missing folder or a wrong clock deleted bases. A recovery of the source emptied the grants of both, and would have deleted the standby's only copy of the lost items.

All had one cause. A copy makes itself equal to what it sees, and it could not tell "deleted" from "lost" or from "cannot be read".

## The rule

A copy deletes only on proof: a record of the deletion, a table that has come from its own by changes alone, or age. Whatever it reads comes with an epoch, in the same reply, so that no recovery fits between the test and the data.

## A recovered source

| Option | Why not |
|---|---|
| Tell operators to stop the mirror, as 0.7.0 did | A service manager starts it again, and its next start deleted the same. |
| Go on, and delete nothing | An item that went back would still be overwritten. And items that were really deleted in the gap would stay, in a standby that says that it is complete. |
| Stop only if the recovery has lost something | The recovery cannot name a write of which no disk has a trace. |
| Stop, until `--accept-loss` | The option would stay in the service's command, and accept the next recovery unseen. |
| **Stop, until `--accept-recovery N`** | Chosen. A recovery has an operator anyway, and the lag's alert calls one. |

An archive need not stop, since it keeps the old times beside the new. Only its definitions had no past, so it keeps the lost ones apart.

## An archive that gives up times

| Option | Why not |
|---|---|
| Refuse to start | No change is saved until somebody comes. |
| Keep the times, and let the restore fail | `--show` would list times that are not there. For a wrong clock, two bases would claim one time. |
| Hard links in a set-aside folder | Not every mount has them, and nothing would ever free the room. |
| **Keep the bases without times, and the old catalog beside them** | Chosen. They age as all bases do, and 0.7.0 can still read the folder. |

## What is left

Disks that are put back without `recover` change no epoch, so there [the cursor is the witness](bugs/disks-that-were-put-back-emptied-a-standby.md). It knows only of items: if none has changed since the copies, later grants and policies go from the standby too.
