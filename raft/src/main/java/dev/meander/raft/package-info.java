/**
 * Raft for one replica, as a state machine without I/O. It has pre-votes, joint configurations, learners and transfers as the
 * literature describes them. These notes are about what it adds, which all serves to end a write sooner or more cheaply.
 *
 * <p><b>The invariant.</b> An entry is committed only if a quorum accepted it <em>in the term of its leader</em>, and each of them has
 * synced it. A voter syncs its vote after all that it has accepted, and votes only for a log that is as new as its own. So every later
 * leader has the entry. Each rule below is a way for somebody to learn that this has happened.
 *
 * <h2>Messages that wait with the log</h2>
 *
 * A server has hundreds of replicas and one log. Visiting each again after every sync, only so that it can say so, took more time
 * than anything else that they do. So a replica writes its reply, or its offer, together with the entries, and hands it to {@link
 * dev.meander.raft.Output#sendOnceSynced}. It learns of the sync at its next visit, unless it has an {@link
 * dev.meander.raft.Raft#awaitedToken}.
 *
 * <ol>
 *   <li><b>Such a message leaves only after the sync, and not at all if the process ends first.</b> Otherwise a follower acknowledges an
 *       entry, the leader commits it, both lose power, and the entry is on one disk at most.
 *   <li><b>It says only what was true when it was written, in that term.</b> The replica may since have voted, lost the entry to a
 *       later leader, or been removed. The message is then one that an instant disk would have sent at once, and that the network
 *       has delayed. If it were filled in as it leaves, it could acknowledge in a new term an entry that took the place of the synced one.
 *   <li><b>It says nothing of time.</b> It is older than the batch that carries it, and than the replica's later messages. So it names no epoch and
 *       no round. Otherwise a leader would take it for a vote of confidence from after that batch's echo, and renew a lease on it.
 *   <li><b>A follower that is far behind with applying writes none.</b> Otherwise its leader's window never fills, and its log grows
 *       without bound.
 * </ol>
 *
 * <h2>Offers</h2>
 *
 * A write ends when every reader has applied it. If followers had to be told of the commit, that would take two round trips. So the
 * leader <em>offers</em> them the commit: it says how far it has synced, and a follower that has synced as far commits by itself ({@link
 * dev.meander.raft.Offers}).
 *
 * <ol>
 *   <li><b>Only to a follower that is a quorum with the leader.</b> In a joint configuration the two may be a majority of just one half,
 *       and the other half could elect a leader without the entry.
 *   <li><b>Only up to an entry of the leader's own term.</b> An older entry may be on a majority and still be overwritten, by a
 *       candidate whose log ends in a later term.
 *   <li><b>The follower's term must be synced too.</b> Otherwise it restarts in the old term, and the old leader overwrites what it has applied.
 *   <li><b>The leader counts an offered entry as one that may be committed</b> ({@link dev.meander.raft.Raft#commitAnywhere}).
 *       Otherwise a follower applies it and reports so, restarts without having saved that, and gets a lease at an index before it.
 *       The report then completes a write that this reader lacks.
 *   <li><b>The owner makes no offers while the range changes its shape.</b> A follower could apply a split of which the leader does not
 *       know that it has committed, and the leader would go on granting leases for keys that have left.
 * </ol>
 *
 * <h2>The commit gate</h2>
 *
 * Two of three replicas can commit alone. If both disks are then replaced by older copies, nobody can tell. So the owner may hold a commit
 * back until the third has the entry too, or until the cluster has recorded that the two go on alone ({@link
 * dev.meander.raft.CommitGate}). A gate only delays, so it cannot break the invariant. Its own is that <em>nobody commits an entry that a voter
 * lacks, unless the leader's gate has admitted it</em>.
 *
 * <ol>
 *   <li><b>To have received an entry is enough.</b> It carries the proof of how far the sender's disk had got. Waiting for the third sync
 *       would give every write the speed of the slowest disk.
 *   <li><b>Behind a gate, an offer holds only for what the other follower has received,</b> and the followers tell each other that. Otherwise
 *       one commits by an offer, a search shows the write, and it is on two disks of which nothing is recorded.
 *   <li><b>The leader takes a follower's word that an entry is committed,</b> and tells one that has synced an entry and not committed
 *       it. So a broken link between the followers costs a round trip, and not a wait for the next heartbeat.
 * </ol>
 */
package dev.meander.raft;
