# An export published another export's unfinished file

## Found by

A model testing the clients.

## How it showed

Two exports to one file overlapped, each as process 1 of its own namespace, as in containers that share a volume. The first reported 100,000 items and exited 0. The file had under 50 rows, and the previous export was gone.

## Cause

`WholeFile` named its temporary file by the pid, and first deleted any file of that name. The second export so replaced the first's, and the first renamed by name.

## Fix

The name has a random number, and nothing is deleted beforehand. It is still all digits, so 0.3.0 knows it among a backup's files.
Two twins were found by reading. The launcher named its unfinished class archive by the pid, and now adds a random number. Runs of `recover` shared one temporary name for what they had shown, and now use `WholeFile`.
The other fixed temporary names are used only under a folder's lock.

## Cost

An export that is killed with SIGKILL leaves its `.partial` file, also in a container, where the next one used to replace it.

## Test

`WholeFileTest`. `LauncherCacheTest` has the launcher's twin. That of `recover` has no test of its own.
