# A cursor that sleeps through 512 barriers expires

Open.

## Found by

The model that added [timelines](a-feed-goes-on-past-restored-disks.md), by reading.

## How it shows

A consumer makes no call while others read through 512 barriers. Its cursor then fails as `cursor_expired`, though nothing was restored. That matters only if its history is still kept, or its ground has had no change.

## Cause

The control range keeps the last 1,024 timelines, and takes an id that it does not have for an undone one.

## What was tried

Only on paper. Accepting ids below the oldest would let an undone cursor go on silently, which is worse. Keeping all makes the control range's meta grow without end.

## Test

`LineageTest.aCursorOutlastsAnyNumberOfBarriers`, which is expected to fail.
