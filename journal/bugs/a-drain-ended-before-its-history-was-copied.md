# A drain ended before its history was copied

## Found by

A model testing the feed, on real processes.

## How it showed

Three servers are drained to three new ones. The link between old and new is down for 8 s, the drains exit 0, and the old servers are stopped. A cursor loses 31,676 of its 40,000 changes.

## Cause

Silence counted as "done", in four places. A new server stopped naming a source when a call to it failed, and when its own disk was low. The control range ignored a new server that was down, or that its new leader had not heard. And it wrote off a draining server that was out of touch for `repair.after-ms`, whatever it held.

## Fix

A server names a source until what that may have is in a checkpoint. A draining server with history is needed until every server with replicas has said otherwise, in a report from after the last move. It is not written off before that.

Waiting for every silent source would hold the drain of a dead server for hours, since it might always have a little more of the past than the others. So a miss now says up to when its server has deleted history, and nobody waits for times before that.

The first version forgot that word after each pass. A model testing the fix found that servers which had been drained and stopped then came back as `down`: only their successors answered, and those had deleted nothing. The coverage now keeps it, and misses pass it on.

## Cost

Where feeds are in use, a drain also waits for any server that is down, until that is back or repaired. The drain of a dead server that may have the only copy of some history waits for up to two `history.retention-ms`.

## Test

`FeedScenarioTest.aDrainWaitsForNewServersThatAre` and the two after it.
