/**
 * The ranges that hold items by their position. {@code StepService} logs the steps that homes send, and
 * {@code GroundState} applies them: an arrival stores an item, and a departure replaces it with a note ({@code Notes}).
 * The package {@code home.write} tells what happens when steps come late or twice.
 *
 * <p><b>In memory,</b> each layer of a range is a tree of blocks of up to 64 items, from the module {@code index}. A
 * {@code Block} has its rows as a reply does ({@code RowGroup}), so an answer takes a few bulk copies. Beside them are
 * {@code Columns} of rounded positions, by which a search decides nearly all rows without reading them ({@code Ruler}).
 * Fields lie in a column of their own ({@code AttributeColumn}). Each node of the
 * tree has a summary of them, by which a search can skip it ({@code Summaries}), and a block has a short code for each
 * field of each row ({@code Sketches}). A range that does not fit holds only some {@code Pages}: see the package
 * {@code range.memory}.
 *
 * <p><b>New items</b> need no rows in memory. A home's leader marks the steps of names that it has no row for, and a
 * replica can then hand their rows straight to the checkpoint ({@code NewItemFilter}). So the ranges that a bulk import
 * finds empty leave memory. They are loaded once, in key order, when the import ends or something else needs them.
 */
package dev.meander.server.ground;
