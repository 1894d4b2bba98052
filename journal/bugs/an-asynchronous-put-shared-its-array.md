# An asynchronous put saved what its array held later

**Found by** a model testing the identity of items and clusters.

**How it showed.** 1,000 calls of `async().put` encoded their values into one array. All were reported saved, and 999 held a later item's value.

**Cause.** `AsyncClient.put` passed the array to `Write.put`, which keeps it. Only the Javadoc of `Write.put` said so, and this caller never sees a `Write`.

**Fix.** `AsyncClient.put` copies the value. `Write.put` stays the way to avoid the copy, and docs/client.md says so.

**Cost.** One copy of the value in that call.

**Test.** `WriteTest.aPutSavesWhatItsArrayHeldAtTheCall`.
