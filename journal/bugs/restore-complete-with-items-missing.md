# A restore said "complete" without half of the items that never expire

## Found by

A model testing backups.

## How it showed

A backup has 1,000 lockers and 1,000 check-ins with a time to live. The restore stops half way, the lockers' layer is dropped, and the restore is run again. It exits 0 with 504 lockers.

## Cause

The last check compared all the cluster's items with the backup's lasting ones, so each live check-in covered for a lost locker.

## Fix

Homes already count their items with a deadline. They now report the others, and the check compares like with like. Counts by layer in the manifest
would not have helped a layer that has both kinds, nor a backup that exists already.

A share whose number was beyond the backup's parts had nothing to do, yet exited 4 once the others had completed the restore. It now returns at once.

## Cost

One field in a home's count, and `countLasting` in the client. A drop of items that all expire still goes unnoticed, as their number is not known.

## Test

`BackupCommandsTest.itemsThatExpireDoNotCoverForDeletedOnesThatNeverDo`.
