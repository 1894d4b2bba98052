/**
 * The log and the checkpoint store of one server.
 *
 * <p>A write is acknowledged from the {@code Log}, whose one thread writes all waiting batches as one group and syncs
 * once. A checkpoint sorts the changed rows into a new {@code Run}, and retires the log before it. Each file's layout
 * is told by its class: {@code Sector} and {@code GroupWriter}, {@code Run}, {@code ManifestFile} and
 * {@code HistoryFile}. {@code docs/storage.md} has what an operator sees.
 *
 * <h2>A checkpoint</h2>
 *
 * <p>It syncs its run and the run's folder, and appends to the history and syncs that. It then commits by appending a
 * frame to each copy of the manifest. It is reported durable once its mark is in the log, so a manifest that has lost
 * its last commits is noticed. Both copies are written anew at each start, and when they reach four times the size of
 * the records. If there is no room for a third file, the copy that is no newer is emptied first, and then the other.
 *
 * <p>A replica's unapplied entries have records of their own, in stretches of about 256 KiB. So has a home's pending
 * change that is large, or that outlasts a checkpoint. A checkpoint therefore writes only the new part of a backlog.
 *
 * <p>The history's blocks are a 4,096th of {@code history.mb}. The manifest has a record for each, with its place, its
 * checksum, and the times and layers in it. A block that is copied from another server has a file of its own.
 *
 * <h2>A start</h2>
 *
 * <p>{@code LogReader} finds the end of the log. The start then writes the last whole group again, since that may be in
 * the page cache alone, and erases what is left of a torn one. No other write touches a page with synced groups, so
 * those pages are first copied ({@code LogTail}).
 *
 * <h2>Merges</h2>
 *
 * <ul>
 *   <li><b>Of a level:</b> <em>When:</em> Sixteen runs have the same level; 128 while checkpoints write 12 MiB or more,
 *       as in an import, and all ranges fit in memory. <em>Does:</em> Makes one run of the next level. Merges of
 *       different levels run side by side.
 *   <li><b>A sweep:</b> <em>When:</em> Dead rows reach 20 to 35% of the live ones; with over 7 GiB free and all ranges
 *       in memory, four times that, up to 1 to 1.75 GiB. Or the runs since the last sweep pass both 1.75 GiB and 40% of
 *       the live rows. While cold ground is being read, all rows newer than the last sweep count as dead, since each
 *       run costs a read. Each server draws its own share each time, so replicas do not begin together. <em>Does:</em>
 *       Writes all live rows anew in key order, in about 32 <b>slices</b> of 8 to 256 MiB. A slice is a run that erases
 *       its span in all older ones, so the last sweep's slices go as this one passes them. It goes on after a restart.
 *   <li><b>Of the runs since the last sweep:</b> <em>When:</em> A sweep is due, but their rows mostly replace each
 *       other, as a crowd's do: at their keys, the older runs hold far less. <em>Does:</em> Makes one run of them,
 *       which puts the sweep off.
 *   <li><b>A thinning:</b> <em>When:</em> The disk is below its reserve, or has no room for a sweep while over half of
 *       the rows are dead. <em>Does:</em> Reads all runs, for at most a fifth of the time, to find those of which an
 *       eighth is dead. Writes each anew without the rows that newer runs override, the smallest result first. The
 *       result takes the old file's name, with no commit. So it needs room only for that result, may use the whole
 *       reserve, and goes on while a checkpoint waits for space.
 * </ul>
 *
 * <p>The server estimates the live rows at each checkpoint. A merge of a level or a sweep works a fifth of the time,
 * unless checkpoints gain on it. The space of a deleted run is freed 4 MiB at a time, so as not to hold up syncs.
 *
 * <h2>A full disk</h2>
 *
 * <ul>
 *   <li><b>Free space below the reserve: 512 MiB, or an eighth of a smaller volume:</b> Hands over its leaderships. A
 *       range whose leader or majority is full refuses writes until there is room. Small runs are still merged, and
 *       dead rows thinned out. A voter that lags takes copies down to half of the reserve.
 *   <li><b>Too little free to log an entry and then checkpoint it, which takes three times its size:</b> As a follower,
 *       takes no more entries and falls behind. It takes a copy of a range instead, once that fits and is at most half
 *       of what it replaces. So deletes reach it, and give its room back.
 *   <li><b>The copy for a new replica would leave under 1.25 times the reserve:</b> Refuses it, so that the move is
 *       given up, and is short of room for a minute or until the copy fits.
 *   <li><b>No space at all:</b> Deletes the ballast. Work that still does not fit waits while runs are thinned, and
 *       goes on by itself. A server whose start does not fit shows as {@code full}, and serves nothing until it does,
 *       but still tells its peers what it knows of their disks.
 * </ul>
 */
package dev.meander.storage;
