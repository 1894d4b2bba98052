package dev.meander.client;

import dev.meander.geo.Circle;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item of a chunk with its distance, for sorting. */
final class Row {
    /** The memory that sorting takes for each row. */
    static final int BYTES = 56;

    /** How an answer is listed. */
    private static final Comparator<Row> LISTING = (a, b) ->
            a.distanceMeters != b.distanceMeters ? Double.compare(a.distanceMeters, b.distanceMeters) : byName(a, b);

    /** How a limit cuts: as the servers cut, who read a pile in the order of its keys. */
    static final Comparator<Row> CUTTING = (a, b) -> {
        if (a.distanceMeters != b.distanceMeters) {
            return Double.compare(a.distanceMeters, b.distanceMeters);
        }
        int byKey = a.key().compareTo(b.key());
        return byKey != 0 ? byKey : byName(a, b);
    };

    final Chunk chunk;
    final int at;
    final int idAt;
    final int valueAt;
    final double distanceMeters;
    private @Nullable ItemName name;
    private @Nullable Key key;

    private Row(Chunk chunk, int at, int idAt, int valueAt, double distanceMeters) {
        this.chunk = chunk;
        this.at = at;
        this.idAt = idAt;
        this.valueAt = valueAt;
        this.distanceMeters = distanceMeters;
    }

    static void addAll(Chunk chunk, Circle centre, List<Row> into) {
        byte[] rows = chunk.rows;
        int idAt = chunk.idsAt;
        int valueAt = chunk.valuesAt;
        for (int i = 0; i < chunk.count; i++) {
            int at = chunk.headerAt(i);
            into.add(new Row(chunk, at, idAt, valueAt, centre.distanceMeters(Rows.lat(rows, at), Rows.lon(rows, at))));
            idAt += Rows.idBytes(rows, at);
            valueAt += Rows.valueBytes(rows, at);
        }
    }

    /**
     * The rows in the order of an answer. Sorting longs is several times faster, and leaves only near ties to compare.
     */
    static List<Row> listed(List<Row> rows) {
        long indexMask = -1L >>> Long.numberOfLeadingZeros(rows.size() | 1);
        long[] keys = new long[rows.size()];
        Arrays.setAll(keys, i -> (Double.doubleToRawLongBits(rows.get(i).distanceMeters + 0.0) & ~indexMask) | i);
        Arrays.sort(keys);
        Row[] sorted = new Row[keys.length];
        for (int from = 0, to = 0; from < keys.length; from = to) {
            for (; to < keys.length && (keys[to] ^ keys[from]) <= indexMask; to++) {
                sorted[to] = rows.get((int) (keys[to] & indexMask));
            }
            if (to - from > 1) {
                Arrays.sort(sorted, from, to, LISTING);
            }
        }
        return Arrays.asList(sorted);
    }

    ItemName name() {
        if (name == null) {
            name = ItemName.of(chunk.layerBytes(), Arrays.copyOfRange(chunk.rows, idAt, idEnd()));
        }
        return name;
    }

    Key key() {
        if (key == null) {
            key = name().groundKey(Geo.cell(Rows.lat(chunk.rows, at), Rows.lon(chunk.rows, at)));
        }
        return key;
    }

    private int idEnd() {
        return idAt + Rows.idBytes(chunk.rows, at);
    }

    private static int byName(Row a, Row b) {
        return a.chunk.layer.equals(b.chunk.layer)
                ? Arrays.compareUnsigned(a.chunk.rows, a.idAt, a.idEnd(), b.chunk.rows, b.idAt, b.idEnd())
                : Arrays.compareUnsigned(a.chunk.layerBytes(), b.chunk.layerBytes());
    }
}
