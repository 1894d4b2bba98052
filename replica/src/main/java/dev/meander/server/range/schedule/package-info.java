/**
 * Decides when the replicas of a server work, so that they share its loop, its syncs and its packets.
 *
 * <p><b>Slices.</b> A server does its ranges' work in slices of 0.3 ms, and reads its input between them
 * ({@code ReplicaScheduler}). If it has no query threads, that input includes the queries. On a saturated loop the
 * slices grow, so that this work keeps a quarter of the time. The results still leave together, after 2 ms at the
 * latest.
 *
 * <p><b>Applying.</b> When several ranges have committed entries in one round, up to three more threads apply them
 * beside the loop, and the loop waits for those threads ({@code ParallelApply}). Each thread works on one range at a
 * time.
 *
 * <p><b>Batching.</b> But for a crowd's, there is only one place where a write waits for others to join it ({@code ProposalBatcher}).
 * While writes overlap, leaders propose only at multiples of 2 ms ({@code replication.pace-us}) on the version clock.
 * All servers share that clock, so a range logs one entry in each period. The period doubles, twice at most, while
 * entries take six periods or more. A lone writer never waits. Nor does the ground of a server of four cores or more,
 * while entries take under three periods. Messages leave when the loop has no more work, and a sync starts when the last
 * one has ended.
 */
package dev.meander.server.range.schedule;
