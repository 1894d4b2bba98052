# Commands for a copy of a local cluster's folder acted on the original

## Found by

A model testing the clients.

## How it showed

After `cp -r city scratch`, with `city` running, `drop bikes --cluster scratch` deleted the layer of `city` and exited 0. If the copy was made while `city` ran,
`cluster start --dir scratch` started nothing and said that it served, and `cluster stop --dir scratch` stopped `city`.

## Cause

A cluster was known by its id, and a process by its pid and mark. A copy has all of these too. [The fix for two clusters with the same ports](command-runs-on-other-local-cluster.md) had left that open.

## Fix

A process's command line names its log, as it did in 0.3.0, and so its folder. The process is not this folder's if that is another one, by device and inode, which still holds the same cluster.
A folder that was moved, or is reached through a link, therefore keeps its processes. While another copy runs at the same addresses nothing is started, since a new server would join that copy,
and no client is made unless a server of this folder runs.

A model that tried to break this moved a running cluster aside and an earlier copy into its place. Neither folder then owned the processes, and `cluster stop` left them running. The other folder must now list the process too.

Two other ways were rejected without a trial. A new mark with the folder in it would not find the processes of 0.3.0. Requiring a running server for every client would end the wait of `status --wait` for a cluster that is about to start.

## Cost

A start, and a command for a cluster of which no server runs, read the command lines of the machine's processes. The check is made once, so a command that is already waiting or running when the other copy is started can still reach that.

## Test

`CopiedClusterTest`. On real processes also with a cluster that 0.3.0 had started.
