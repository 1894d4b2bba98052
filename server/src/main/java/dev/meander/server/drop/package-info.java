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
 *
 * <p>The home that owns the layer's key runs the drop, and cuts and clears <em>first</em>, before any other. Two things
 * follow.
 *
 * <ul>
 *   <li><b>No earlier drop outlives a later one.</b> A drop is reported as done only when the first home has cleared
 *       every drop that was named before its own cut there, and so all their cuts are made. One that was named, but
 *       has no cut there yet, never gets one: its caller, if there still is one, is given a new name, for which
 *       later drops wait a moment ({@link dev.meander.server.drop.Reservations}).
 *   <li><b>A drop reaches every home, however late.</b> While the first home has not cleared, no home has, so none has
 *       forgotten its cut. A home that finds the drop too old gives its highest version. If the first home has still
 *       not cleared after that, the cut is asked for again <em>since</em> that version. Any cut of the drop is cleared
 *       under a higher one, so the home can once more tell a repeat.
 * </ul>
 *
 * <p>A recovery may revive the first home with a cut that it had long cleared, or without one. It then vouches for nothing,
 * and other rules finish the drop.
 *
 * <ul>
 *   <li>Each home keeps the highest stamp of the drops whose cuts it has forgotten, or may have lost when it was revived
 *       itself. A drop above that is new to it.
 *   <li>A home that still cannot tell makes a <em>backdated</em> cut: at the drop's stamp, or at the end of the copy that
 *       it was revived from, if the drop was new to that. An earlier cut of the drop has taken all of that,
 *       so this does no harm twice. It spares what has been written since, so the drop is not reported
 *       as a success. The recovery makes these cuts before the revived homes take writes again.
 *   <li>The recovery also deletes the layer's items that such a home knows nothing of, where the ground has not erased the
 *       drop or any later one of the layer. Those were written before its end.
 *   <li>A drop that any ground has erased, or any home has cleared, has had all its cuts. The recovery itself deletes
 *       what a backdated cut would take from the revived homes, and such items too.
 * </ul>
 */
package dev.meander.server.drop;
