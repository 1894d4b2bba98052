# `status --wait` passed before a new disk had the history

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** Three disks were replaced in turn, each after "Healthy". A cursor from a minute before then expired.

**Cause.** Only drains read what servers report of their copying.

**Fix.** A server that has yet to copy from a running one counts as catching up, and has a notice.

**Cost.** `status --wait` takes as long as the copy, about three minutes for a GiB.

**Test.** `FeedScenarioTest.aNewDiskIsCatchingUpUntilItHasTheHistory`.
