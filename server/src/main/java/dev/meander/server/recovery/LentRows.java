package dev.meander.server.recovery;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.StepService;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The items that older copies have at the keys of a bad block in the best one. The block may have held few of the rows
 * at those keys, and nobody knows which. So at each key the newer version is taken, and the comparison with the homes
 * then removes the items that had gone from there.
 */
final class LentRows {
    private record Id(Key key, byte[] name) {}

    private static final Comparator<Id> STORED_ORDER =
            Comparator.comparing(Id::key).thenComparing(Id::name, Arrays::compareUnsigned);

    private final NavigableMap<Id, byte[]> rows = new TreeMap<>(STORED_ORDER);

    void add(Change arrival) {
        ItemName name = ItemName.of(arrival.getName());
        rows.merge(new Id(StepService.keyOf(arrival), name.bytes()), GroundRows.of(name, arrival), LentRows::newer);
    }

    void clear() {
        rows.clear();
    }

    /** Passes a copy's rows on to the reader, with those lent for the span among them. May run on the disk's thread. */
    Disk.RowReader mergedInto(Disk.RowReader reader, Span span) {
        NavigableMap<Id, byte[]> left = new TreeMap<>(STORED_ORDER);
        left.putAll(rows.subMap(new Id(span.start(), new byte[0]), new Id(span.end(), new byte[0])));
        return new Disk.RowReader() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {
                Id id = new Id(key, name);
                pass(left.headMap(id));
                byte[] lent = left.remove(id);
                reader.row(key, name, lent == null ? value : newer(value, lent));
            }

            private void pass(Map<Id, byte[]> some) {
                some.forEach((id, row) -> reader.row(id.key, id.name, row));
                some.clear();
            }

            @Override
            public void end() {
                pass(left);
                reader.end();
            }

            @Override
            public boolean salvages() {
                return reader.salvages();
            }

            @Override
            public void skipped(Span keys) {
                reader.skipped(keys);
            }
        };
    }

    private static byte[] newer(byte[] one, byte[] other) {
        return Rows.version(other, 0) > Rows.version(one, 0) ? other : one;
    }
}
