package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Area;
import java.util.ArrayList;
import java.util.List;

/** The rows of an answer that is given whole. */
final class CollectedRows extends DistinctRows {
    final List<Chunk> all = new ArrayList<>(2);

    CollectedRows(Scope scope, Area area) {
        super(scope, area);
    }

    @Override
    protected void deliver(List<Chunk> chunks) {
        all.addAll(chunks);
    }

    @Override
    public boolean keepsRows() {
        return true;
    }
}
