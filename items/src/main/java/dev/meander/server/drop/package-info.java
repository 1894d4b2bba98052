/**
 * Drops a layer with three log entries or fewer in each range, however many items it has. A drop is one fact: <em>this
 * layer is deleted up to version V</em>. V is its <b>cut</b>.
 *
 * <ol>
 *   <li><b>Ask.</b> Every range says that it could take a step, so a drop closes no layer during an outage that has
 *       already begun.
 *   <li><b>Close.</b> Each home refuses the layer's writes, and gives its highest version once the ground has followed
 *       all that it had taken.
 *   <li><b>Cut.</b> V is the highest of those. Each home logs it, and from then on gives out only higher versions.
 *   <li><b>Erase.</b> Each ground range removes the layer's rows up to V, and raises its floor to V, which keeps late
 *       steps from bringing any back.
 *   <li><b>Clear.</b> Each home removes its rows up to V, and takes the layer's writes again.
 * </ol>
 *
 * <p>All homes are closed at the moment when V is chosen. So every write before the drop has a version up to V, and
 * every write after it a higher one. The last three steps only apply that fact, and may come late or twice.
 *
 * <p>The home that owns the layer's key, its <b>own home</b>, runs the drop. It closes first, cuts first and clears
 * last, and has one drop of a layer under way at a time. Its log thus says how far the drop is, and all else follows.
 *
 * <ul>
 *   <li><b>A drop ends without its client.</b> Whoever leads the own home carries on with it. A long drop logs
 *       there which keys have taken its present step, so that changes of leader do not keep its layer closed.
 *   <li><b>No layer stays closed.</b> A late step may close a home again. So each home that is closed asks the own home,
 *       and clears by itself if that does not have the drop under way.
 *   <li><b>Drops starve no write.</b> A floor refuses the steps of all layers, which then get newer versions. While a home
 *       has a change that was refused twice, it lets no drop ask or close.
 *   <li><b>A late request deletes nothing more.</b> A drop gets a stamp before it starts. It never begins once a drop of
 *       the layer with as high a stamp has: that one chooses its cut after this one was asked for, and so does its work.
 *       Nor does it begin if it is older than the own home remembers.
 *   <li><b>A recovery makes a drop whole, or calls it off.</b> It applies every cut that any range knows of. A drop with no
 *       cut has deleted nothing, and is called off, since it may have ended in history that is lost.
 * </ul>
 *
 * <p>{@link dev.meander.server.drop.Version2Drops} finishes the drops that a folder of 0.4.0 has under way.
 */
package dev.meander.server.drop;
