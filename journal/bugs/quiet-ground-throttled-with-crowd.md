# A client throttled quiet ground along with a crowd

## Found by

A model mending `recover`. One more random draw at a server's start made `SlowServerScenarioTest` fail, and it then failed for most other seeds too.

## How it showed

For up to a second, searches of a quiet town failed with "the servers of range N keep refusing reads", while a crowd far away was being refused.

## Cause

The first guess was that the servers' queue refused the quiet range, as its sense of overload is shared by all lanes. A trace showed that no server
ever refused it. The client's map was from before a split. Servers answer whatever the map says, so nothing made it fetch a new one before its next
poll, and it charged the crowd's refusals to the old range, which covered both.

## Fix

The first refusal of a range has the map renewed. A range is throttled only after half a second of refusals.

## Cost

One request for the map when a range begins to refuse.

## Test

`OverloadTest.aRefusalRenewsTheMapBeforeTheRangeIsThrottled`, which fails without it. The scenario failed for 6 of 10 seeds before, and for none of 16
after.
