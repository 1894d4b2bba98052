# Java's HTTP client lost a watch's `error` event

**Found by** CI, where `GrantsTest` failed now and then. A model testing grants traced it.

**How it showed.** In 6 of 40 tries the JDK's client threw `IOException: closed`, and never gave the event that said that the token was revoked. Plain sockets got all 40.

**Cause.** The gateway closed the connection without a last chunk, as it does for an answer that is not whole. That client then fails at once, and discards what its reader has yet to take.

**Fix.** A stream that ends with an `error` event has its last chunk. Reading from a socket in the test would have hidden what Java users meet.

**Cost.** `curl` exits with 0 after such an event.

**Test.** `GrantsTest.revokingReachesWhatIsOpenAndOutlastsARestart` now reads the stream to its end, so it does not depend on that race.
