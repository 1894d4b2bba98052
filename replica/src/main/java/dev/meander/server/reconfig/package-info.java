/**
 * How a range changes its members and its borders. Each protocol is a state machine whose state is the range's
 * replicated descriptor, so a new leader carries on where the last stopped. Nothing here does I/O: a leader passes in
 * the descriptor and what it knows, and gets back a {@link dev.meander.server.reconfig.Action} to take. It takes the next
 * only once it has applied the last.
 *
 * <h2>Move ({@link dev.meander.server.reconfig.ReplicaMove})</h2>
 *
 * Members change only through Raft's joint configuration, so any two successive quorums meet. A replica is removed only
 * when it is off the list of readers, which it leaves only when it can hold no lease. So a removed replica never
 * answers.
 *
 * <h2>Split ({@link dev.meander.server.reconfig.RangeSplit})</h2>
 *
 * One entry names all the parts, and each replica makes them when it applies it. A part starts with its parent's
 * readers, so its first leader waits for the parent's leases as for those of any earlier term.
 *
 * <h2>Merge ({@link dev.meander.server.reconfig.RangeMerge})</h2>
 *
 * The left range absorbs its right neighbour, which has its replicas on the same servers.
 *
 * <ol>
 *   <li>The left range logs an <em>intent</em> that names one generation of the right. Its members are now fixed.
 *   <li>The right range logs a <em>freeze</em>, from that generation only, and proposes no write after it.
 *   <li>Each server reports once the freeze is on its disk. With <em>all</em> reports the left range logs the merge. So
 *       every replica that applies it has the right range's final rows beside it, also after a crash.
 *   <li>Or the left range logs that it abandons the intent, and only then has the right one <em>thaw</em>. The left log
 *       holds one of the two, so no range is both thawed and absorbed. A thaw raises the generation even of a range that
 *       never froze, so a late request to freeze finds it changed.
 * </ol>
 *
 * The merged range's writes wait only for the left range's leases. So a frozen replica answers only while the left one
 * beside it holds a lease too and has not passed the intent's generation.
 */
package dev.meander.server.reconfig;
