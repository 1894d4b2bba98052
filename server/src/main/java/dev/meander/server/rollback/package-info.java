/**
 * Detects a disk that has gone back in time: a restored copy, a lost tail of the log, or a machine restored with its
 * memory. Such a disk looks sound from inside, but has forgotten votes and acknowledgements that Raft relies on. So a
 * starting server takes part in nothing until other servers have vouched for its disk.
 *
 * <h2>The evidence</h2>
 *
 * A server acknowledges nothing before a log sync, and every batch to a peer carries its count of syncs. Each server
 * keeps the highest count that it has seen of each other, its <em>sighting</em>. A disk whose count is below a sighting
 * is <em>outdated</em>. That proof is certain, but a peer that was down, paused or cut off has no proof to give, so its
 * silence on the matter means nothing.
 *
 * <p>To tell the two apart a server logs a numbered <em>beat</em> about once a second, while some peer answers it, and
 * tells all its peers of each. A sighting is <em>current</em> if it has the disk's last beat or nearly so. A peer that
 * lost touch earlier than that has an older one.
 *
 * <h2>When a disk is confirmed</h2>
 *
 * <ol>
 *   <li><b>Every other voter of its ranges has answered.</b> Whatever was committed with this disk's help was committed
 *       with one of them.
 *   <li><b>A peer has a current sighting at first hand:</b> it has run, without a pause, since it made the sighting. A
 *       disk that had gone on further would have told it so, unless the link between them broke just then.
 *   <li><b>More than half of its peers have current sightings.</b> This is for a loss of power, after which no sighting
 *       is at first hand. Had the disk gone on, all of those peers must have lost touch with it at the one moment that
 *       the copy was made. A server with few peers adds <em>watchers</em>, so that one dead server is not half of them.
 * </ol>
 *
 * The last two apply only after {@code start.confirm-ms}, so that any peer with proof is heard first. Otherwise the
 * server waits, and says for whom. Only confirmed servers are sighted, or an old copy could gain a current sighting by
 * starting twice.
 *
 * <h2>Partings</h2>
 *
 * A witness that is cut off sees what it would see if the server stopped, so a current sighting does not show that the
 * server did not go on with a voter that is now silent. So with each beat a server names the voters that it has
 * <em>parted</em> from, by not sighting them for two beats, and it says at once when it meets one again. A witness keeps
 * the last word that either of two servers has said of the other. The second rule, and the third, hold only if every
 * silent voter had parted from this disk, without having seen it further on. The exception is a majority that stopped
 * when the server did, as in a loss of power. A witness that outlives a server saves its partings, so that a restart
 * does not make it one of those. Where only a parting is missing, the operator may vouch in its place.
 *
 * <h2>Several old copies</h2>
 *
 * When all disks are set back to copies made one after another, the last few have nobody to prove them old. They may be
 * majorities of ranges that end at different moments, so that homes and ground disagree. But they prove the earlier ones
 * old. So a server that finds two old copies among its peers is confirmed only by a witness at first hand, and otherwise
 * waits for a recovery, which compares homes and ground before anything is served. For that proof to be on the disk, each
 * batch of the log carries the sightings made since the last.
 *
 * <h2>Hearsay</h2>
 *
 * A home and the ground depend on each other without sharing a server. If all of the home's disks go back to before a
 * change whose steps the ground has, or the ground's to before steps that the home has logged as done, no peer has proof.
 * So a step says how far the disks of its home's voters have got, and its reply says so of the ground's. That is
 * <em>hearsay</em>. A leader logs it with its next batch and sends it on with its next entries, so it is on the disks
 * that hold what was done on that word. A range forgets an entry only if a majority of its disks has gone back, and the
 * hearsay proves each of those outdated. The range then waits for a recovery. A server that starts tells each server what
 * it has heard of it, and the ground refuses the steps of a leader that it knows to be outdated. Hearsay goes with every
 * batch of entries until the peer has confirmed it. The steps of a drop name the disks of all ranges that took its earlier ones.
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
 * A copy is wrongly confirmed if (1) the peers that vouch lost touch with the server within a few beats of the copy's
 * making, (2) the server went on and was then set back to that copy, (3) every peer that saw it go on is away, and (4)
 * those had parted from it and came back unseen, or the peers that vouch lost power, or the operator is mistaken. So the server remembers whom it
 * went on without ({@code Absences}). If one of them returns with proof after the server has voted, the ranges may have
 * <em>forked</em>: each side holds writes that the other lacks. The one that returns is told so and refuses to run, so
 * that Raft does not overwrite its copy. In case it hears from their new leader first, no replica is overwritten or
 * deleted until its silent voters have been given time to speak ({@code Silences}).
 */
package dev.meander.server.rollback;
