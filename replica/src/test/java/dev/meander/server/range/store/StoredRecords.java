package dev.meander.server.range.store;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.storage.Changes;
import java.util.Map;
import java.util.TreeMap;

/** The records that checkpoints have left. */
final class StoredRecords implements Changes.Target {
    final Map<Long, byte[]> records = new TreeMap<>();
    int written;
    long writtenBytes;

    @Override
    public void putRecord(long id, byte[] value) {
        records.put(id, value);
        written++;
        writtenBytes += value.length;
    }

    @Override
    public void deleteRecord(long id) {
        records.remove(id);
    }

    @Override
    public void putRow(Key key, byte[] name, byte[] value) {}

    @Override
    public void deleteRow(Key key, byte[] name) {}

    @Override
    public void deleteRows(Span span) {}

    @Override
    public void cullRows(Span span, byte[] prefix) {}
}
