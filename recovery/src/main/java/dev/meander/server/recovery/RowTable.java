package dev.meander.server.recovery;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Rows in memory, in the order in which a disk gives them. */
final class RowTable implements Changes.Target {
    private static final byte[] FIRST_NAME = {};

    @SuppressWarnings("ArrayRecordComponent") // Only ever compared by the table's order.
    private record Id(Key key, byte[] name) {}

    private final TreeMap<Id, byte[]> rows =
            new TreeMap<>(Comparator.comparing(Id::key).thenComparing(Id::name, Arrays::compareUnsigned));

    RowTable copyOf(Span span) {
        RowTable copy = new RowTable();
        copy.rows.putAll(within(span));
        return copy;
    }

    /** Removes the row, and gives its value. */
    byte @Nullable [] take(Key key, byte[] name) {
        return rows.remove(new Id(key, name));
    }

    /** Moves the rows that come before that one to the reader. */
    void passBefore(Key key, byte[] name, Disk.RowReader reader) {
        pass(rows.headMap(new Id(key, name)), reader);
    }

    void passAll(Disk.RowReader reader) {
        pass(rows, reader);
    }

    private static void pass(Map<Id, byte[]> some, Disk.RowReader reader) {
        some.forEach((id, value) -> reader.row(id.key, id.name, value));
        some.clear();
    }

    private SortedMap<Id, byte[]> within(Span span) {
        return rows.subMap(new Id(span.start(), FIRST_NAME), new Id(span.end(), FIRST_NAME));
    }

    @Override
    public void putRow(Key key, byte[] name, byte[] value) {
        rows.put(new Id(key, name), value);
    }

    @Override
    public void deleteRow(Key key, byte[] name) {
        rows.remove(new Id(key, name));
    }

    @Override
    public void deleteRows(Span span) {
        within(span).clear();
    }

    @Override
    public void cullRows(Span span, byte[] prefix) {
        within(span).keySet().removeIf(id -> Changes.startsWith(id.name, prefix));
    }

    @Override
    public void putRecord(long id, byte[] value) {
        throw new IllegalStateException("a range's state writes only rows");
    }

    @Override
    public void deleteRecord(long id) {
        throw new IllegalStateException("a range's state writes only rows");
    }
}
