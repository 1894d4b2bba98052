/**
 * Creates and removes the replicas of one server. {@code Lifecycle} makes and removes them, {@code SplitMergeApplier}
 * carries out a committed split or merge, and {@code ReplicaAdmin} has what only a recovery may do. The package
 * {@code reconfig} has the protocols that decide those changes.
 *
 * <h2>Races</h2>
 *
 * <ol>
 *   <li><b>A server crashes just after a split.</b> It may have applied the split and not yet saved the new replicas. A
 *       vote of theirs would then be forgotten. So the parts take part in Raft only once a checkpoint holds them. They
 *       inherit their parent's lease, and answer searches meanwhile.
 *   <li><b>A replica misses a split, and has no leader to catch it up.</b> It still covers the keys of the new ranges,
 *       which may need this server's vote. It makes way for a copy of such a part, and keeps its own term and vote
 *       ({@code Displacement}).
 *   <li><b>A replica has logged a split, and not applied it.</b> It may be one of only two copies of the new ranges. A
 *       snapshot of what is left of its range, or its removal from that range, must not delete their rows
 *       ({@code PendingSplit}).
 *   <li><b>A step comes to a range that is frozen for a merge.</b> The merge takes less time than a search for another
 *       leader would. So the leader keeps the step waiting until the freeze ends ({@code core.Freeze}).
 * </ol>
 */
package dev.meander.server.range.lifecycle;
