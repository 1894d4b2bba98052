/**
 * Decides when the replicas of a server work, so that they share its loop, its syncs and its packets.
 *
 * <p><b>Slices.</b> A server does its ranges' work in slices of 0.3 ms, and reads its input between them
 * ({@code ReplicaScheduler}). If it has no query threads, that input includes the queries. On a saturated loop the
 * slices grow, so that this work keeps a quarter of the time. The results still leave together, after 2 ms at the
 * latest.
 *
 * <p><b>Applying.</b> When a round has enough committed writes, each range's become a <em>job</em>. A helper thread
 * takes the round's jobs together, or up to three if it is large ({@code ParallelApply}). The loop goes on with Raft meanwhile, also for those ranges. Four
 * rules keep that safe:
 *
 * <ol>
 *   <li>An entry counts as applied, for leases and for its leader, only once the loop has finished its job. Searches may
 *       see its rows sooner, which is right for anything committed.
 *   <li>The loop gets a state from {@code Replica.state()}, which first finishes the replica's job.
 *   <li>A checkpoint, and whatever else adds to its changes, first finishes all jobs.
 *   <li>If the loop could reach the state in another way, as through a read from the disk or the history's log, the job is
 *       <em>exclusive</em>: the loop finishes it before it does anything else.
 * </ol>
 *
 * <p><b>Batching.</b> But for a crowd's, no write waits for others to join it, unless an operator asks for that or a peer straggles ({@code ProposalBatcher}).
 * A round takes all that has come during the last one. Messages leave when the loop has no more work, and a sync starts when the last one has ended.
 */
package dev.meander.server.range.schedule;
