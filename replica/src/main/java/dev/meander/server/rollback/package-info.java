/**
 * Detects a disk that has gone back in time: a restored copy, a lost tail of the log, or a machine restored with its
 * memory. Such a disk looks sound from inside, but has forgotten votes and acknowledgements that Raft relies on. So a
 * starting server takes part in nothing until its disk is <em>confirmed</em>.
 *
 * <h2>Proof</h2>
 *
 * A server acknowledges nothing before a log sync, and every batch to a peer carries its count of syncs. Each server
 * keeps the highest count that it has seen of each other, its <em>sighting</em>. A disk whose count is below a sighting
 * is <em>outdated</em>. Only confirmed servers are sighted, or an old copy could gain a sighting by starting twice.
 *
 * <p>A home and the ground depend on each other without sharing a server. So a step says how far the disks of its home's
 * voters have got, and its reply says so of the ground's. These <em>relayed sync counts</em>, the field
 * {@code hearsay}, are proof too. The leader that
 * hears it puts it in its next entry, so exactly the replicas that hold what was done on that word have it. Nobody
 * passes it on further. The ground refuses the steps of a leader that it knows to be outdated.
 *
 * <h2>The rule</h2>
 *
 * Proof is certain, but its absence means nothing if the servers that have it are silent. So <b>a disk is confirmed once
 * the servers that answer would know of any write that it lacks.</b> That is plain if every other voter of its ranges has
 * answered, since whatever was committed with this disk's help was committed with one of them. With a voter silent, it
 * waits {@code start.confirm-ms} for proof, and must then rule out that the two went on alone. Its peers must tell it so,
 * and the cluster must give no reason to doubt them. Otherwise it waits for that voter, or for the operator to <em>vouch</em> for it.
 *
 * <h2>What peers know</h2>
 *
 * A server logs a numbered <em>beat</em> about once a second, whatever the settings, while some peer answers it, and tells its voters of each.
 * One with few voters adds <em>watchers</em>. A sighting is <em>current</em> if it has the disk's last beat or nearly so,
 * and <em>at first hand</em> if the peer has run without a pause since. With each beat a server also names the voters that
 * it has <em>parted</em> from, by not sighting them for two beats, and it says at once when it meets one again. One that
 * stops in good order parts from all. A peer keeps the last word that either of two servers has said of the other, and
 * saves it once it has outlived the server. Peers rule out later writes if
 *
 * <ul>
 *   <li>every silent voter had parted from this disk without having seen it further on, and one current sighting is at
 *       first hand or over half of the peers have one; or
 *   <li>over half of the peers have current sightings and stopped when the server did, as in a loss of power.
 * </ul>
 *
 * <h2>What the cluster adds</h2>
 *
 * Peers are mistaken if the server went on behind their backs, or if they have been set back too. The rest of the cluster
 * narrows that. It never confirms a disk that the peers cannot, since it may have been set back as well.
 *
 * <p><b>Two cannot go on without a quorum,</b> in a cluster of over four servers. A write is shown and acknowledged only once a
 * ground range has committed it. That waits until all its voters have received the entry, or until a <em>pair report</em>
 * is <em>recorded</em> that names a voter which has it, its <em>partner</em> ({@code range.core.PairGate},
 * {@link dev.meander.server.rollback.PairReporter}). A report is recorded once a quorum has synced it
 * ({@link dev.meander.server.rollback.Recorders}). It is renewed each beat while it has partners, and has the sender's count
 * of syncs and its sightings, which are proof. A home says by itself that an item is gone, and how many there are, so such
 * an answer waits at the same gate.
 *
 * <p><b>No such quorum may be hidden.</b> The disks of a zone may be restored together, and then bear each other out. So a
 * starting server with a silent voter asks all servers ({@link dev.meander.server.rollback.Answers}). It waits if
 * several are <em>away</em>, and they are a quorum with its own zone. A server is away if it is silent. Without a sighting
 * at first hand, so is every server of a zone whose peers all missed the disk's end: that zone may be the only sound one.
 * None of this is needed with a sighting at first hand while another server of its own zone serves, since the zone was
 * then not out.
 *
 * <h2>Several old copies</h2>
 *
 * When all disks are set back to copies made one after another, the last few have nobody to prove them old. They may be
 * majorities of ranges that end at different moments, so that homes and ground disagree. But they prove the earlier ones
 * old. So a server that finds two old copies among its peers is confirmed only with a sighting at first hand, and otherwise
 * waits for a recovery, which compares homes and ground before anything is served. For that proof to be on the disk, each
 * batch of the log carries the sightings and hearsay that are new. A server that starts without a sighting at first hand
 * tells each server what it has heard of it, since those need not be peers and would never ask.
 *
 * <h2>The last syncs</h2>
 *
 * Even a peer that holds an entry may not know that this disk synced it too: a leader sends before it syncs, and a
 * sighting is saved only by the next sync. So if all of a range's voters have answered, a replica that has just
 * started counts only in a unanimous election, which the longest log wins. That lapses after a few election time-outs,
 * in case one of them has died again.
 *
 * <h2>The limit</h2>
 *
 * A copy that lacks committed writes is confirmed if (1) the servers that answer lost touch with the server within a
 * few beats of the copy's making, (2) the server went on and was then set back to that copy, (3) every server that saw it
 * go on is away or was set back too, and (4) those had parted from it and came back unseen, or the servers that answer lost power at that
 * moment, and (5) the cluster looks as after the failure of a few servers or of one zone, and not of several zones. Or else
 * the operator is mistaken. So the server remembers whom it went on without ({@code AbsentVoters}). If one of them
 * returns with proof after the server has voted, the ranges may have <em>forked</em>: each side holds entries that the
 * other lacks. The one that returns is told so and refuses to run, so that Raft does not overwrite its copy. In case it
 * hears from their new leader first, no replica is overwritten or deleted until its silent voters have been given time to
 * speak ({@code ForkGracePeriod}).
 */
package dev.meander.server.rollback;
