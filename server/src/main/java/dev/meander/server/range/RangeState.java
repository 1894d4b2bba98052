package dev.meander.server.range;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.wire.Command;
import dev.meander.wire.RangeMeta;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a range replicates: ground, homes or the roster. Its meta is always in memory; its rows only while it is
 * resident. It hands changed rows to the next checkpoint as it goes, so eviction costs nothing.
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
    }

    /** That of the ground range which two neighbours merge into. */
    static RangeMeta merged(RangeMeta left, RangeMeta right) {
        return RangeMeta.newBuilder()
                .setItems(left.getItems() + right.getItems())
                .setBytes(left.getBytes() + right.getBytes())
                .setMark(Math.max(left.getMark(), right.getMark()))
                .setForgotten(Math.min(left.getForgotten(), right.getForgotten()))
                .setFloor(Math.max(left.getFloor(), right.getFloor()))
                .build();
    }

    RangeMeta meta();

    long items();

    long bytes();

    boolean resident();

    Loader loader();

    void evict();

    long memoryBytes();

    /** False only if applying the command has the same effect whether or not the state is resident. */
    default boolean needsRows(Command command) {
        return true;
    }

    /** Must give the same state on every replica. The result goes to the proposer. */
    @Nullable
    Object apply(Command command, Changes changes);

    /** Needs residence. Moves the keys from {@code from} on into a new state. */
    RangeState splitOff(Key from, Changes changes);

    /** Ground only. Becomes resident with the rows of the two resident, saved states that it is a merge of. */
    default void takeOver(RangeState lower, RangeState higher) {
        throw new UnsupportedOperationException("only ground merges");
    }

    /** Needs residence. The keys that cut it into even parts. */
    List<Key> quantiles(int parts);

    /** The mark up to which everything present could in time be forgotten, or 0 if all has been. */
    long unforgottenMark();

    /** How far this replica has applied the log, and how far it now knows the log to be complete. */
    default void progressed(long applied, long complete, long nowNanos) {}

    /** Adds the rows that it has held back, before a checkpoint or an eviction. */
    default void save(Changes changes) {}

    /** A slice of work that no replica need do at the same time as another. */
    default void tidy(Changes changes) {}
}
