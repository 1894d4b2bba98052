/**
 * Keeps the indexes by field. A lookup must find the items of a value without asking all ground, and a write that leaves the value
 * as it was must do no further work.
 *
 * <p>An index has an <em>entry</em> for each item that has its field. That is a row of the ground, in a layer that nothing else shows
 * and in a cell that follows from the value ({@code IndexEntries}). So entries are logged, split, moved and paged like items. An entry
 * holds its item's id, and a <em>hint</em>: where the item was when it got the value. The reader looks there, or else asks the item's home,
 * and tests the item. So a stale entry or hint costs time, and only a missing entry gives a wrong answer.
 *
 * <p>Invariant: while any range serves an index's entries, every item without a pending change has the entry of its value.
 *
 * <h2>Rules</h2>
 *
 * <ol>
 *   <li><b>Only the item's home writes its entries, while the change is pending and before its last step.</b> It puts the new entry,
 *       removes the old one, and only then lets the old row go ({@code EntryWrites}). Until then that row says what to remove, so a
 *       new leader can start over, and no stale entry is left. Otherwise a leader that died after the step would leave the old entry
 *       for good.
 *   <li><b>The ground tells whether anything is to be done.</b> A home does not know an item's fields. So a step carries a
 *       <em>guard</em>: the indexed fields as the change leaves them. The range that holds the old row refuses the step if that row
 *       differs, and shows its fields. A move to another range has the guard tested at its departure. A write that has read the item's
 *       fields anyway, or inserts it, needs no guard.
 *   <li><b>An entry has the version of the change that put it, and a removal takes only an older one.</b> Suppose that a deposed
 *       leader's removal for A to B comes after the item has gone back to A. The entry of A is newer by then, and stays.
 *   <li><b>A removal leaves a note even where it finds no entry.</b> A build may have read A just before the change to B, and its put
 *       must not come after the removal.
 *   <li><b>Entries ignore floors.</b> A build puts them under versions of any age. A put that outlasts the note of rule 4 leaves a stale
 *       entry, which is harmless. The ground takes none of an index that it knows to be erased, or that would stay for good.
 *   <li><b>A home builds only after it has logged the index</b> ({@code IndexBuild}). It lists its items, and enters each as it is at
 *       its latest version. Any later change of that item is logged after the index, and so has a guard: it either keeps the value
 *       and the entry, or writes its own. If the version is no longer on the ground, the home reads the item's row again.
 *   <li><b>The ground of the entries serves an index only after all homes have built it, and stops before any home stops keeping it</b>
 *       (the package {@code drop}, {@code IndexKeeper}). Otherwise a client that remembers the index would take erased entries for none.
 * </ol>
 *
 * <p>An item that has a value throughout a lookup has no change that removes that value's entry, and an entry never moves. So the
 * lookup reads it, once. The item itself is read as a search or a get would read it.
 *
 * <p>A drop erases a layer's entries with its items, up to the same version. A recovery changes items behind their homes' backs, so
 * it suspends every index first, and at its end has each built anew under another number.
 */
package dev.meander.server.home.index;
