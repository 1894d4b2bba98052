/**
 * The operator's side of a recovery. It runs on any {@link dev.meander.protocol.Loop}, keeps nothing, and talks to each
 * server directly, so it needs no control range and can be started again at any point.
 *
 * <h2>The four steps</h2>
 *
 * <ol>
 *   <li><b>Survey.</b> Keys that no range leads are lost, and the run finds the best copy of each ({@code Census},
 *       {@code Surveyor}, {@code Plan}). It goes on only if the operator has given it the code of that plan
 *       ({@code Consent}).
 *   <li><b>Fence.</b> The replicas of the lost keys are <b>sealed</b>: they stand still, also after a restart. The
 *       disks that do not answer are given up. Their servers may only be cut off, so the run waits until their right to
 *       lead has run out ({@code GivenUpDisks}, {@code Fences}, {@code MembershipLease}).
 *   <li><b>Revive.</b> Rows that only lagging copies have are lent to the new ranges, written to a file, or proven
 *       obsolete ({@code Lending}). New ranges are then founded from the rows and logs of the best copies
 *       ({@code Founder}, {@code Rebuild}). Their generations belong to a later <b>recovery epoch</b>, so that no old
 *       replica can overtake them. They are <b>held</b>, which means out of service. The sealed ground stays on its
 *       disks until they have spread.
 *   <li><b>Mend.</b> The run <b>claims</b> all ground, so that no earlier run can still change it ({@code Claims}). It
 *       then makes each item's home and ground agree, while that home is held ({@code Reconciler}, {@code ItemRepair},
 *       {@code Rescue}). Normally it compares only the items that touch the new ranges ({@code NarrowComparison}). At
 *       the end it releases every range ({@code Mending}).
 * </ol>
 *
 * <p>The code of a plan stands for the lost ranges, their bad blocks, the disks that have copies of them, and the disks
 * that do not answer.
 *
 * <h2>Making homes and ground agree</h2>
 *
 * <ul>
 *   <li>If an item is in two places, or not where its home says, the newest version stays.
 *   <li>A home's copy may have writes under way. One is finished only if it is proven to have been committed, and the
 *       ground would still remember any later write. Every other is called off. So ground that kept its majority keeps
 *       every saved write as it was. If lost ground may have saved such a write, its item is listed, and a put goes to
 *       the file of unsure items.
 *   <li>If the ground has missed a delete, the item is deleted again. That needs a trace of the delete: in the item's
 *       home, in a recent note on the ground, or as a dropped layer. Every range remembers the last 64 of those, and up
 *       to four homes keep each for good. With no trace, the item comes back.
 *   <li>In a drop that began on 0.4.0, each home has a point of its own. If that is lost, no disk may tell whether an
 *       item was written just before it or just after. Such an item stays, and is listed as having gone back.
 *   <li>If the newest version of an item is gone, {@code recover} looks for an older one. It searches the set-aside
 *       folders of the lost ranges' servers, and the kept rows of the ground that the item had left. What it finds gets
 *       a new version number.
 *   <li>A lagging copy's row at a bad block stays if the best copy shows that its item has not left. So does a row of
 *       the best copy at those keys, unless its item is known to have left. The block may have held a later write of
 *       either. So if no home and no up-to-date copy can tell, all those items are listed as having gone back, though
 *       most may be whole.
 *   <li>If an item has moved into a bad block, a lagging copy of the ground that it left puts it back at its old place.
 *   <li>A revived home takes the deadlines that it has missed from the ground. If the servers' clocks differ, each gets
 *       what fast ones may have gained since the home's copy, or with no copy since the item's last write. That is 5%
 *       of the time at most. An item that was written within a minute or so of some server's pause may get that pause
 *       too.
 *   <li>A patch that finds an older version than it was meant for is left out. A client that still waits for it gets
 *       {@code outcome_unknown}.
 * </ul>
 *
 * <h2>Unsure rows</h2>
 *
 * <p>A row goes to the file of unsure items, before its replica is replaced, if no disk can prove it either current or
 * obsolete:
 *
 * <ul>
 *   <li>a lagging replica's row that the best copy lacks, if the item's home is lost too, or the item has moved to
 *       ground that lost it;
 *   <li>the kept row of an item that has moved to lost ground, if the item's home has lost it too;
 *   <li>a put that was under way in a lost home's copy, and that lost ground may have saved. It may as well have been
 *       refused, or replaced by a later write;
 *   <li>an older row of an item whose home is lost, if the ground may have forgotten the item's delete;
 *   <li>a lagging copy's row at a bad block, if the best copy cannot show that the item has stayed there, and the
 *       item's home has no copy, only an equally old one, or a bad block there too.
 * </ul>
 *
 * <h2>Kept rows</h2>
 *
 * <p>A copy of a range for another replica takes all its kept rows. If the range's writes outrun that copy, the next
 * takes only 32 MiB of them, and the one after it 1 MiB, so that repairs end. So a run seeks a row that the range's
 * leader lacks on every other disk, and in every set-aside folder. A server that founds a range anew first takes the
 * rows that it lacks from the range's other voters, whose replicas it will replace. A lagging voter's row at an earlier
 * place is unsure.
 *
 * <h2>Memory</h2>
 *
 * <p>A server writes each range that it founds to its disk anew, 2 MiB at a time. Outside {@code memory.mb} it holds
 * the range's notes, the items that the end of its log names, and the names of the items that other copies lend for a
 * bad block. The command holds those names for all ranges, and those of the unsure items.
 */
package dev.meander.server.recovery.coordinator;
