# A search was given the witnesses of another

**Found by** `ShortRunTest#helperThreadsAndLeadersThatSyncFirstMeetFaults`, which failed promise 5 in two full runs of four, at 58ee420b and f8140775. Each time one search of about 8,600 named a stranger. The answers were right.

**How it showed.** A search with `order=` named n4, n6 and n5, for ground on n2, n4 and n6. A search along a route named n5 for ground on n1, n2 and n3. Both times n2 and n5 had been dead, and had just begun to listen again.

**Cause.** Replies of one server that wait for the same witness share one wait. A reply joined the wait of an earlier one if that had *at least* its groups of voters. So a narrow search could join a wide one, which also
had ground on n5. If the witness was late, the wide search called all its voters. The narrow one then waited for those too, and took them into its own list of servers. It had sent n5 nothing, but it had depended on n5.

With a zone away each range has one witness, so the searches of a burst agree on it, and starting servers make it late. n5 is called from the moment that it answers a probe.

**Fix.** A reply joins only a wait for the very same servers. It takes over only the witnesses that are voters of those ranges, since the earlier search may have called others for its further replies. The check was right, and is unchanged.

**Wrong guesses.** That the client's map had kept a sliver on n5, that the restarted n5 had given it old routes, and that ranked searches choose their servers in a way of their own. They take the same path as any other.

**Test.** Both of `SharedWitnessTest` fail without the fix. One search names n4, and the other waits 50 ms for it. The records of the two failed runs are gone, so the cause fits them and is not proved from them.
The old build ran that check four more times, with a log of each witness that a reply took over from outside its own ranges. That happened twice in one run, which still held, so its covering or an earlier owner must have excused them.
