# The restart of a zone failed the searches that were running

**Found by** the list of known issues, which had no test for it.

**How it showed.** A search of several replies failed, as having run for longer than a range keeps its notes.

**Cause.** The causal clock [leaps by a day](restarted-witnesses-back-a-dead-lease.md) if a majority of some range may have lost it. A server judged that by whether any peer that it waited for was starting too.
But it also waits for peers with which it is no majority.

Plain restarts of zones of 2 to 8 servers did not show it, since those share no range. Two cases did, in every seed:

- The servers have no replicas yet, and wait for each other as watchers.
- They stopped amid a move from one to the other, so that each is a voter in one half of the joint configuration.

**Fix.** The rule now asks what it means: whether the server is a configuration's only voter, or shares one with a server that is starting (`DiskPeers.mayHaveBeenMajority`).

**Cost.** None. The clock still leaps when two voters of one range start together. That range was down then, and nothing else can tell a paused client for how long.

**Test.** `ZoneRestartScenarioTest`.
