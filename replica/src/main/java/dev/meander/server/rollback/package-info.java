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
 * waits {@code start.confirm-ms} for proof, and must then rule out that the two went on alone. Either its peers or the
 * cluster can tell it so. If neither can, it waits for that voter, or for the operator to <em>vouch</em> for it.
 *
 * <h2>What peers know</h2>
 *
 * A server logs a numbered <em>beat</em> about once a second, while some peer answers it, and tells its voters of each.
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
 * <h2>What the cluster knows</h2>
 *
 * After an outage too few peers may be left to say so: a dead zone is half of them, and those that stopped earlier know nothing. A
 * cluster of over four servers can make up for them, because two cannot go on without it:
 *
 * <ol>
 *   <li>A write is shown and acknowledged only once a ground range has committed it. That waits until all its voters
 *       have received the entry, or until a
 *       <em>pair report</em> is <em>recorded</em> that names a voter which has it, its <em>partner</em> ({@code
 *       range.core.PairGate}, {@link dev.meander.server.rollback.PairReporter}).
 *   <li>A report is recorded once a quorum has synced it ({@link dev.meander.server.rollback.Recorders}). It is renewed
 *       each beat while it has partners. It also has the sender's count of syncs, its sightings of its voters, and its
 *       partings.
 *   <li>A starting server with a silent voter asks all servers ({@link dev.meander.server.rollback.Answers}). It is
 *       confirmed only in two cases. Either some sighting is current, and the silent voters had parted from it, by the word of a peer
 *       or the last report of either. Or most peers that answer stopped with it, and none outlived it. It must also hold that
 *       (a) it and the silent servers are no quorum, (b) every ground range has a voter that answers and at
 *       most one that is silent, and (c) no report still pairs it with a silent server. A quorum means nothing
 *       among other servers, so (d) the recorders must be those of its last beat, and the voters that were in touch with
 *       it then must have had the same.
 * </ol>
 *
 * Take a committed write that the disk lacks, and its ground entry. If all voters had the entry, one that answers has
 * it, by (b). If only a pair had it, one of the two answers, or else by (b) the pair is this server and a silent one. By
 * (a) a server that answers has that pair's report, so by (c) a later report has ended the pair, and that has a count of
 * this disk from after the write, which is proof. So a voter that answers has the entry. If the disk lacks the write as a
 * replica of the home, the entry's hearsay is proof. If it lacks it as a replica of the ground, that voter has the longer
 * log, and no leader is elected without the entry.
 *
 * <p>That takes each server that answers at its word. But it may have been set back too, with its memory, or have stopped before it
 * synced what it had received, and nothing shows that. So (a) to (d) confirm no disk by themselves, and one of two servers that die
 * together waits. They only narrow the cases of the limit below, which those two are. The disks of a zone may be restored together, so in
 * the first the server's own zone counts as silent for (a).
 *
 * <p>A server that restarts may have lost that count. So until it has sighted a voter again, its reports end no pair with
 * that voter: recorders keep what it had said before, and that stands. The count that it had saved is still proof.
 *
 * <p>A home says by itself that an item is gone, and how many there are. Such an answer waits until the home's entries
 * have passed the same gate, so the same holds for them.
 *
 * <p>A loss of power must not need an operator, and is the limit below. So if all the peers that answer stopped with
 * this server, (b) is not needed, a report counts for (c) only if
 * some recorder outlived it, and (d) asks only that reports were required at its last beat.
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
 * moment, or the operator is mistaken. So the server remembers whom it went on without ({@code AbsentVoters}). If one of them
 * returns with proof after the server has voted, the ranges may have <em>forked</em>: each side holds entries that the
 * other lacks. The one that returns is told so and refuses to run, so that Raft does not overwrite its copy. In case it
 * hears from their new leader first, no replica is overwritten or deleted until its silent voters have been given time to
 * speak ({@code ForkGracePeriod}).
 */
package dev.meander.server.rollback;
