# `expire` skips a second outage

**Open.** Items are late, and never early.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** All machines were off twice. `meander expire --apply` was run for each outage, and the second run changed nothing.

**Cause.** The command tells an item's age by its version, and the first run's patches give every item a new one. That is also what makes a repeat harmless.

**No fix was tried.** Nothing in an item tells those patches from a client's write, which must be left alone. One run would have to take all outages.

**Test.** The end of `ExpireCommandTest`, as a known issue.
