package dev.meander.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.MessageLite;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The difference between two checkpoints, in order. Rows are items and homes; records are everything else. */
public final class Changes {
    private static final int FIRST_CHUNK_BYTES = 4096;

    /** Below the size at which G1 gives an array regions of its own. */
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private static final int STEP_BYTES = 64;

    /** A row's header, and the version and place in its value. */
    private static final int ROW_OVERHEAD_BYTES = PackedRow.HEADER_BYTES + 24;

    /** Takes the changes in order. A row is identified by its key and name together. */
    public interface Target {
        void putRow(Key key, byte[] name, byte[] value);

        void deleteRow(Key key, byte[] name);

        void deleteRows(Span span);

        void cullRows(Span span, byte[] prefix);

        void putRecord(long id, byte[] value);

        void deleteRecord(long id);
    }

    /** As {@link Target}, with rows still packed. */
    interface PackedTarget {
        void row(PackedRow row);

        default void lentRow(PackedRow head, Supplier<byte[]> value) {
            row(head.with(value.get()));
        }

        void deleteRows(Span span);

        void cullRows(Span span, byte[] prefix);

        /** Null deletes it. */
        void setRecord(long id, @Nullable RecordValue value);
    }

    /** A change other than a row's, and how many row changes came before it. */
    private record Step(int rowsBefore, Consumer<PackedTarget> change) {}

    // Row changes outlive several young collections, so they are packed rather than kept as objects.
    private final List<RowBlock> chunks = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private final ArrayDeque<RowBlock> spare = new ArrayDeque<>();

    /** They come after all other changes. */
    final List<StagedRun> staged = new ArrayList<>(0);

    private final List<HistoryEdit> history = new ArrayList<>(0);
    private int rows;
    private int lentRows;
    private long bytes;
    private long liveBytes;
    private boolean largerThanMemory;
    private long number;

    /** Of the checkpoint that will hold these changes, as the server counts them. */
    public long number() {
        return number;
    }

    public void setNumber(long number) {
        this.number = number;
    }

    /** Copies both arrays. */
    public void putRow(Key key, byte[] name, byte[] value) {
        putRow(key, name, value, 0, value.length);
    }

    /** Copies the name, and the value from a part of a larger array. */
    public void putRow(Key key, byte[] name, byte[] source, int offset, int length) {
        reserve(name.length + length).put(key, name, source, offset, length);
    }

    /** Keeps the array, whose first {@code length} bytes are the value and must not change afterwards. */
    public void lendRow(Key key, byte[] name, byte[] source, int length) {
        putRowLater(key, name, length, () -> source);
    }

    /** Likewise for an array that is made only when the row is written: on any thread, perhaps more than once, and always the same. */
    public void putRowLater(Key key, byte[] name, int length, Supplier<byte[]> source) {
        PackedRow head = PackedRow.head(key, name, length);
        lentRows++;
        add(head.end(), target -> target.lentRow(head, source));
    }

    public void deleteRow(Key key, byte[] name) {
        reserve(name.length).delete(key, name);
    }

    public void deleteRows(Span span) {
        add(0, target -> target.deleteRows(span));
    }

    /**
     * Deletes the span's rows whose names start with the prefix, at a cost that does not depend on how many they are.
     * No prefix that is ever culled may start another. Keeps the array.
     */
    public void cullRows(Span span, byte[] prefix) {
        add(prefix.length, target -> target.cullRows(span, prefix));
    }

    /** Whether a cull of that prefix takes a row of this name. */
    public static boolean startsWith(byte[] name, byte[] prefix) {
        return name.length >= prefix.length && Arrays.equals(name, 0, prefix.length, prefix, 0, prefix.length);
    }

    /** Keeps the array, which must not change afterwards. */
    public void putRecord(long id, byte[] value) {
        add(value.length, target -> target.setRecord(id, new RecordValue.OfArray(value)));
    }

    /**
     * Keeps the message until the record is replaced, and makes no copy of its bytes. They do not count among these
     * changes' {@link #bytes}, so it is for a record whose large parts the caller holds and bounds anyway.
     */
    public void putRecord(long id, MessageLite value) {
        add(0, target -> target.setRecord(id, new RecordValue.OfMessage(value)));
    }

    public void deleteRecord(long id) {
        add(0, target -> target.setRecord(id, null));
    }

    public void editHistory(HistoryEdit edit) {
        history.add(edit);
        bytes += STEP_BYTES
                + (edit instanceof HistoryEdit.Append append ? append.bytes().remaining() : 0);
    }

    public List<HistoryEdit> historyEdits() {
        return history;
    }

