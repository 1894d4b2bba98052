# One server with a slow network failed half of all searches

**Found by** a model testing the core, which delayed one server's packets by 0.7 s each way. 0.5.0 has it too.

**How it showed.** On three servers, 1,392 of 2,880 searches and 1,743 of 4,724 writes and gets failed, for as long as the delay lasted. Dropping all that server's packets failed none.

**Cause.** A server was judged by its silence alone, and late batches still come every 0.3 s. So it kept its leads. But a lease runs from the asking, and each of its grants was over when it came. Not even the two sound replicas could answer.

**Fix.** A server whose loop is on time, and whose round trips to all its peers keep taking over a beat, is a [straggler](../stragglers.md). It hands over its leads and gets no leases. The rules for stragglers already keep
all servers in place while all are slow, though a tester saw one step aside for 4 s as that began. A transfer of the lead takes a round trip and has one election's time, so where it runs out, such a server steps down and the others elect.

**Wrong turns.** We first took `SimNetwork.lag` to set a delay, where it adds one. Our ramp to 0.7 s was one to 7 s. That is how we saw that transfers alone are not enough: one home stayed on the late server for 14 s.

**Cost.** A server that is over 0.3 s from all others leads nothing, and answers no search.

**What is left.**
- A delay that rises to seconds at once can refuse a few writes with "no majority" in its first seconds: 3 of 120 in the simulator. See below.
- Only one server of a range steps aside, and none while a quarter of its peers are unfit. We took that to leave out a slow network for a whole zone. But in the simulator, with six or nine servers, a delay of 0.3 or 0.7 s failed no call, and one of 1.5 s failed up to two, in its first seconds.

**Three tries at the first of these.** The delay rose over 4 s to between 3 and 7 s, on three and six servers. Nearly every run failed calls, up to 79 of them; a rise to 1.5 s, or a step to 7 s, failed none. We had blamed the late server's own homes. But sound homes refuse too: the late leader's batches keep coming, so its followers stay with it for longer than the 3 s that a write waits for an election.

| Tried | Runs that still failed calls |
|---|---|
| A home with no prompt peer does not take a wait for a lost majority | 11 of 12, as before |
| No home does while the link to the range's leader is slow | 16 of 18, and some now as "unavailable" in the client |
| A straggler's batches are dropped once their round trip is over 1 s | 17 of 18, with up to 118 calls: the news that it straggles is late too |
| Any server's are | 8 of 12, with up to 9 calls. It would also cut all links of an overloaded cluster. |

None was kept. Left to try: a follower leaves a slow leader if the other follower is prompt and finds it slow too. That changes elections, on which leases rest.

**Test.** `SlowNetworkScenarioTest`. Without the fix, six servers failed 864 calls in 44 s. `noCallFailsAsItsPacketsBeginToComeSecondsLate` passes since clients [outwait such refusals](../short-handed-ranges.md). The delays that rise over 4 s were not run again.
