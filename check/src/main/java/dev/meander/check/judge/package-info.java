/**
 * Judges a record against the promises. Uses no code of the system that it judges.
 *
 * <p>Most puts have a value of their own, so an item in an answer names the write that made it. One without a value is
 * known by its place and version. {@code Life} says which states of an item are possible when, and {@code Patches} what
 * a patch leaves. A write is timed until the client completes it, and a read until its caller wakes.
 *
 * <h2>The violations of each promise</h2>
 *
 * <ul>
 *   <li><b>1. An acknowledged write survives:</b> A get, or the final export or search, that lacks an item or shows an
 *       impossible state.
 *   <li><b>1. A backup holds what was acknowledged before it:</b> Its restore has an item twice, in a state that was
 *       not possible during the backup, or lacks one that was there throughout; either command does not finish.
 *   <li><b>1. It applies once, in order:</b> One write with two versions; versions that do not rise with time.
 *   <li><b>1. Conditions hold:</b> A success or conflict that no possible state explains; two writes that win the same
 *       version.
 *   <li><b>1. Patches are atomic, and change only what they name:</b> A place, value, field or expiry that the order of
 *       versions does not give; a {@code where} that held for no earlier state.
 *   <li><b>1. Empty and old disks are rebuilt:</b> Such a server keeps its identity.
 *   <li><b>1. No sound disk is given up:</b> A server changes its identity after any other fault, a bad block or a late
 *       mount included.
 *   <li><b>1. An unreadable folder is left alone:</b> The server runs, or a byte or name in its {@code data} changes.
 *   <li><b>1. {@code recover} loses only what it announces:</b> See below. Also a range that it had not announced, a
 *       given-up server that keeps its identity or drops its folder, or a second run that finds work.
 *   <li><b>2. Everything inside:</b> An answer lacks an item whose every possible state is inside.
 *   <li><b>2. Nothing outside, nothing twice:</b> Also another layer's item, or a position or value that nobody wrote.
 *   <li><b>2. Nearest N, order and distance:</b> A nearer item is missing; the order is wrong, ties included; a
 *       distance is off by 1 mm.
 *   <li><b>2. A limit always cuts a tie alike:</b> Of two items on one point, one answer or page takes only the first,
 *       and another only the second.
 *   <li><b>2. An export has each item once:</b> The same as for a search of the whole globe.
 *   <li><b>2. Conditions and polygons:</b> The same rules, with "inside" meaning that the item matches too.
 *   <li><b>2. Pages:</b> Over all pages, an item that did not change is missing or comes twice, or the order is wrong.
 *       Ties go by name within a page, which has no item twice.
 *   <li><b>2. Expiry:</b> An item is gone over 20 ms before its time, or is there after 5 s of health beyond it.
 *   <li><b>2. A dropped layer is gone:</b> Any of its items afterwards, unless a put overlapped the drop; the loss of a
 *       later put.
 *   <li><b>2. Counts of a circle and of a layer, and the list of layers:</b> Fewer than the items that had to be there,
 *       or more than those that may have been.
 *   <li><b>3. Never both, never neither:</b> Two places of one item; no place of an item that was moving inside the
 *       circle.
 *   <li><b>3. Once acknowledged, only the new place:</b> A state that had been replaced before the search began.
 *   <li><b>3. A write in doubt happens wholly or not at all:</b> The final export, search, counts of layers and gets of
 *       every id ever written disagree.
 *   <li><b>4. Rebalancing changes no result:</b> Any wrong answer beside a split, merge or move.
 *   <li><b>4. Refused means never:</b> A refused write is ever seen.
 *   <li><b>4. Without a majority, searches fail:</b> From 5 s: an answer from such ground; a probe's failure that is
 *       not {@code unavailable} with the range's id.
 *   <li><b>4. Without a majority, writes are refused:</b> From 5 s: a put there is saved, or a probe's is left unknown.
 *   <li><b>4. Other ground serves:</b> A probe fails on ground that has two replicas.
 *   <li><b>4. Where a disk cannot be confirmed, ranges wait:</b> With three servers: a search succeeds, or its error
 *       does not name the missing server.
 *   <li><b>4. One bad block or one dead server stops nothing:</b> Ground does not serve with a bad block while a third
 *       replica is down, or after a kill of all with one server of four or more dead.
 *   <li><b>4. No request exhausts memory:</b> Data beyond {@code memory.mb} cannot be saved, searched or dropped; the
 *       gateway fails a search beside callers that do not read.
 *   <li><b>4. It recovers:</b> The lost ground does not serve with two replicas; a drain or a return to health takes
 *       over 2 minutes; a server exits.
 *   <li><b>4. Calls go around a broken link:</b> From 5 s: a probe's put, get, delete or search fails. After 20 s:
 *       {@code status} has not named a link that writes needed throughout. At any time: it counts one end as down.
 *   <li><b>4. Calls end in time:</b> A Java client's write, get or probe lasts 1 s past its timeout.
 *   <li><b>5. Only servers of the covering:</b> {@code explain} names a server that held none of that ground from 10 s
 *       before to 3 s after, or a covering far larger than its circle.
 *   <li><b>5. Neither control nor homes:</b> A probe fails while all servers but its ground's replicas are frozen.
 *   <li><b>6. Every change once and in order:</b> A chain of cursors lacks a saved write or a drop, gives a version
 *       that does not rise, or gives what nobody wrote; a snapshot lacks an item that was there throughout.
 *   <li><b>6. Feeds outlast faults:</b> A cursor expires with no run of {@code recover} since its start, or is refused
 *       as {@code invalid}; a feed does not catch up at the end.
 *   <li><b>7. No visit is missed or made up:</b> By the events of a watch or a fence, a saved version is inside though
 *       it does not match, or the reverse; an event repeats or comes out of order; a cursor fails as a feed's must not.
 *       What a watch has shown by its first and last {@code ready} is also judged as a search.
 *   <li><b>8. A lookup has exactly the shapes at its point:</b> A lookup, or the {@code zones} of a write's
 *       {@code outside}, lacks a shape whose every possible outline contains the point, or has one in a state that does
 *       not.
 *   <li><b>9. A lookup by field has each item with its value, once:</b> Over its pages it lacks an item that had the
 *       value in every possible state, or has one twice or in a state that did not. One of its two indexes is built and
 *       removed throughout.
 * </ul>
 *
 * <p>Probes are calls made during a fault with the full timeout of 10 s. Ground whose replicas were changing as the
 * outage began is left out of the outage's rules, and a search is traced only if statuses around it are at most 2 s
 * apart. A server that no status shows is excused only if the two statuses around the search count a move that they do
 * not show, or in the first 10 s by a move from before the first status.
 *
 * <h2>Announced losses</h2>
 *
 * <p>After {@code recover --accept-loss}, an item may differ from its acknowledged state only if all of these hold:
 *
 * <ul>
 *   <li>It was written between 3 s before the first replica went and the loss of the majority, or between the first
 *       snapshot and the restore.
 *   <li>It was then on the ground of a range that {@code recover} named. After {@code close-snapshots}, all ground
 *       counts.
 *   <li>Its last write had not left it on other ground.
 *   <li>No write that was sent after the loss has been acknowledged.
 * </ul>
 *
 * <p>It may then be in any state that it had during that time, or be gone if it moved and a majority was lost. After
 * {@code close-snapshots} it may not be gone. Only if {@code recover} lists it as set back or unsure may the state be
 * up to 3 s older, or on ground that was not lost.
 *
 * <h2>Outages</h2>
 *
 * <p>After a kill of the site, all ground must serve within 30 s. That may take {@code vouch --all}, unless all of four
 * servers or more were killed at once and only one stays away. If the first of two replicas that were killed together
 * waits, the error must name the other, and {@code vouch} must bring the ground back. The fault {@code snapshots} may
 * lose no write.
 *
 * <h2>Copies</h2>
 *
 * <p>A restored backup is judged as one read that lasted as long as the backup, and excuses an item that had under five
 * minutes left. A time that is restored from an archive is judged as one read from a second before it to a second
 * after. A promoted standby is judged, with its versions, as one read from the time that {@code promote} has printed
 * until the promotion.
 */
package dev.meander.check.judge;
