# An outage of 12 s ended a browser's watch for good

**Found by** a model testing event streams.

**How it showed.** Chromium tried once to resume, got 503, and closed its `EventSource`.

**Cause.** A failure before the first event had its usual status. By the HTML standard, any status but 200 ends the source.

**Fix.** A call with `Last-Event-ID` gets `unavailable` and `overloaded` as an event. Errors that will not pass keep their status, so that the browser does stop. So does a first call, whose caller has nothing to resume.

**Cost.** None.

**Test.** `WatchesOverHttpTest.aBrowserThatResumesInAnOutageIsNotToldToGiveUp`.
