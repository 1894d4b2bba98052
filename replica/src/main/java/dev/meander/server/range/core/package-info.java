/**
 * One replica of one range. A {@code Replica} has a Raft member and the state that its log has made. While it leads, a
 * {@code Leadership} follows each proposal until it is complete, and starts splits, moves and merges.
 * {@code RaftOutput} takes what Raft emits to the disk and the peers, and {@code Applier} applies committed entries.
 * These classes see their server only as a {@code ReplicaHost}.
 *
 * <p><b>Early commit.</b> A ground leader tells its followers when it has synced an entry, so that each can commit it
 * as soon as its own sync ends ({@code raft.Offers}). Where a round trip takes over 1 ms, and longer than a sync,
 * leaders also save messages in two ways:
 *
 * <ol>
 *   <li>Any leader syncs an entry before sending it, so that one message carries both the entry and that news. A
 *       follower's acknowledgement then says that it has applied the entry too.
 *   <li>A home's second follower gets its entries only once a tick.
 * </ol>
 */
package dev.meander.server.range.core;
