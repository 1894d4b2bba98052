package dev.meander.server.ground;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ItemName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the rows that a step needs, and reads them.
 *
 * <p>Invariant: what a step does never depends on what its replica has in memory. So each key that {@link #addKeys} names is in a page
 * while the step is taken, unless the {@link NewItemFilter} admits the step, and so knows what that key holds.
 */
record StepRows(Span span, Pages pages, NewItemFilter newItems) {
    /** Those of the range's keys that the step may read or write. */
    void addKeys(ChangeRecord step, List<Key> keys) {
        if (step.isShapeStep() && !ShapeSteps.actionOf(step).hasShowRow()) {
            return;
        }
        ItemName name = step.name();
        Key to = name.groundKey(step.cell());
        Key from = name.groundKey(step.origin());
        if ((step.arrives() || step.isPatch()) && span.contains(to)) {
            keys.add(to);
        }
        if ((step.hasOrigin() || !step.arrives()) && span.contains(from)) {
            keys.add(from);
        }
    }

    boolean owns(ChangeRecord step, long cell) {
        return span.contains(new Key(cell, step.hash()));
    }

    /** The row of the step's item at one of those keys. */
    byte @Nullable [] at(ChangeRecord step, long cell) {
        if (pages.isWhole() || pages.has(new Key(cell, step.hash()))) {
            return pages.indexAt(cell, step.name()).get(cell, step.name());
        }
        checkState(newItems.admits(step), "a step reads a key that is absent");
        return newItems.hasTaken(step) ? step.row() : null;
    }
}
