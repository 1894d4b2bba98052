# A full server that was restarted never thinned out its kept rows

## Found by

A model testing full disks.

## How it showed

One of three servers had 70 to 90 MiB of runs, nearly all kept rows, and 1.5 MiB free. It was killed and started before the rows had had
their retention. It stayed `full` and was never ready. Without the restart it had room after 20 s.

## Cause

`GivenUp.NONE` picked no row, but took its time when its class was loaded, which is after a start has opened the runs. So it counted as
reaching them all, and so did the first census. When the rows were really given up nothing seemed to have changed, and no census was due.

## Fix

`NONE` has no time, and reaches no run.

That is not enough for such a server. In five runs on real servers, on a busy machine and three with added logging, only one got back above its reserve, and it was
not healthy 40 s later. In the four whose runs were watched, they shrank from over 70 MiB to under 25 once the retention had passed. But in
three of those the server's other files then took most of that room, and a checkpoint waited for space for good.

That had [causes of its own](a-full-servers-log-takes-its-room.md).

## Cost

None.

## Test

`FullDiskTest.rowsThatAreGivenUpAfterARestartMakeRoom`, which restarts in a new JVM.
