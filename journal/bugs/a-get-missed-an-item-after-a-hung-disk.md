# A get missed a saved item after a lone server's disk had hung

## Found by

`ServerCommandTest.aServerWhoseDiskHangsExitsWithZeroAfterSigterm`, in a run of all tests at 323a9e90.

## How it showed

One server, with `replicas.min=1`. Named pipes in place of its next runs make its checkpoints hang. A put is saved, and the server is stopped with SIGTERM and started again.
`status --wait` passed, and `get` then said that there was no such item. The test kept no log, so it is not known whether the item was lost or only that answer was wrong, nor whether 0.4.0 does the same.

## Attempts to repeat it

| Attempt | Result |
|---|---|
| The same test, 5 to 26 at a time, on the same build | 291 runs, none failed |
| The simulator: one server, checkpoints that hang at a random moment, a kill, slow reads, and gets from a random moment of the start | 1,500 seeds, none failed |
| Real sockets and a real `FileDisk`, in one JVM. 473 folders left by a hung checkpoint and a stop 0 to 25 s after the put, each started up to 15 times. Gets, and for four fifths also searches, from the first moment. The loop is stalled at random, for up to 1.5 s. | 6,529 starts and 1.2 million reads, none missed |
| The same, with the put within 1.5 s of the cluster's founding | 681 folders, none missed |

## What reading ruled out

A get answers "none" in two ways. Either the home has no row, or the home still has the change as pending and believes that the ground refuses it (`LocateService.addFormer`), and a leased replica of the ground lacks it.
The second would have shown in the searches above. These guesses were wrong too:

- **The log of a range with no checkpointed record is dropped at a start.** It is, but such a replica is `UNSAVED`, and logs nothing.
- **The restart founded a new cluster.** `--init` founds none once the file `joined` exists.
- **A load replaced rows that had been applied meanwhile.** Nothing is applied during a load, which begins behind a checkpoint.
- **The home answered before it had replayed its log.** It has no `Leadership` until it has applied the first entry of its new term.
- **The hung checkpoint retired the log.** The manifest names the new log position only after the run is written, and segments are recycled only after that.
- **A slow lookup's "absent" replaced a replayed row.** `HomeRows.offer` takes nothing for a name that memory knows, and no row leaves memory that was changed since the lookup began.

## The best explanation, which is not proven

The test asked the system for a free port, and left it unheld while the server restarted. In a run of all tests, and in none of the repeats, the tests of `check` run beside it. They open proxies to servers of their own
on ports from the same pool. If one took this port, the restarted server failed to listen, which the test did not look at. `status --wait` would then pass and `get` find nothing, both rightly, in another cluster.
That fits all that was seen, but needs a chance of well under one in a hundred for each run.

The test now takes a port outside that pool and holds a claim on it. It checks that the restarted server lives, gets twice, and prints the server's log if it fails. If it fails again, the fault is the server's.

## How it was closed

No design ends an unknown cause, so the suspected one was made impossible instead. A client already kept to the first cluster that it met, and `--cluster DIR` to the folder's. But each command with `--join` is
a new client, and neither it nor a gateway could be told which cluster was meant. Now `status` shows the id, and `--cluster-id` takes it. The test gives it to both gets, so another cluster can no longer answer them.
A second test puts another cluster at the address on purpose: with the id, the `get` fails and names the cause.

Looking for that found two more gaps. A local cluster's gateway, and the wait for a local cluster to serve, took whichever cluster had the ports. And a client that had a map called the servers of another cluster "not answering".

The row has left the known issues, since there is no trigger to give and no test that fails. The cause is still not proven. If this test fails again, it has shown a fault of the server.
