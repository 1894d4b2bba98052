package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The difference between two checkpoints, in order. Rows are items and homes; records are everything else. */
public final class Changes {
    private static final int FIRST_CHUNK_BYTES = 4096;

    /** Below the size at which G1 gives an array regions of its own. */
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private static final int STEP_BYTES = 64;

    /** Takes the changes in order. A row is identified by its key and name together. */
    public interface Target {
        void putRow(Key key, byte[] name, byte[] value);

        void deleteRow(Key key, byte[] name);

        void deleteRows(Span span);

        void putRecord(long id, byte[] value);

        void deleteRecord(long id);
    }

    /** A change other than a row's, and how many row changes came before it. */
    private record Step(int rowsBefore, Consumer<Target> change) {}

    // Row changes outlive several young collections, so they are packed rather than kept as objects.
    private final List<RowBlock> chunks = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private int rows;
    private long bytes;

    /** Copies both arrays. */
    public void putRow(Key key, byte[] name, byte[] value) {
        putRow(key, name, value, 0, value.length);
    }

    /** Copies the name, and the value from a part of a larger array. */
    public void putRow(Key key, byte[] name, byte[] source, int offset, int length) {
        reserve(name.length + length).put(key, name, source, offset, length);
    }

    public void deleteRow(Key key, byte[] name) {
        reserve(name.length).delete(key, name);
    }

    public void deleteRows(Span span) {
        add(0, target -> target.deleteRows(span));
    }

    /** Keeps the array, which must not change afterwards. */
    public void putRecord(long id, byte[] value) {
        add(value.length, target -> target.putRecord(id, value));
    }

    public void deleteRecord(long id) {
        add(0, target -> target.deleteRecord(id));
    }

    /** Takes over the other's changes, without copying. It must not be used again. */
    public void addAll(Changes other) {
        other.steps.forEach(step -> steps.add(new Step(rows + step.rowsBefore, step.change)));
        chunks.addAll(other.chunks);
        rows += other.rows;
        bytes += other.bytes;
    }

    /** Roughly the memory held; 0 only when there is no change. */
    public long bytes() {
        return bytes;
    }

    public void replay(Target target) {
        replay(target, row -> {
            if (row.isDeletion()) {
                target.deleteRow(row.key(), row.name());
            } else {
                target.putRow(row.key(), row.name(), row.value());
            }
        });
    }

    /** As {@link #replay(Target)}, but hands row changes over still packed. */
    void replay(Target target, Consumer<PackedRow> onRow) {
        int step = 0;
        int row = 0;
        for (RowBlock chunk : chunks) {
            for (int at = 0; at < chunk.size(); row++) {
                while (step < steps.size() && steps.get(step).rowsBefore == row) {
                    steps.get(step++).change.accept(target);
                }
                PackedRow packed = PackedRow.at(chunk.bytes(), at);
                at = packed.end();
                onRow.accept(packed);
            }
        }
        steps.subList(step, steps.size()).forEach(last -> last.change.accept(target));
    }

    private RowBlock reserve(int nameAndValueBytes) {
        int size = PackedRow.HEADER_BYTES + nameAndValueBytes;
        if (chunks.isEmpty() || chunks.getLast().room() < size) {
            chunks.add(new RowBlock(Math.max(size, Math.clamp(bytes, FIRST_CHUNK_BYTES, MAX_CHUNK_BYTES))));
        }
        rows++;
        bytes += size;
        return chunks.getLast();
    }

    private void add(int size, Consumer<Target> change) {
        bytes += size + STEP_BYTES;
        steps.add(new Step(rows, change));
    }
}
