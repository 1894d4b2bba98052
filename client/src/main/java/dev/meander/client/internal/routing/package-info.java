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
 */
package dev.meander.client.internal.routing;
