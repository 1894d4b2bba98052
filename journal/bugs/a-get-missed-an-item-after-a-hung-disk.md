# A get missed a saved item after a lone server's disk had hung

## Found by

`ServerCommandTest.aServerWhoseDiskHangsExitsWithZeroAfterSigterm`, in a run of all tests at 323a9e90. It is open.

## How it showed

One server, with `replicas.min=1`. Named pipes in place of its next runs make its checkpoints hang. A put is saved, and the server is stopped with SIGTERM and started again.
`status --wait` passed, and `get` then said that there was no such item. The test kept no log, so it is not known whether the item was lost or only that answer was wrong, nor whether 0.4.0 does the same.

## Attempts to repeat it

| Attempt | Result |
|---|---|
| The same test, 5 to 26 at a time, on the same build | 291 runs, none failed |
| The simulator: one server, checkpoints that hang at a random moment, a kill, slow reads, and gets from a random moment of the start | 1,500 seeds, none failed |

## Leads, from reading

A get answers "none" in two ways. Either the home has no row, or the home still has the change as pending and believes that the ground refuses it (`LocateService.addFormer`), and the ground twice lacks it.
After a restart the change is pending again, and its first repeat can be refused. So a ground replica that answers before it shows a replayed row would be hidden by the client's retries in every case but this one.
The simulator has no real `FileDisk`, so a fault in replaying the log beside a hung checkpoint is the other lead.

The test now gets twice, and prints the server's log if it fails.
