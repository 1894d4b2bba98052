# A put to sound ground is refused with a later put of its item

## Found by

A model testing the clients.

## How it showed

A ground range had no majority. Of three puts of one item in a batch, only the last went to that range. The second was refused as `unavailable` too. The refusal is true, and nothing saved is lost.

## Cause

`PendingWrite` folds queued puts into the last whatever their destinations, and gives that one's refusal to all.

## Fix

None, and none was tried. Two were considered. Sending the newest folded put with another destination after a refusal would slow the refusals of a moving item when its home is what is down, since a refusal's code
does not say which range is. Folding only within one ground range would change the batching of every client. Either needed more testing of the write path than there was time for.

## Cost

None.

## Test

`FoldedPutScenarioTest`, as a known issue.
