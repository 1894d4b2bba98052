# Searches were refused in the seconds after a bulk import

**Found by** a model mending [the writes that were refused then](writes-refused-after-an-import.md).

**How it showed.** Three servers on four shared cores loaded 1.5 million items and got the peak mix at 600 a second straight afterwards. In one run of two, 48 calls failed, the first as a search that had "waited over 50 ms behind others".

**Cause.** Loading the ranges takes the processors, so reads fall behind. That was excused only for 3 s after a search had itself waited for a load, and writes and the background start most loads.

**Fix.** Reads are excused for as long as writes are: while the server loads what an import left, and just after. A read could then wait 3 s, a limit that [the second fix](#a-second-fix) took away.

**Still open.** The real runs are too few and too noisy to show the gain: with the fix, 11 calls failed in the warm-up of one run of two. With 2 million items and 1,500 a second, on a machine with a load of 80, 3,768 and 6,729 searches
of 11,705 failed before, and 6,076 and 6,658 after; 2, 58, 0 and 354 writes failed too. There whole servers fell silent, and no wait helps. Loading one range at a time had made that worse.

The test that is expected to fail shows servers that are truly full, and no rule of admission. Its 2 s of searches cost the range's three replicas 9, 35 and 48 s of processor time. They answer not even pings, and the
searches fail as `unavailable`. At three tenths of that price, where each has 2 to 3 s of work, all 4,000 are answered.

**Cost.** In the 11 s after those loads, a real overload of searches waits before it is refused.

**Test.** `ImportScenarioTest.searchesThatFallBehindWhileRangesAreLoadedAreAnswered`, where 499 of 4,000 failed before. `searchesAreAnsweredThoughLoadingTakesNearlyAllOfTheProcessors` is expected to fail.

## Review

A reviewing model did not accept that the servers are simply full: the test prices the bytes of messages, not loading, and fails as `unavailable`. Giving pings and searches priority over loads is left to try.

## A second fix

A shift of the simulated runs made 90 of the first test's searches fail, and 8 of 12 seeds failed too. Two rules of `ReadQueue` still refused reads while the server was loading. A read was excused for only 3 s of its own wait, though
its client waits longer. And no large answer was begun while pages were behind.

Now neither holds until 3 s after the loading has been caught up with. The queue is still limited to 20,000 reads. Of 100 seeds, 4 still fail: their backlogs of about 5 s
outlast the excuse. The cost is that a real overload in that time waits until the queue is full or the time is over. The test is `ReadQueueTest.noReadIsRefusedForItsWaitForAsLongAsTheLoadingGoesOn`.

The expected failure now passes with its own seed, and with 6 of 12, so it tries all twelve.

Priority for searches over loads was not tried. The simulator does not price loading, so it could not show a gain. In the runs that we traced, the client's hedges and retries had tripled the requests.
