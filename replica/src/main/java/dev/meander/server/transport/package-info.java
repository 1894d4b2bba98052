/**
 * The batches between two servers, and what each learns from them of the other: whether it is alive, has room and means
 * to stay. It knows nothing of replicas.
 *
 * <h2>Failures</h2>
 *
 * <ol>
 *   <li><b>A leader's server falls silent.</b> Servers that share a range send each other a batch at least every 0.3 s.
 *       A follower seeks election after 0.9 to 1.1 s without one. It waits up to 1 s longer if that server has been
 *       late in the last 10 s ({@code Peer}). Another follower grants its vote after only 0.7 s of silence, since it
 *       may have heard the leader up to 0.3 s later.
 *   <li><b>The follower's own loop stalls.</b> Silence is counted in ticks, and a stall counts as one tick. So the
 *       follower does not blame its leader. Nor does a leader blame its readers, or a home its ground: their patience runs
 *       from the end of the stall ({@code Peers.wokeNanos}).
 *   <li><b>A reader dies, be it leader or follower.</b> With the default settings, writes wait about 1.45 s, since its
 *       leases must run out. It stays on the list of readers for 2.1 s, in case it is only late.
 *   <li><b>A server gets too little processor time.</b> It is a <em>straggler</em> if its loop has work and no
 *       processor for five times as long as those of three quarters of its peers ({@code Starvation}). It hands over the
 *       ranges that it leads, and gets no leases. Of servers that share a range, only one does so at a time.
 *   <li><b>A server's packets all come late.</b> It is a straggler too, once its round trips to all peers keep taking
 *       over 0.3 s.
 *   <li><b>A server is behind, and its ranges cannot do without it,</b> as when a zone is away. Once round trips take 40 ms,
 *       the two servers send each other three batches in each, however much they have to say. Otherwise its queue of packets
 *       grows until no election ends in time, and each failed election adds to it.
 *   <li><b>One link is broken, and both servers run.</b> The caller pings the other server through third ones. If one
 *       of those gets an answer, it passes the calls on until the direct link works again ({@code Detour},
 *       {@code Relay}). Homes do so on their way to the ground, and servers for their reports to the control range
 *       ({@code ControlLink}). Clients do so for writes ({@code LeaderSearch}), and for reads when no reader of a range
 *       is in reach.
 * </ol>
 */
package dev.meander.server.transport;
