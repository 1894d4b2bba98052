/**
 * The barrier for disk snapshots. It keeps every item and every range's servers as they are, so that disks which are
 * copied at different moments hold one state of the cluster. Reads go on.
 *
 * <p>A range's part in a barrier is in its descriptor ({@link dev.meander.server.reconfig.Barriers}). So it outlasts
 * restarts and changes of leader, needs only a majority, and is on every copy of the range.
 *
 * <ol>
 *   <li><b>Pause.</b> Each home refuses new writes and drops, and finishes those that it has logged.
 *   <li><b>Mark.</b> Each ground range logs the barrier's mark, and then each home that has stayed paused does. A
 *       marked range logs no change of an item, and begins no move, split or merge. A move that is under way goes on,
 *       since it leaves the range on most of its servers.
 *   <li><b>Check.</b> Once the snapshots are taken, every range must still have the mark. None gets it back after
 *       losing it, so all had it throughout.
 *   <li><b>Release.</b> Each range logs that the barrier is over. It also does so by itself when the barrier
 *       <em>lapses</em>, at a deadline on the version clock. A clock that leaps ahead only makes the check fail.
 * </ol>
 *
 * <p>Invariant: a copy whose log ends with the mark in force has exactly the range's items at the barrier. So copies of
 * all ranges with one mark are one state, which is how a recovery tells them from other restored disks.
 *
 * <p>After a restore some ranges may serve, while others wait for a recovery. The first must keep their marks for it,
 * however late it comes. A server cannot tell a restore from a restart, so after a start it lets no barrier lapse until
 * it has seen the whole cluster serve, has been told to begin one, or has found a server that has run since this one began.
 */
package dev.meander.server.barrier;
