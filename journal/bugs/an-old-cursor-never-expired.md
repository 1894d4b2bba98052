# An old cursor never expired

## Found by

The simulator, with seed 706.

## How it showed

A watch resumed from a cursor that was far past the retention. It got `unavailable` for a healthy range, in place of `cursor_expired`. So its caller would have tried again, and never started from a snapshot. Feeds did the same. No event was wrong.

## Cause

The range had stopped recording the layer. Its leader was to say so, but only once it had closed a time after the cursor, since a deposed leader may not know that the layer was started. Closing a time needs a saved clock ceiling on the leader and on a majority. A server saves one only while it records something.

So the word "nothing is recorded" depended on what only recording keeps up. It usually worked because of ceilings left over from the time of the cursor. In this run two servers had been given new disks after the recording had stopped. Their messages carried no ceiling, and the closed time stayed 0.

## Fix

Any request for a layer starts its recording, as a feed's first call did already. The servers then save ceilings, and the cursor meets the break, or finds that its history is gone. That was always the way if another feed had started the layer first. The reply's field `unrecorded` is deleted. An expired cursor now has its layers recorded for one or two retention times, as the snapshot that follows it would.

Two other ways were not built:

- Leave the ceilings out of that verdict. A paused leader could then end a good cursor, if a restart had taken its successor's clock back.
- Save ceilings always. Every server would write a checkpoint each second, in clusters without a feed too.

## Test

`FeedScenarioTest.suchACursorAlsoExpiresOnServersThatHaveNeverRecorded`.
