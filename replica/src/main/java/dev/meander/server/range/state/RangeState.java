package dev.meander.server.range.state;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.IndexEntries;
import dev.meander.server.range.history.RangeHistory;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.wire.Command;
import dev.meander.wire.IndexTable;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ShapesMeta;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a range replicates: ground, homes or the roster. Its meta is always in memory. It is <em>resident</em> while all its
 * rows are, and may hold some of them otherwise. It hands changed rows to the next checkpoint as it goes, so eviction costs nothing.
 */
public interface RangeState {
    /**
     * A drop culls its layer from the disk if that is more than one in so many of a range's items. Fewer are deleted
     * row by row, since every read of the disk pays a little for each cull until the next sweep.
     */
    int CULL_ONE_IN = 64;

    /** Makes the state, not resident, of the kind that the span belongs to. */
    interface Factory {
        RangeState create(Span span, RangeMeta meta);
    }

    /** Builds the rows' form in memory, away from the loop. */
    interface Loader extends Disk.RowReader {
        /** On the loop, after the last row: makes the state resident. */
        void install();

        /** What the rows so far take, or 0 if that cannot be far more than their size on the disk. */
        default long memoryBytes() {
            return 0;
        }
    }

    /** How a state that is not resident gets at its stored rows. On the loop. */
    interface Reads {
        /** Has the state made resident. */
        void loadWhole();

        /**
         * Finds memory, gives the loader the rows of the spans, and installs it unless the state has been replaced.
         *
         * @param bytes about how much memory the rows will take
         * @param checkpoint the {@link Changes#number} of the last change that the read must see
         * @param ended runs afterwards, and also if the read has failed
         */
        void read(List<Span> spans, long bytes, long checkpoint, Loader loader, Runnable ended);

        /** See {@link Disk#blocksAround}. */
        Span blocksAround(Span keys);

        /** See {@link Disk#bytesIn}. */
        long bytesIn(Span keys);

        /** Has the replica try its next entry again. */
        void wake();

        /** Whether a bulk import is filling this range. */
        boolean isImporting();

        long nanos();
    }

    /**
     * What a state must know to choose the rows that it gives up.
     *
     * @param durableCheckpoint changes up to this {@link Changes#number} can be read back at once
     * @param urgent whether giving up the unused and the clean has not been enough
     * @param homesExceedShare whether the homes take more than half of the memory
     * @param largestPageBytes how much may be kept for the sake of one busy row
     */
    record Shortage(
            long durableCheckpoint, boolean urgent, boolean homesExceedShare, long largestPageBytes, long nowNanos) {
        /** Rows that have just been read stay this long, so that those who waited for them get their turn. */
        public static final long MIN_STAY_NANOS = 20_000_000L;

        public boolean spares(long loadedNanos) {
            return nowNanos - loadedNanos < MIN_STAY_NANOS;
        }
    }

    /** What one call of {@link #shed} did: how many pieces have gone, and whether the pass has yet to end. */
    record Shed(int pieces, boolean goesOn) {
        public static final Shed NOTHING = new Shed(0, false);
    }

    /** That of the ground range which two neighbours merge into. */
    static RangeMeta merged(RangeMeta left, Span leftKeys, RangeMeta right, Span rightKeys) {
        return RangeHistory.merged(left, leftKeys, right, rightKeys, RestoreFence.merged(left, right))
                .setItems(left.getItems() + right.getItems())
                .setBytes(left.getBytes() + right.getBytes())
                .setMark(Math.max(left.getMark(), right.getMark()))
                .setForgotten(Math.min(left.getForgotten(), right.getForgotten()))
                .setFloor(Math.max(left.getFloor(), right.getFloor()))
                .addAllErased(left.getErasedList())
                .addAllErased(right.getErasedList())
                .setErasedDrop(Math.max(left.getErasedDrop(), right.getErasedDrop()))
                .mergeFrom(mergedShapes(left, right))
                .mergeFrom(mergedIndexes(left, right))
                .build();
    }

    private static RangeMeta mergedIndexes(RangeMeta left, RangeMeta right) {
        return left.hasIndexes() || right.hasIndexes()
                ? RangeMeta.newBuilder()
                        .setIndexes(IndexEntries.later(left.getIndexes(), right.getIndexes()))
                        .build()
                : RangeMeta.getDefaultInstance();
    }

    private static RangeMeta mergedShapes(RangeMeta lower, RangeMeta higher) {
        if (!lower.hasShapes() && !higher.hasShapes()) {
            return RangeMeta.getDefaultInstance();
        }
        ShapesMeta left = lower.getShapes();
        ShapesMeta right = higher.getShapes();
        return RangeMeta.newBuilder()
                .setShapes(left.toBuilder()
                        .addAllLayers(right.getLayersList())
                        .setAnyLayer(left.getAnyLayer() || right.getAnyLayer())
                        .setPieceBytes(
                                isCounted(left) && isCounted(right) ? left.getPieceBytes() + right.getPieceBytes() : 0)
                        .setPiecesEnd(Math.max(left.getPiecesEnd(), right.getPiecesEnd()))
                        .setFloor(Math.max(left.getFloor(), right.getFloor()))
                        .setRebuilding(left.getRebuilding() || right.getRebuilding()))
                .build();
    }

    private static boolean isCounted(ShapesMeta shapes) {
        return shapes.getPiecesEnd() == 0 || shapes.getPieceBytes() != 0;
    }

    RangeMeta meta();

