# A nearest search of 10 MB was refused as too large, if its items lay in a pile

**Found by** two models, one testing searches and one the clients.

**How it showed.** 1,500 items of 100 KB shared a position. The nearest 100 from beside them failed as "over the limit of 134217728 bytes".

**Cause.** Past 8 MiB a nearest search pages through all that is as near as its last item, which is the whole pile. Every reply was counted against `maxAnswerBytes`, and nothing was given back
for the rows that were cut, nor between rounds. Giving it back alone would have been false: one kept row holds all of its reply in memory.

**Fix.** `NearestRows` counts its own memory. When that saves any, it copies the rows that it keeps out of their replies. Paging with the servers' cursor would read less, but each such page is a query of its own, between which a moving item can be missed.

**Cost.** The whole pile is still read: 0.6 s for those 150 MB.

**Test.** `NearestPileTest`.
