/**
 * Which server to ask, when there is room to, and when to ask another. Not part of the client's API; used only on its loop.
 *
 * <h2>Overload</h2>
 *
 * <p>A server that is behind answers late, late answers bring retries, and retries take the time that replication needs.
 * Nothing then succeeds, even once the load has fallen. So <em>no attempt is free</em>: first tries, retries, hedges and
 * relayed requests all need room in a {@link dev.meander.client.internal.routing.Window}. A thread has these:
 *
 * <ul>
 *   <li>For each server, one each for reads, lookups, single writes, and the writes that must be sent until they are
 *       saved. With one window for all servers, the calls to a dead one would fill it, and a busy one would narrow it
 *       for the idle ones.
 *   <li>For a range, only while servers refuse its reads though they have time for others ({@code Crowds}).
 * </ul>
 *
 * <ol>
 *   <li>Only a useful reply widens a window. A replica without a lease replies at once, and would otherwise earn more
 *       requests the less it can answer.
 *   <li>A window follows the wait that the server reports, not the round trip. A far server, a cold disk or a large
 *       answer would otherwise close it for good.
 *   <li>A window below 1 is a pace. With a floor of one request, a thousand clients would still queue a thousand.
 *   <li>An attempt that takes long while its server is in time stops counting. Otherwise one range that waits for a
 *       leader would fill the window of its server's other ranges.
 *   <li>Calls without room wait ({@code Backlog}, and the lanes of writes), so a burst or a short failure refuses none.
 *       Only a backlog that stands for seconds is shed ({@code OverloadDetector}), and only while much of the load must be.
 *       Windows are stricter meanwhile, so a trickle of shed calls would otherwise keep itself going.
 * </ol>
 *
 * <p><em>Being late is not being broken.</em> A hedge or a relay goes only to a server that has been prompt, and spare pings
 * stop while any is late ({@code ExtraRequests}). Otherwise, when all are late, each one's silence would bring more work
 * to the others, who would fall silent in turn.
 *
 * <h2>Short-handed ranges</h2>
 *
 * <p>While one voter is away or cold, every call needs the slower of the other two ({@code Cluster.isShortHanded}). If that
 * one is held up, the range loses its leases or its leader for some seconds, and its servers refuse calls as if it had no majority or
 * too much load. The client can see that a majority lives, so such calls go on trying while they have time.
 *
 * <ul>
 *   <li>Only a few reads of a range that is out go round its replicas ({@code Outages}). One that is refused as a crowd's pays for
 *       each further try ({@code ExtraRequests}), so a true crowd is still shed.
 *   <li>A write stops with a fifth of its time left, so that it ends refused and not in doubt.
 * </ul>
 *
 * <h2>A server that fails</h2>
 *
 * <p>A server is <em>silent</em> while it owes a reply to a read or a ping and sends not a byte, so a large answer is
 * no evidence against it. The <em>allowed silence</em> is twice the time in which 98% of small answers come, and at
 * least 2 ms, or 25 ms for a later page. No read is hedged before twice its server's usual delay.
 *
 * <ul>
 *   <li><b>A server is silent for longer than allowed, or answers later reads and leaves one for four times as
 *       long:</b> Hedges: asks another replica too, unless that is just as silent or has lately been late, and cancels
 *       the loser. Replies that come all the same may add 2% to the bytes; past that there are no hedges.
 *   <li><b>Its silence or its usual delay is past the allowed silence:</b> Sends new reads elsewhere, and pings it
 *       after every fourth of them until it is fast again.
 *   <li><b>It is silent for 200 ms, and for three times its usual delay:</b> Moves the reads that wait on it, whatever
 *       the budget.
 *   <li><b>It is silent for 500 ms, or refuses connections:</b> Sends it only pings, and takes its writes to the next
 *       leader. If it still leads and a server that is prompt reaches it, they go through that one.
 *   <li><b>It says that it is loading, catching up or stopping:</b> Reads there only what no other replica serves.
 *   <li><b>It has been ready for under 20 s since a restart:</b> Sends it only copies of reads, and drops the replies,
 *       so that its code gets compiled. It gets real ones where fewer than two other replicas are fit.
 *   <li><b>All replicas of a range are loading:</b> Tries two reads a second, first where that range is loaded first.
 *       The others wait, and count against {@code maxReads}.
 *   <li><b>No replica of a range has a lease:</b> One read at a time goes round the replicas, at least five times a
 *       second, and the others wait until one succeeds.
 *   <li><b>A home has no leader:</b> Looks for one with a single write, and holds the others.
 * </ul>
 */
package dev.meander.client.internal.routing;
