package dev.meander.sim.cluster;

import com.google.common.collect.Sets;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.sim.world.Violation;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.WireIndex;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads the disks of a cluster at rest: each item has the entries of its values. Only a put that faults have delayed may leave one more,
 * so those are counted, and fail a run without faults.
 */
final class EntryCheck {
    private record Entry(ItemName name, Key key) {}

    private EntryCheck() {}

    static void check(SimCluster cluster, List<WireIndex> indexes) {
        List<IndexEntries> all = indexes.stream().map(IndexEntries::new).toList();
        Set<Entry> owed = new HashSet<>();
        Set<Entry> stored = new HashSet<>();
        for (RangeDescriptor range : cluster.ranges(Span.GROUND)) {
            cluster.holders(range).getFirst().drive.image.rows(Wire.span(range)).forEach((row, value) -> {
                ItemName name = new ItemName(row.name);
                if (IndexEntries.isEntry(row.name)) {
                    stored.add(new Entry(name, row.key));
                } else if (GroundRows.isItem(row.name)) {
                    all.forEach(index -> owe(index, name, value, owed));
                }
            });
        }
        Set<Entry> stale = Sets.difference(stored, owed);
        if (!stored.containsAll(owed)) {
            throw new Violation("missing entry", "no range has " + Sets.difference(owed, stored) + " of " + indexes);
        }
        if (!stale.isEmpty() && cluster.world.counts().containsKey("run.without-faults")) {
            throw new Violation("stale entry", "no item has " + stale + " of " + indexes);
        }
        cluster.world.count("check.entries", owed.size());
        cluster.world.count("check.stale-entries", stale.size());
    }

    private static void owe(IndexEntries index, ItemName item, byte[] row, Set<Entry> owed) {
        Object value =
                Attributes.fields(row, Rows.attributesAt(row), row.length).get(index.index.getField());
        if (value != null && item.layer().equals(index.index.getLayer())) {
            ItemName name = index.nameOf(Rows.id(row, 0));
            owed.add(new Entry(name, name.groundKey(index.cellOf(value))));
        }
    }
}
