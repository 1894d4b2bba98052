package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * All that a server keeps: one checkpoint, and a log of the batches appended since. Calls are made on the server's
 * loop and never block; callbacks run on it later. While the disk is full, work waits and is tried again. After any
 * other failure to read or write, no callback runs again and the disk's owner is told.
 */
public interface Disk extends BlockGuide {
    /** So many reads of whole ranges run side by side. */
    int MOST_READS = 8;

    /** What is logged, and then saved as a record, takes its room in the log and in both copies of the manifest. */
    int WRITES_PER_ENTRY = 3;

    /**
     * The checkpoint's records by id, and the batches after it, oldest first. All empty on a new disk.
     *
     * @param doubtfulTail whether the log's end has failed its checksum and been cut, so that batches which were
     *     reported as safe may be missing. It stays true, over restarts too, until the next checkpoint
     * @param lostWrites whether some are missing for certain. Such a disk can only be read
     */
    record Recovered(SortedMap<Long, byte[]> records, List<byte[]> batches, boolean doubtfulTail, boolean lostWrites) {
        public Recovered(SortedMap<Long, byte[]> records, List<byte[]> batches, boolean doubtfulTail) {
            this(records, batches, doubtfulTail, false);
        }
    }

    /** Takes rows in key order. May run on another thread, and may keep the arrays. */
    interface RowReader {
        void row(Key key, byte[] name, byte[] value);

        /** The same in an array that will be reused, for a reader that can do without copies and objects. */
        default void row(long cell, long hash, byte[] bytes, int nameAt, int valueAt, int end) {
            row(
                    new Key(cell, hash),
                    Arrays.copyOfRange(bytes, nameAt, valueAt),
                    Arrays.copyOfRange(bytes, valueAt, end));
        }

        /** Whether it wants no more rows. Asked after each. */
        default boolean isFull() {
            return false;
        }

        /** After the last row, on the same thread. */
        default void end() {}

        /** Whether to go on past a bad block. At its keys, rows may then be missing or out of date. */
        default boolean salvages() {
            return false;
        }

        /** If it salvages: the keys of a bad block that it has gone past. Called before {@link #end}. */
        default void skipped(Span keys) {}
    }

    /** Rows that stay as they were, and keep their room on the disk, until it is closed. */
    interface View {
        /** As {@link Disk#read}. */
        <T extends RowReader> void read(Span span, T reader, Consumer<T> done, Runnable damaged);

        /** Reads that have been asked for still end. */
        void close();
    }

    /**
     * New rows for a span, which gather on the disk and count for nothing until a checkpoint commits them. One call at a
     * time may be in progress. It must end with {@link #commitWith} or {@link #discard}; once the disk is full, with the latter.
     */
    interface Stage {
        /** The changes are rows to put, in order, and after all earlier ones. */
        void add(Changes rows, Runnable written, Runnable full);

        void finish(Runnable durable, Runnable full);

        /** Once finished: replaces all rows of the span, as the last change that these may make there. */
        void commitWith(Changes changes);

        /** At any time. */
        void discard();
    }

    /** Called once, before anything else. */
    Recovered recover();

    /**
     * Batches are numbered from 1 over the life of the disk. At the start this is the last one that it has. From then on it is
     * the first of the last group that is safe. Any copy of the disk has a group wholly or not at all, so that number stands for
     * the others. And a disk that has lost only its last group is then just one short of it.
     */
    long syncedBatches();

    /** Adds a batch to the log. Callbacks run in order, each once its batch is safe from a loss of power. */
    void append(byte[] batch, Runnable synced);

    /**
     * Applies the changes, wholly or not at all, and with them retires every batch appended so far. Checkpoints take
     * effect in order. The callback runs once this one is safe from a loss of power.
     */
    void checkpoint(Changes changes, Runnable durable);

    /**
     * Reads the span as the checkpoints asked for so far leave it, untouched by later ones. Reads may end in any order.
     * If one meets a bad block, {@code damaged} runs in place of {@code done}, after the listener has heard of it.
     */
    <T extends RowReader> void read(Span span, T reader, Consumer<T> done, Runnable damaged);

    /** As {@link #read}, but it waits for no checkpoint: it sees those that are durable, and none asked for later. */
    <T extends RowReader> void readDurable(Span span, T reader, Consumer<T> done, Runnable damaged);

    /** The span as the checkpoints asked for so far leave it. */
    View view(Span span);

    Stage stage(Span span);

    /**
     * As {@link #read}, for a few blocks' worth of rows that somebody waits for. It sees every checkpoint that is durable
     * and perhaps later ones, and waits for none.
     */
    <T extends RowReader> void readStored(List<Span> spans, T reader, Consumer<T> done, Runnable damaged);

    /** Reads from the history file, as durable checkpoints have left it. Any of the bytes may be wrong, so the caller must check them. */
    void readHistory(long offset, int length, Consumer<byte[]> done);

    /** The memory that the indexes of the blocks take. */
    long indexBytes();

    /**
     * Sets the one listener, which hears of the keys of each block of rows that fails its checksum. They cannot be read
     * until {@link Changes#deleteRows} has erased them. All other keys are unharmed.
     */
    void onDamage(Consumer<Span> listener);

    /** A number for the read that the scrub is waiting for, or 0 if there is none. No two reads have the same. */
    long scrubRead();

    /** False while free space is below the reserve, or work is waiting for space. */
    boolean hasRoom();

    /** Whether it may be given more replicas. */
    boolean hasRoomToSpare();

    /** The free space, as of a moment ago, and at least of the last checkpoint or step of a stage that has been reported. */
    long freeBytes();

    /** How much of that the copies of further replicas may take. It may be negative. */
    long bytesForNewReplicas();

    /** As {@link #hasRoom}, for a replica that is here already and has fallen behind. It may use half of the reserve. */
    boolean hasRoomToCatchUp();

    /**
     * Lets a disk that is short of space drop, without a checkpoint, those of these rows that were saved over
     * {@code ageNanos} ago. They are picked by key and name, on any thread, and must only ever have had one value.
     */
    void giveUp(BiPredicate<Key, byte[]> rows, long ageNanos);

    /** Whether work is waiting for space. Reads may be waiting behind it. */
    boolean waitsForRoom();

    /**
     * True from the start for as long as there is no room to make sure that what {@link #recover} gave is durable.
     * Nothing may be promised on the strength of it until then, and all work waits.
     */
    default boolean awaitsRoom() {
        return false;
    }
}
