# A status timed out now and then while two of three servers were silent

**Found by** a model testing access control and signals.

**How it showed.** With two of three servers paused, 1 of 9 calls of `/v1/status` failed, though the third server would have answered from its map.

**Cause.** A call waited 4 s for each silent server. It then asked the map's current source, which other calls' answers had moved on, sometimes back to a silent one. Calls one after another never showed it; they must overlap.

**Fix.** A call that has waited 0.2 s pings its server, and moves on if that gets no answer in a second. A late answer is still taken. It passes over the servers that have failed it, whatever other calls do.

On real processes 40 overlapping calls all succeeded both before and after. The slowest took 6.1 s before and 4.8 s after.

**Cost.** One ping for a slow call to the control range. A server that stalls for over a second may have the request repeated at another.

**Test.** `OutOfReachScenarioTest.everyStatusComesThoughTwoOfThreeServersAreSilent`.
