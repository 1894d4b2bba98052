# A cursor that sleeps through 512 barriers expires

## Found by

The model that added [timelines](a-feed-goes-on-past-restored-disks.md), by reading.

## How it shows

A consumer makes no call while others read through 512 barriers. Its cursor then fails as `cursor_expired`, though nothing was restored. That matters only if its history is still kept, or its ground has had no change.

## Cause

The control range keeps the last 1,024 timelines, and takes an id that it does not have for an undone one.

## Fix

An id need be random only where a restore may lie before it, and a restore ends the control range's lead. So the timelines of one lead have consecutive ids, and share one entry. The limit is now 1,024 leads that each make a timeline.

Accepting ids below the oldest would let an undone cursor go on silently, which is worse. Keeping all makes the control range's meta grow without end.

## Test

`LineageTest.aCursorOutlastsAnyNumberOfBarriers`.
