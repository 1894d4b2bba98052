/**
 * Drops a layer with three log entries or fewer in each range, however many items it has.
 *
 * <ol>
 *   <li><b>Cut.</b> Each home logs a version. Its items of the layer up to that version are deleted from then on, as
 *       writes and gets see it. Their rows stay, so that a write of such a name still takes the old copy off the
 *       ground. The step ends when the ground has followed every change up to the cut.
 *   <li><b>Erase.</b> Each ground range is told all homes' cuts, removes the rows that are under them, and raises its
 *       floor to the highest, which keeps late steps from bringing any back.
 *   <li><b>Clear.</b> Each home removes its rows.
 * </ol>
 *
 * <p>So each item is deleted at one point in the order of its home, and until the drop ends it is as any delete that is
 * not yet acknowledged. No write waits for a drop.
 *
 * <p>Every step may come late or twice. A home knows a repeated cut by the drop's id, and refuses one that is older
 * than it remembers, as it does a write. So a {@link dev.meander.server.drop.DropRun} saves nothing, and its successor
 * starts from the beginning. A home whose cut stays uncleared asks for one, so a drop ends even if its client has gone.
 */
package dev.meander.server.drop;
