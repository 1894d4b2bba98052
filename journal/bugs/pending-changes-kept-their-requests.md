# A pending change kept its whole request in memory

**Found by** a model reading the design. It was not shown on real processes.

**How it would show.** A ground range loses its majority. Each small write that is stuck on its way there counts as 300 bytes, and keeps up to megabytes on its home's three servers.

**Cause.** Messages are parsed without copying, so the change's name, value and fields were slices of its request or log entry.

**Fix.** The change has copies of them.

**Cost.** One more copy of each write on each replica of its home. It was not measured.

**Test.** `HomeStateTest.aPendingChangeSharesNoMemoryWithItsRequest`.
