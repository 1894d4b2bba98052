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

## It was not all mended

Two tests of that class failed once a server drew one random number fewer. Run with ten seeds, the test of the short timeout failed in eight, and that of many gets in six, both before and after the read path and the blocks were rebuilt. So both had passed by their seed.

- **The gets' refusals were hedges.** A fetch that waited for two reads from the disk was hedged to the other replicas, though the map said that they were no readers. A hedge now needs a reader, and all ten seeds pass.
- **The short timeout is still open,** in nine seeds of ten. Reads without room are 23 ms apart, so a request that is behind nine others waits for over 200 ms. Starting the next read half a millisecond later, in case it evicted what had just come, changed nothing.
  The pause could end as soon as whoever waited has used the page. That was not tried.
