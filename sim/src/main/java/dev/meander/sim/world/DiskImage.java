package dev.meander.sim.world;

import com.google.common.collect.Iterables;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.storage.HistoryEdit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a disk would hold after a loss of power. */
public final class DiskImage implements Changes.Target {
    /** Identifies a row, and sorts as rows are read. */
    public static final class RowId implements Comparable<RowId> {
        public final Key key;
        public final byte[] name;

        RowId(Key key, byte[] name) {
            this.key = key;
            this.name = name;
        }

        @Override
        public int compareTo(RowId other) {
            int byKey = key.compareTo(other.key);
            return byKey != 0 ? byKey : Arrays.compareUnsigned(name, other.name);
        }
    }

    private static final byte[] FIRST_NAME = {};

    private final TreeMap<RowId, byte[]> rows = new TreeMap<>();
    private final TreeMap<Long, byte[]> records = new TreeMap<>();
    /** The batches that no checkpoint has retired. The last of them has the number {@link #lastBatch}. */
    final List<byte[]> batches = new ArrayList<>();

    long lastBatch;

    /** The keys of blocks that fail their checksum, until they are erased. */
    final SpanSet badBlocks = new SpanSet();

    /** The pieces of the history file, by offset. */
    private final TreeMap<Long, ByteBuffer> history = new TreeMap<>();

    private boolean doubtfulTail;

    public DiskImage copy() {
        DiskImage copy = copyRows(Span.ALL);
        copy.records.putAll(records);
        copy.history.putAll(history);
        copy.batches.addAll(batches);
        copy.lastBatch = lastBatch;
        copy.doubtfulTail = doubtfulTail;
        return copy;
    }

    /** The span's rows are lost, and reading them fails. See also {@link SimDisk.Drive#damage}. */
    public void damage(Span span) {
        rows(span).clear();
        badBlocks.add(span);
    }

    /** Gives the reader the rows that are left. */
    void salvage(Span span, Disk.RowReader reader) {
        for (Map.Entry<RowId, byte[]> row : rows(span).entrySet()) {
            reader.row(row.getKey().key, row.getKey().name, row.getValue());
            if (reader.isFull()) {
                break;
            }
        }
        badBlocks.spans().stream().filter(span::overlaps).forEach(reader::skipped);
        reader.end();
    }

    public boolean isDamaged(Span span) {
        return badBlocks.overlaps(span);
    }

    /**
     * Only while no process uses it. The log's end fails its checksum: a write that was never synced, or with
     * {@code synced} the last one that was, unless a checkpoint has retired that.
     */
    public void tearLogTail(boolean synced) {
        doubtfulTail = true;
        if (synced && !batches.isEmpty()) {
            batches.removeLast();
            lastBatch--;
        }
    }

    public SortedMap<RowId, byte[]> rows(Span span) {
        return rows.subMap(new RowId(span.start(), FIRST_NAME), new RowId(span.end(), FIRST_NAME));
    }

    public SortedMap<Long, byte[]> records() {
        return records;
    }

    public long syncedBatches() {
        return lastBatch;
    }

    public Disk.Recovered recovered() {
        return new Disk.Recovered(new TreeMap<>(records), new ArrayList<>(batches), doubtfulTail);
    }

    DiskImage copyRows(Span span) {
        DiskImage copy = new DiskImage();
        copy.addRows(this, span);
        return copy;
    }

    void addRows(DiskImage other, Span span) {
        rows.putAll(other.rows(span));
        other.badBlocks.spans().forEach(badBlocks::add);
    }

    /** The span, widened to take in so many more rows on each side. */
    Span around(Span span, int more) {
        Key start = rows(new Span(Key.FIRST, span.start())).reversed().keySet().stream()
                .skip(more)
                .findFirst()
                .map(row -> row.key.next())
                .orElse(Key.FIRST);
        Key end = rows(new Span(span.end(), Key.END)).keySet().stream()
                .skip(more)
                .findFirst()
                .map(row -> row.key)
                .orElse(Key.END);
        return new Span(start, end);
    }

    /** The history file decays. */
    public void loseHistory() {
        history.clear();
    }

    /** One piece of it decays, which lies so far from its start (0) to its end (1). */
    public void damageHistory(double place) {
        if (!history.isEmpty()) {
            history.remove(Iterables.get(history.keySet(), (int) (place * (history.size() - 1))));
        }
    }

    byte[] readHistory(long offset, int length) {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        history.subMap(offset, offset + length)
                .forEach((at, piece) -> bytes.position((int) (at - offset)).put(piece.duplicate()));
        return bytes.array();
    }

    void append(long number, byte[] batch) {
        if (number > lastBatch) {
            batches.add(batch);
            lastBatch = number;
        }
    }

    void checkpoint(Changes changes, long retiredBatch) {
        changes.replay(this);
        for (HistoryEdit edit : changes.historyEdits()) {
            switch (edit) {
                case HistoryEdit.Append(long offset, ByteBuffer bytes) -> history.put(offset, bytes);
                case HistoryEdit.Delete(long start, long end) ->
                    history.subMap(start, end).clear();
            }
        }
        doubtfulTail = false;
        lastBatch = Math.max(lastBatch, retiredBatch);
        batches.subList(0, batches.size() - (int) (lastBatch - retiredBatch)).clear();
    }

    @Override
    public void putRow(Key key, byte[] name, byte[] value) {
        rows.put(new RowId(key, name), value);
    }

    @Override
    public void deleteRow(Key key, byte[] name) {
        rows.remove(new RowId(key, name));
    }

    @Override
    public void deleteRows(Span span) {
        badBlocks.remove(span);
        rows(span).clear();
    }

    @Override
    public void cullRows(Span span, byte[] prefix) {
        rows(span).keySet().removeIf(row -> Changes.startsWith(row.name, prefix));
    }

    @Override
    public void putRecord(long id, byte[] value) {
        records.put(id, value);
    }

    @Override
    public void deleteRecord(long id) {
        records.remove(id);
    }
}
