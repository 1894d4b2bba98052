/**
 * Keeps a <em>standby</em> cluster a copy of its <em>source</em>: a snapshot of the feed and then its changes, applied as ordinary writes, one page after
 * another ({@code Copier}, {@code PageApplier}). Each write carries the version that it had in the source ({@code KeptVersions}). The mirror
 * itself keeps nothing. The standby's control range has the cursor, which is saved once its page has been applied.
 *
 * <p>Invariant: each item of the standby is in a state that it had in the source at {@code complete_until} or later. Each rule below has the
 * history that would break it.
 *
 * <ol>
 *   <li><b>Every range refuses all changes but those of the latest number</b> ({@code RestoreFence}), and a process takes a new number before it
 *       reads the cursor. Otherwise one that had stalled could put an old state over a newer one, for good.
 *   <li><b>A promotion first ends the saving of cursors,</b> which fixes the time that it prints, and then opens the ranges. The other way round,
 *       a page could count as applied whose drop was passed over. In between it takes a number of its own in every home, which waits for
 *       the drops that have begun. Otherwise one of those could reach a home that has opened, and delete its writes.
 *   <li><b>After a gap, the new copy goes over the old one, and the rows that it has not replaced are deleted last.</b> To drop everything first
 *       would leave no standby for the length of a copy. Those rows are told by the standby's own versions: a process's number is above all rows
 *       that it finds, and below all that it writes ({@code Mirror.takeOver}). They must wait until the changes since the snapshot have come,
 *       since a snapshot leaves out the items that change meanwhile.
 *   <li><b>A recovery of the standby clears the cursor</b> ({@code MirrorSteps}), and a save counts only if it is the next. Otherwise a mirror would go
 *       on past changes that the standby has lost.
 *   <li><b>A standby expires nothing itself.</b> It could delete an item whose time to live the source has renewed.
 *   <li><b>A recovery of the source ends the mirror,</b> until an operator accepts it ({@code MirrorSource}). Each page and each reading of
 *       definitions comes with an epoch, and is tested before it is applied. Otherwise what the source has lost would be deleted here too.
 * </ol>
 *
 * <p>The standby's version clock runs ten years ahead of the source's ({@code MirrorKeeper}). Request keys are not in the stream, so every home doubts
 * all keys when the mirror ends. Grants, policies and indexes are not in it either, and are compared ({@code DefinitionCopier}).
 */
package dev.meander.transfer.mirror;
