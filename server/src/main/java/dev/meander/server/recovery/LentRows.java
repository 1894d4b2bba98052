package dev.meander.server.recovery;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.StepService;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The items that older copies have at the keys of a bad block in the best one. The block may have held few of the rows
 * at those keys, and nobody knows which. So at each key the newer version is taken, and the comparison with the homes
 * then removes the items that had gone from there. The block may also have hidden older rows of the best copy, so those
 * that are known to have gone are left out.
 */
final class LentRows {
    private final RowTable rows = new RowTable();
    private final RowTable gone = new RowTable();
    private final Set<ByteString> spares = new HashSet<>();

    void add(Change arrival) {
        ItemName name = ItemName.of(arrival.getName());
        Key key = StepService.keyOf(arrival);
        RowTable table = arrival.getDeleted() ? gone : rows;
        table.putRow(key, name.bytes(), newer(GroundRows.of(name, arrival), table.take(key, name.bytes())));
        if (arrival.hasOrigin()) {
            spares.add(arrival.getName());
        }
    }

    /** Whether the item was lent because its row at a later place is lost. */
    boolean isSpare(ByteString name) {
        return spares.contains(name);
    }

    void clear() {
        rows.deleteRows(Span.GROUND);
        gone.deleteRows(Span.GROUND);
        spares.clear();
    }

    /** Passes a copy's rows on to the reader, with those lent for the span among them. May run on the disk's thread. */
    Disk.RowReader mergedInto(Disk.RowReader reader, Span span) {
        RowTable left = rows.copyOf(span);
        RowTable denied = gone.copyOf(span);
        return new Disk.RowReader() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {
                left.passBefore(key, name, reader);
                byte[] last = denied.take(key, name);
                if (last == null || Rows.version(last, 0) < Rows.version(value, 0)) {
                    reader.row(key, name, newer(value, left.take(key, name)));
                }
            }

            @Override
            public void end() {
                left.passAll(reader);
                reader.end();
            }

            @Override
            public boolean isFull() {
                return reader.isFull();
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

    static byte[] newer(byte[] one, byte @Nullable [] other) {
        return other != null && Rows.version(other, 0) > Rows.version(one, 0) ? other : one;
    }
}
