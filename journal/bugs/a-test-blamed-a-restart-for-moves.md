# A test blamed a restart for what moves had done

**Found by** CI, after a change to the write path that has nothing to do with restarts.

**How it showed.** `ScaleTest` said that a restart disturbs 21% more servers among 400 than among 24, where 20% is allowed. Four earlier commits gave 13%.

**A wrong guess.** We expected the known thin margin, and the draw of the two servers. But the mean server had fewer peers than before: 7.94 against 8.08.

**Cause.** The test counted every server that changed its witness token while one restarted. A trace showed the nine peers and the server itself, and two strangers. One of those changed its token before the server had started again, and neither was greeted.
A server also changes its token when it first meets one with which it shares a range (`Peers`), as after a move. The more servers, the likelier one is in those seconds. We did not trace those two moves themselves.

**An attempt that was taken back.** We counted only the servers that the restarted one had reached, and allowed one in a hundred others. Another model read that, and found it looser: four strangers beside nine peers could pass unseen.
It proposed to let the moves end first.

**Fix.** The restarts wait until no token has changed for three seconds. The seed, the workload, the count and the 20% are as they were. The same two servers, with the same peers, then disturbed no stranger.

**Cost.** A few more simulated seconds.

**Test.** `ScaleTest.nothingCostsAFifthMoreAmong400ServersThanAmong24`.
