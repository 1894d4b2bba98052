/**
 * Read leases, which let any replica of a ground range answer without asking its leader. These are state machines
 * without I/O: they are handed messages and a clock, and say what to send.
 *
 * <h2>Terms</h2>
 *
 * <ul>
 *   <li>A <em>grant</em> is a Raft read index. Once a replica has applied that index it holds a <em>lease</em>, which
 *       ends one lease time after it <em>asked</em> ({@link dev.meander.server.lease.LeaseHolder}).
 *   <li>An entry is <em>complete</em> once every replica has applied it or has no older grant left ({@link
 *       dev.meander.server.lease.LeaseGrantor}). Nothing is acknowledged before it is complete. So a replica with a lease
 *       has every acknowledged write.
 *   <li>An <em>epoch</em> is a random number that a server puts in every batch to one peer, with its clock and an
 *       <em>echo</em> of the last reading that it had from that peer ({@link dev.meander.server.lease.Epochs}). An echo
 *       of t under epoch e proves that e had not ended at some time after t.
 *   <li>A <em>standing</em> grant names an epoch, and every echo under that epoch renews it, as if asked for at the moment
 *       echoed. So an idle range sends nothing ({@link dev.meander.server.lease.Quiescence}).
 *   <li>A replica <em>backs</em> a lease when the lease rests on its still being in some term.
 * </ul>
 *
 * <h2>Rules</h2>
 *
 * <ol>
 *   <li>A replica that names an epoch in a heartbeat, a reply or a grant ends it before sending anything in another term
 *       or role.
 *   <li>A leader also ends it before proposing a new descriptor or new members, and before it stops counting a standing
 *       grant.
 *   <li>A follower renews a standing grant only while it is still in the grant's term, and takes no grant of another.
 *   <li>A leader renews its own lease from t only if a quorum has echoed t under epochs named in this term.
 *   <li>A vote says how long ago the voter last backed a lease: by leading, echoing, hearing a heartbeat, taking a lease,
 *       or being created or restarted. A new leader counts every reader as holding a grant from the latest such moment
 *       among itself and its voters.
 *   <li>A request is answered from a lease only if that is good by this server's clock. A lease that was asked for before
 *       the request arrived must also be good by the {@link dev.meander.protocol.CausalClock} of half of the voters, this
 *       one included, which the caller asks. One counts only if neither it nor a peer of it has started since ({@link
 *       dev.meander.server.base.WitnessTokens}).
 *   <li>No entry is complete for a grant's having run out until a quorum has heard the leader since. Nor is a joint
 *       configuration left until it is complete.
 *   <li>A leader that has not committed in its term is a <em>caretaker</em> if it has applied every change in its log.
 *       If it is a reader, it may renew its own lease by rule 4. It grants no other.
 *   <li>A candidate may hold a change of the descriptor that is not known to be committed, with a whole term between that
 *       entry's and its own. A caretaker of that term may lack the entry, which may take it off the readers. So the
 *       candidate counts a vote only if neither it nor the voter has backed a lease for a lease time.
 * </ol>
 *
 * <h2>Why a lease that runs from t misses no acknowledged write</h2>
 *
 * <p><b>A quorum was still in the term after t,</b> so the grant's index covers all that was acknowledged before t. For
 * a follower that asked, the quorum is itself and the leader, or else the leader has confirmed its lead. For a standing
 * grant it is the leader, by its echo and rule 1, and the follower, by rule 3; a grant stands only where those two are a
 * quorum, and rule 2 ends it before the members change. For the leader's own lease it is rule 4.
 *
 * <p><b>The leader waits for it.</b> An echo is of a batch that the leader has received, so the lease ends no later than
 * a lease time after the last batch under that epoch, which is how the leader counts it. A standing grant keeps its
 * first index, so every later entry waits for the holder's report. Rule 2 keeps a holder that was given up from being
 * revived. It also ends the grant before a split is proposed, since the parts' leaders know nothing of the parent's
 * epochs.
 *
 * <p><b>Later leaders wait for it.</b> Their voters meet that quorum in some replica, which backed the lease at or after
 * t and before it voted, and says so by rule 5. If the members have changed so far that the two do not meet, the
 * candidate itself has heard a leader that was elected after t, or was created later.
 *
 * <p><b>Caretakers (rules 8 and 9).</b> A new leader grants nothing until it has committed in its term. It never does if its only
 * follower is too full to take the entry, and searches would fail though two replicas run. But its log has all that was ever committed. If it
 * has applied every change in that log, no state is newer than its own, and rule 4 shows that no later term has begun. With a change
 * unapplied it could miss an acknowledged write. And it must be a reader, since later leaders wait for no others.
 *
 * <p>That last condition rests on the caretaker's list of readers, which may be overtaken. Suppose A logs an entry in term 2 that takes B off
 * the list, and stops before anyone has it. B leads term 3 as caretaker, and commits nothing. A wins term 4, since its log is no older than
 * its voter's, and commits the entry. It then sees no reader B, and acknowledges a write while B still answers. Rule 9 makes A wait for that
 * lease before it wins.
 *
 * <p><b>Clocks.</b> Those who wait allow for {@link dev.meander.protocol.Clocks#DRIFT}, and a clock that stands still
 * only makes them wait longer. A holder whose clock stands still would trust its lease for too long. But the leader's
 * causal clock is past the lease's end when it stops waiting, and by rule 7 so are a quorum's before anything is
 * acknowledged without the holder. Any half of the voters meets that quorum, so rule 6 catches it, whichever clocks have
 * stopped. A reboot takes a causal clock back to the last that was logged, which is why tokens must match too. Nothing
 * depends on a tick or a timeout: those decide only when an election is tried.
 *
 * <h2>Races</h2>
 *
 * <ol>
 *   <li><b>A reader dies or is cut off.</b> Its leader cannot know whether it still answers. So writes to its ranges
 *       wait once, until its leases have run out, and it is then taken off the list of readers.
 *   <li><b>A leader dies, and its successor knows nothing of its grants.</b> The successor waits out all readers, from
 *       the moment that the votes name (rule 5). That moment lies before the election, so the wait runs while the
 *       election does.
 *   <li><b>A machine is paused with its clock stopped, and wakes up trusting its lease.</b> The client has pinged a
 *       second replica beside the read, as a <em>witness</em>. It takes the answer only if half of the voters show a
 *       causal clock before the lease's end (rule 6, and the client's {@code Witnesses}). Otherwise it asks again, for
 *       a lease that is newer than its request. The client checks how far back a reply's notes reach by the same clock
 *       ({@code NoteWindow}).
 *   <li><b>A witness restarts.</b> It resumes its causal clock from the log, which may set that clock back. So a
 *       restart voids its word on older leases ({@code WitnessTokens}).
 *   <li><b>A majority of some range may have lost its clocks.</b> The causal clock then leaps ahead by a day, which
 *       ends every older lease and search.
 * </ol>
 */
package dev.meander.server.lease;