    /** Adds what only this replica's own checkpoint keeps. */
    default RangeMeta withUnreplicated(RangeMeta meta) {
        return meta;
    }

    /** For a new leader. A state that keeps them forgets in time however often the leader changes. */
    default Retention.Samples retentionSamples() {
        return new Retention.Samples();
    }

    /** Ground only. */
    default RangeHistory history() {
        throw new UnsupportedOperationException("only the ground has a history");
    }

    /** Whether a restore has closed the range: see {@link RestoreFence}. */
    default boolean isInRestore() {
        return restoreFence().isRaised() && !restoreFence().isMirror();
    }

    default IndexTable indexTable() {
        return IndexTable.getDefaultInstance();
    }

    default RestoreFence restoreFence() {
        return new RestoreFence(RangeMeta.getDefaultInstance());
    }

    long items();

    /** Of its items. */
    long bytes();

    /** What else every replica must hold, and a split can divide: the memory of its shapes' pieces, or of its request keys' receipts. */
    default long extraBytes() {
        return 0;
    }

    /** The memory that it takes beside its items when it is resident, as far as it knows. */
    default long memoryBesideRows() {
        return 0;
    }

    boolean resident();

    /** Reads all that any command or split needs. */
    Loader loader();

    /** For a server that has made room for its items and its {@link #memoryBesideRows}. What else it finds stays on the disk. */
    default Loader budgetedLoader() {
        return loader();
    }

    /** Gives up all its rows. */
    void evict();

    /** False while that would undo what somebody waits for. */
    default boolean mayEvict(Shortage shortage) {
        return true;
    }

    /** Goes on with a pass over its rows, until it has given up so much or has worked for about a millisecond. */
    default Shed shed(long bytes, Shortage shortage) {
        return Shed.NOTHING;
    }

    long memoryBytes();

    /** False only if applying the command has the same effect whether or not the state is resident. */
    default boolean needsRows(Command command) {
        return true;
    }

    /** Whether, during an import, it can {@link #prepare} the command without a read. */
    default boolean importsWithoutReading(Command command) {
        return false;
    }

    /** While it is not resident: whether it can apply the command now. If not, it has begun to read what it lacks. */
    default boolean prepare(Command command, Reads reads) {
        if (needsRows(command)) {
            reads.loadWhole();
            return false;
        }
        return true;
    }

    /** Likewise for {@link #quantiles}. */
    default boolean prepareQuantiles(Reads reads) {
        reads.loadWhole();
        return false;
    }

    /** Must give the same state on every replica. The result goes to the proposer. */
    @Nullable
    Object apply(Command command, Changes changes);

    /** Adds what applying this command will need. It is called for the next few, on the thread that will apply them. */
    default void prefetch(Command command, Lookahead lookahead) {}

    /** Whether only its replica leads to it, and no read from the disk. Another thread may then apply writes while the loop goes on. */
    default boolean isSelfContained() {
        return false;
    }

    /** Whether the result of applying the command may be far larger than the command. */
    default boolean mayHaveLargeResult(Command command) {
        return false;
    }

    /** The memory of changes that it holds until other ranges have followed them. No eviction frees it. */
    default long pendingBytes() {
        return 0;
    }

    /** The memory that its notes take, all of which a split has to copy. */
    default long noteBytes() {
        return 0;
    }

    /** Whether the row is kept for a recovery alone, so that a replica can do without it. For any thread. */
    default boolean isKept(byte[] rowName) {
        return false;
    }

    /** The size of those that this state has written, whether or not they are still there. */
    default long keptBytes() {
        return 0;
    }

    /** The one key that halves its {@link #extraBytes}, or none if no split would. Null if it cannot tell now. */
    default @Nullable List<Key> halvingOfExtra() {
        return List.of();
    }

    /** False if a split at all these keys, which rise, might copy more than one entry should. */
    default boolean mayCutAtOnce(List<Key> cuts) {
        return true;
    }

    /** Whether it has what a split needs beside its rows. If not, it has begun to read that. */
    default boolean prepareSplit(Reads reads) {
        return true;
    }

    /** Says that these keys, which rise, are about to be split off, the highest first. */
    default void beginSplit(List<Key> cuts, Changes changes) {}

    /** Must be resident or prepared. Moves the keys from {@code from} on into a new state. */
    RangeState splitOff(Key from, Changes changes);

    /** Ground only. Becomes resident with the rows of the two resident, saved states that it is a merge of. */
    default void takeOver(RangeState lower, RangeState higher) {
        throw new UnsupportedOperationException("only ground merges");
    }

    /** Must be resident or prepared. The keys that cut it into even parts. */
    List<Key> quantiles(int parts);

    /** The mark up to which everything present could in time be forgotten, or 0 if all has been. */
    long unforgottenMark();

    /** The same, less what must be kept for writes that one failure may hold up for this long. */
    default long unforgottenMark(long stallNanos) {
        return unforgottenMark();
    }

    /** How far this replica has applied the log, and how far it now knows the log to be complete. */
    default void progressed(long applied, long complete, long nowNanos) {}

    /** Adds the rows that it has held back, before a checkpoint or an eviction. */
    default void save(Changes changes) {}

    /** A checkpoint is taking the state as it is now. Gives what is to run once that is durable. */
    default Runnable checkpointed() {
        return () -> {};
    }

    /** A slice of work that no replica need do at the same time as another. True if there is more. */
    default boolean tidy(Changes changes) {
        return false;
    }
}
