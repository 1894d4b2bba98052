# A server that restarted while most were out refused writes with a time to live

## Found by

A model testing the fixes of others.

## How it showed

A zone with three of five servers was out, and all ranges served. After one of the other two restarted, its homes refused writes with `ttl_s` until the zone returned.

## Cause

The time goes by most wall clocks, and those were silent. The servers that had run on still knew it, and nothing passed that on.

## Fix

While most servers are silent, the leader of the control range gives out bounds that take in what all the others have kept. A server takes them only if it has no usable time, and counts no
deadline from them while its own wall clock is ahead, since their machines may have been paused.

If all the remaining servers restart at once, only a minority of wall clocks is left. Going by those could expire items early, so such writes are still refused, as the manual says.

## Cost

Two fields in reports and their replies, which 0.3.0 ignores. Such items go late by up to a tenth of the outage, as they do on the servers that ran on.

## Test

`ZoneOutageScenarioTest`.
