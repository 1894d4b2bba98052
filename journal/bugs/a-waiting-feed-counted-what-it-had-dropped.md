# A waiting feed counted the records that it had dropped

## Found by

A model reviewing the change feed.

## How it showed

A call waits for changes in a circle, while items are written just outside it. It fails as `too_large`, though it has no change to give. With `maxAnswerBytes` of 1 MiB, 30 puts of 60 KB were enough.

## Cause

Servers send the records of the area's covering, and the client drops those outside the area. Each round added its bytes to what the call holds, and only a round that went straight on took them off again. One that ended in a wait did not.

## Fix

A call that begins to wait counts only its page, which is empty.

## Test

`FeedScenarioTest.aWaitingCallHoldsNothingOfTheChangesJustOutsideItsArea`.
