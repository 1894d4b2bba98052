/**
 * Stored shapes. "Which shapes contain this point" must be answered by the one range that owns the point, however large the shapes are.
 *
 * <p>A shape is an ordinary item, whose row holds its outline ({@link dev.meander.protocol.Outlines}). Beside that, each ground range that it
 * reaches has a {@code Piece} of it: its fields, and the cells of its {@link dev.meander.geo.Tiling} that lie there. {@code RangeShapes}
 * holds a range's pieces, and {@code Spread} takes them there.
 *
 * <p>Invariant: once a change of an item is acknowledged, every piece of its shape is in place, and no older piece is left. Until then,
 * each leaf cell has the old piece or the new one.
 *
 * <ol>
 *   <li><b>Pieces go first, and the item's own row last.</b> The ground refuses a step that would store or discard a shape, unless the step
 *       says that it is <em>spread</em>. So the home need not know which items are shapes, and the old row is there for as long as any of
 *       its pieces. A new leader reads it again and repeats all. The other way round, a crash would lose the only record of where the old pieces are.
 *   <li><b>The new pieces go before the old ones are removed.</b> Otherwise a point that is in both outlines would for a moment be in neither.
 *   <li><b>A piece speaks for a span of leaves, and replaces older pieces only there.</b> A range may have merged since the home cut the
 *       pieces, and the rest of it has yet to get its own.
 *   <li><b>A split cuts the pieces that it passes through.</b> A piece is stored at its first leaf, so the higher part would otherwise not have it.
 *   <li><b>A removal leaves a tombstone,</b> which stops an older piece that comes late. It is forgotten with the notes of its time, and the
 *       range's <em>floor</em> of pieces then rises.
 *   <li><b>A piece at or below the floor needs a ticket.</b> It may be late, or only slow. The refusal names the floor. The home confirms that it still
 *       leads, so the change is still the item's last, and sends the piece again with that floor. Any tombstone that could stop it is made
 *       after that, and forgetting it raises the floor, which voids the ticket.
 *   <li><b>A recovery makes all pieces anew,</b> from the rows that are left, while every home is held. A lost range may lack pieces of any
 *       shape, and any range may have pieces of a lost write.
 * </ol>
 *
 * <p><b>In memory</b> a small piece takes several times its size on the disk. That counts in the range's size, and so in its splits,
 * merges, placement and loads. When memory is short a range keeps only where each piece lies ({@code Pieces}). A new shape then needs no
 * read, and a change or a lookup reads only the pieces that it meets ({@code PieceReads}).
 */
package dev.meander.server.shape;
