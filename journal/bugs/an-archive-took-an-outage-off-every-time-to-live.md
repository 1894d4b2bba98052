# After most machines had rebooted, a restore took the outage off every time to live

**Found by** a model testing the archive.

**How it showed.** Two of three machines were off for 45 s. Of 61 items that were written afterwards with 40 s to live, 58 were gone within 5 s of their restore.

**Cause.** The cluster time is a median, and went back once the two reported. Just before, the survivor had given the archive its own, later time. `Replay` kept the highest time of all frames. The mirror trusted the same single reading.

**Fix.** A stream takes its time from the homes, as an export does, and the earliest counts (`DeadlineClock`). `Replay` goes by the two frames around the time, which also mends archives of 0.7.0 but for that one frame.

A survey for each page would be exact, but takes seconds among thousands of homes, and a lost home would stop the archive. So the last answer runs on, and is renewed every 2 s. Time is lost only in an outage, which the stream sees as a pause. For 5 s after one, each page waits for one attempt at an answer.

**What is left.** Times may be [too long](an-outage-lengthens-restored-times-to-live.md). An outage of all machines while the archive was away is added to the times before it, since nothing says when it was. And a home that has lost time lengthens the times of all.

**Cost.** A question to each home every 2 s, from each share and each mirror.

**Test.** `ArchiveFilesTest.deadlinesCountFromAClusterTimeThatHasGoneBack` and `ArchiveScenarioTest.deadlinesCountFromTheHomesTimeThoughTheGroundTellsALaterOne`.
