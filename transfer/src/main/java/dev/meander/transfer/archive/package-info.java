/**
 * An archive: the changes of a cluster as a stream gives them, and from time to time a <em>base</em>, which is a snapshot of the feed. Both
 * are <em>series</em> of {@code Frame}s, and a {@code Catalog} says how much of each series counts. {@code Archiver} writes them.
 *
 * <p><b>The state at a time</b> is, for each item, the highest version in a base and in the changes from its start up to that time, unless
 * that is a deletion or a drop has cut it ({@code Replay}, {@code Survivors}). So a record may come twice, or in any order.
 *
 * <p><b>A base is no state by itself.</b> It leaves out the items that changed while it was read. It serves only once the changes have passed
 * the last of those, and all changes up to there are always replayed. Otherwise an item that moved during the base would be lost for good.
 *
 * <p><b>Times</b> are wall times, since causal time leaps at restarts and stands still in pauses. A change is replayed if the archive had received
 * it by the time, or else if its leader's clock had not passed that. The second rule serves the times in which the archive was away.
 *
 * <p><b>Only age deletes a base</b> that has been whole. One that loses its times, to a missing file or a wrong clock, stays until it would have been
 * pruned, and so does the catalog that had them.
 *
 * <p><b>A crash</b> undoes what has been appended since the catalog was last replaced, along with the cursors, which are in it. The cluster is told
 * only times that a saved catalog has.
 */
package dev.meander.transfer.archive;
