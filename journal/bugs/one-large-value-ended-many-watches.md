# One large value ended many watches

**Found by** a model testing watches. A put of 1 MB under 300 watches of its place ended 142 as `overloaded`, though all were being read.

**Cause.** Each watch encoded its own copy at once, and ended if the gateway had no room for it.

**Fix.** A page waits for room, unencoded, for up to 30 s. The pages that wait have a limit of their own, in which a shared value counts once (`WaitingPages`).

**Cost.** They may take a quarter as much memory as requests and answers do. A page that has waited is encoded twice.

**Test.** `CrowdedWatchesTest`.
