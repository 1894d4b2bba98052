# With no room for rows, one part of a cold answer outlasts a short timeout

## Found by

The simulator, with seed 9301770.

## How it showed

In a cluster at rest, a search failed as `unavailable`: "most of its replicas answer, but none has served this call". The client's timeout was 227 ms, and it [started anew with each part](a-cold-answer-timed-out-as-it-came.md). The search had three requests at one server. Two were answered after 248 and 289 ms, when the client had given them up, and the third not in time either.

## Cause

The disk's indexes took all of that server's `memory.mb`, which left rows their least share: 128 KiB. Most reads from the disk were of 80 to 170 KB. Reads without room go one at a time, 20 ms apart, so that whoever waited for one gets to use it. A request that has found no row takes four rounds of reads before it replies. Three requests of four rounds, at 24 ms a read, take 290 ms. The same blocks were read several times, since each read evicted the one before.

So the server bounds a part by its rounds and by 1 s, and does not know how long the client will wait.

## A wrong guess

The work on [late calls](../late-calls.md) was suspected, and the seed does pass without it. But the scenario below fails alike with and without. The pause and the four rounds are in 0.4.0 too.

| Searches of 12 that fail, with a timeout of | 200 ms | 400 ms | 700 ms |
|---|---|---|---|
| As it is | 12 | 10 | 0 |
| Without the work on late calls | 12 | 10 | 0 |
| Without the pause | 0 | 0 | 0 |

The seed also passes if the pause is taken out from the last searches on.

## Fix

A search now replies after one read if it has answered any ground, as for [a watch that never became ready](a-watch-never-became-ready.md). A nearest search takes up to four only in a request that names no ground, and only for its first 50 ms. Its later requests read a page's worth in one round. That costs a cold nearest search more round trips. Its test is `soItIsForNearestSearches`.

## Test

`NoRoomForRowsScenarioTest`. The same searches are served with the usual timeout, and with the short one if rows have the megabyte.
