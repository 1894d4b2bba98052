# A restore that is killed in its last step exits 4 when it is run again

## Found by

A model testing the operator's tools, once in twelve restores under kills.

## How it showed

Run again, the command exited 4 and asked for an empty cluster, though every item was there and the cluster was open.

## Cause

The last step drops the restore's own layer, which is the only record of it. The servers finish that drop by themselves. So the restore was complete, and nothing was left to resume.

## Fix

The exit code stays, and the message now says that no restore is unfinished, and that one which was interrupted in its last step is complete.

Our first plan was a record of the last finished restore, in the control range, by which the second run would exit 0. That would be a worse bug. The cluster takes other writes from that last step on, and cannot know
whether the operator saw the first run end. One who restores Monday's backup again on Friday, to undo the week, would be told that it had worked. Only reading the whole cluster against the backup could say 0 truly, which is a new command.

## Cost

A script that repeats `restore` until it exits 0 must also stop at 4.

## Test

`BackupCommandsTest.aKilledRestoreResumesButNoOtherBackupMayJoinIt` ends by running a complete restore again.
