/**
 * The planner: a pure function from cluster state to orders.
 *
 * <p>{@code docs/placement.md} has what an operator sees. These are the thresholds behind it.
 *
 * <h2>Reports</h2>
 *
 * <p>Each server sends the control range's leader the loads of the ranges that it leads, and the descriptors that have
 * changed. It does so every 0.5 s below 250 servers, every 0.8 s among 400, and every 2 s from 1,000 on. A silent
 * control leader is replaced after about 1, 2 and 5 s at those sizes. A split, a finished move or a new leader is
 * reported at once, and a server with over twice the mean work reports every 0.5 s. The leader plans on a thread of its
 * own, so a round holds up no report.
 *
 * <p>A server has one report under way at a time. From 50 servers on, it rests after one that took over 30 ms, and the
 * longer the more servers there are. So a leader that is short of processor time gets fewer reports and plans more
 * slowly, but keeps leading. It answers 16 reports in a turn of its loop, so that heartbeats do not wait for all of
 * them. A late report is not sent again for 40 ms times the number of servers, unless the leader changes, or another
 * server's later report has been answered. It then goes through that server.
 *
 * <p>From 17 servers on, the answer to a report also names the servers whose ground may be unable to take writes. So a
 * home need not ask a range that it has not called lately before it logs a write.
 *
 * <h2>The score</h2>
 *
 * <p>Each round of planning sets a goal for every range and orders as many steps towards the goals as the servers can
 * take. A server hands a patch of neighbouring ranges to another when that lowers one score by more than the price of
 * copying. The score counts these, each from the point that is given:
 *
 * <ul>
 *   <li><b>Neighbours that share few servers:</b> points 500 m to 12 km around each range, weighted by its size and
 *       searches.
 *   <li><b>Size:</b> more than 5% from a server's share, and steeply from 15% above it.
 *   <li><b>Usual work, over the last minute, up to three times what a range's size explains:</b> more than 30% of a
 *       mean server's above its share, and steeply from 85%.
 *   <li><b>Peers: the servers with which one shares a range, and which its restart disturbs:</b> the eighth peer.
 * </ul>
 *
 * <p>Work is estimated from writes, measured search time and the bytes of answers, and matters little below
 * {@code placement.busy-ms}. A server sends and receives about three full ranges at once, or ten for repairs and
 * surges. A range that has moved four times within about two minutes rests.
 *
 * <p>The percentages are for a mean server, and grow or shrink with a server's cores.
 *
 * <p>Work beyond three times what a size explains is a crowd's. The score leaves it out, and does not move the ranges
 * that hold it.
 *
 * <p>Each server holds adjacent homes, so that it has few peers. {@code placement.busy-ms} is for a mean server of two
 * cores. Where all work is searches, it counts 5 times on four cores and 13 times on eight or more. Where all is
 * writes, it counts 2 and 4 times.
 *
 * <h2>Crowds</h2>
 *
 * <ol>
 *   <li>Once a range gets more than one write in a round trip between servers, homes gather their writes for it. Each
 *       waits one round trip for every server past the third, and 150 ms at most. If that is over 24 ms, the range and
 *       the homes also log these writes only about three times in that time. A move between two such ranges waits
 *       twice. A client whose writes take over 10 ms gathers them too, for 20 ms at most. Over 40 servers form 20
 *       groups, and one server of each group passes the group's writes on to a leader. The wait is then 20 round trips
 *       at each hop.
 *   <li>A range whose writes and searches pass {@code range.hot-writes} and {@code range.hot-read-ms} (their shares add
 *       up) for half a second splits, and its three servers take turns to lead the pieces. It cuts at the keys lately
 *       written and the centres lately searched, also inside one coordinate. Load that has risen on much of a server's
 *       ground at once must last 5 s, and a single gust of writes splits nothing. The crowd's servers hand over the
 *       leadership of their other ranges.
 *   <li>A server is <b>short</b> if it has no room for its crowds to grow by 40%, or to double while they are new. Half
 *       of them then move, in one stretch, to three other servers. Those must have room, must not have been kept from
 *       running in the last 20 s, and must end up with less of the crowds than it had, so steady traffic cannot keep
 *       pieces moving. The servers are measured again 3 s after the move. A crowd that is still one range is split
 *       first. Other copies from or to a new crowd's servers wait, unless they are repairs.
 *   <li>Neighbours that have been cool for {@code merge.after-ms}, and together fill at most 80% of a range, move onto
 *       the same servers and merge. They wait while a range beside them is in a new surge.
 * </ol>
 *
 * <p>Writes to the right half of a merge wait for one checkpoint. A merge begins only while both leaders reach all
 * their followers. One that has not finished after 1.5 s is given up, and not tried again for 15 s.
 *
 * <p>On machines of one or two cores a crowd's growth counts twice, since the kernel, the disk and the collector use
 * the same cores. On those of two, a new crowd is halved as soon as it has about 12,000 writes a second. A server of
 * two cores or more keeps a crowd of under a fifth of a core's work.
 *
 * <p>A server is as busy as the highest of these measures, once that has lasted 2 s. Each is given with the value at
 * which the server is full:
 *
 * <ul>
 *   <li><b>The processor time of its loop. On a machine of one or two cores, other programs and the kernel count
 *       too:</b> One core.
 *   <li><b>The share of its timers that fire late:</b> All.
 *   <li><b>The processor time of its query threads:</b> 75% of its cores past two.
 *   <li><b>How much longer than usual the round trip to a usual peer takes:</b> 20 ms.
 *   <li><b>The time that a crowd's entries take beyond two usual round trips, if it leads 2,500 of their steps a
 *       second:</b> 50 ms.
 *   <li><b>The estimated work of its ground:</b> Ten times {@code placement.busy-ms}, with searches shared among the
 *       cores past two.
 * </ul>
 *
 * <p>Searches are refused only for what searches cause:
 *
 * <ul>
 *   <li><b>Reads queue on a server:</b> Each range's searches have a queue of their own. They are refused after 50 ms
 *       in it, once it has not been empty for half a second or the thread is already refusing reads for their wait.
 *   <li><b>The round trip to a usual peer takes 60 ms longer than usual, and a crowd's searches are half of the
 *       server's work:</b> A growing share of those, up to 95%, is refused, so that leases, leaders and moves survive.
 * </ul>
 *
 * <p>Searches whose circle covers the whole crowd ask every piece. That part of the work is no reason to split or move,
 * and a crowd of which it is the larger part spreads no further.
 *
 * <h2>Layouts</h2>
 *
 * <p>With more than 32 servers, a range is cut 16 ways, and each piece moves to its own servers before it is cut again.
 * Items start to flow once all cuts are made and, beyond the first 200 ranges, at most one in 20 is still moving or
 * changing its leader. A layout makes no replicas once the servers have 1,200 each.
 */
package dev.meander.placement;
