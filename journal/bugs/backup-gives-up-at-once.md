# A backup did not wait out an outage that was under way when it started

## Found by

A model testing backups.

## How it showed

With two of three servers paused for 25 s, `backup` exits 5 after 8 s. It promises to retry for 66 s.

## Cause

It asked for the layers and the status before it had made its `Retry`.

## Fix

Both calls are retried.

## Cost

None.

## Test

`BackupCommandsTest.aBackupWaitsOutAnOutageThatIsUnderWayWhenItStarts`.