    /** Copies the other's changes, which must all be of rows, and leaves it empty for further use. */
    public void takeRows(Changes other) {
        checkArgument(other.steps.isEmpty(), "only rows can be taken");
        for (RowBlock chunk : other.chunks) {
            if (chunk.size() > 0) {
                room(chunk.size()).append(chunk);
                bytes += chunk.size();
            }
        }
        rows += other.rows;
        other.rows = 0;
        other.bytes = 0;
        // The last chunk is most often the largest, so one soon holds a whole round.
        other.chunks.subList(0, Math.max(0, other.chunks.size() - 1)).clear();
        other.chunks.removeIf(chunk -> chunk.bytes().length > MAX_CHUNK_BYTES);
        other.chunks.forEach(RowBlock::clear);
    }

    /** Takes over the other's changes, without copying. It must not be used again. */
    public void addAll(Changes other) {
        other.steps.forEach(step -> steps.add(new Step(rows + step.rowsBefore, step.change)));
        chunks.addAll(other.chunks);
        rows += other.rows;
        lentRows += other.lentRows;
        bytes += other.bytes;
    }

    /**
     * Tells the store about how many rows it holds after these changes, with how many bytes of names and values. It
     * then spares itself merges that would free little. Too low a figure costs only that saving.
     */
    public void estimateLive(long rows, long bytes) {
        liveBytes = bytes + rows * ROW_OVERHEAD_BYTES;
    }

    /** Says whether searches will have to read the runs, so that few of those should gather. */
    public void setLargerThanMemory(boolean larger) {
        largerThanMemory = larger;
    }

    boolean isLargerThanMemory() {
        return largerThanMemory;
    }

    long liveBytes() {
        return liveBytes;
    }

    /**
     * Takes the room of changes that are on the disk, and must not be used again. Room that is used over and over grows
     * old, and the collector stops copying it.
     */
    public void reuse(Changes written) {
        spare.clear();
        for (RowBlock chunk : written.chunks) {
            if (chunk.bytes().length == MAX_CHUNK_BYTES) {
                chunk.clear();
                spare.add(chunk);
            }
        }
    }

    /** Roughly the memory held; 0 only when there is no change. */
    public long bytes() {
        return bytes;
    }

    public void replay(Target target) {
        replayPacked(new PackedTarget() {
            @Override
            public void row(PackedRow row) {
                if (row.isDeletion()) {
                    target.deleteRow(row.key(), row.name());
                } else {
                    target.putRow(row.key(), row.name(), row.value());
                }
            }

            @Override
            public void deleteRows(Span span) {
                target.deleteRows(span);
            }

            @Override
            public void cullRows(Span span, byte[] prefix) {
                target.cullRows(span, prefix);
            }

            @Override
            public void setRecord(long id, @Nullable RecordValue value) {
                if (value == null) {
                    target.deleteRecord(id);
                } else {
                    target.putRecord(id, value.toArray());
                }
            }
        });
    }

    int rows() {
        return rows + lentRows;
    }

    /** Of changes that are all of rows. */
    List<PackedRow> packedRows() {
        checkArgument(steps.isEmpty(), "not all changes are of rows");
        List<PackedRow> all = new ArrayList<>(rows);
        for (RowBlock chunk : chunks) {
            for (int at = 0; at < chunk.size(); at = all.getLast().end()) {
                all.add(PackedRow.at(chunk.bytes(), at));
            }
        }
        return all;
    }

    void replayPacked(PackedTarget target) {
        int step = 0;
        int row = 0;
        for (RowBlock chunk : chunks) {
            for (int at = 0; at < chunk.size(); row++) {
                while (step < steps.size() && steps.get(step).rowsBefore == row) {
                    steps.get(step++).change.accept(target);
                }
                PackedRow packed = PackedRow.at(chunk.bytes(), at);
                at = packed.end();
                target.row(packed);
            }
        }
        steps.subList(step, steps.size()).forEach(last -> last.change.accept(target));
    }

    private RowBlock reserve(int nameAndValueBytes) {
        int size = PackedRow.HEADER_BYTES + nameAndValueBytes;
        RowBlock chunk = room(size);
        rows++;
        bytes += size;
        return chunk;
    }

    private RowBlock room(int size) {
        if (chunks.isEmpty() || chunks.getLast().room() < size) {
            chunks.add(
                    size <= MAX_CHUNK_BYTES && !spare.isEmpty()
                            ? spare.remove()
                            : new RowBlock(Math.max(size, Math.clamp(bytes, FIRST_CHUNK_BYTES, MAX_CHUNK_BYTES))));
        }
        return chunks.getLast();
    }

    private void add(int size, Consumer<PackedTarget> change) {
        bytes += size + STEP_BYTES;
        steps.add(new Step(rows, change));
    }
}
