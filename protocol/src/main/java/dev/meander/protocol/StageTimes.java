package dev.meander.protocol;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A histogram of durations for each stage of a call. From any thread, for two uncontended additions a record. */
@SuppressWarnings("EnumOrdinal") // only an index in memory
public final class StageTimes<S extends Enum<S>> {
    /** The buckets end at 4, 8, 16 µs and so on, up to about a second. The last has no end. */
    public static final int BUCKETS = 20;

    private static final long FIRST_BOUND_NANOS = 4000;
    private static final int CELLS = BUCKETS + 1;

    private final List<S> stages;

    /** For each stage, its buckets and then its sum. */
    private final LongAdder[] cells;

    public StageTimes(Class<S> type) {
        stages = List.of(type.getEnumConstants());
        cells = Stream.generate(LongAdder::new)
                .limit((long) stages.size() * CELLS)
                .toArray(LongAdder[]::new);
    }

    /** The longest duration in the bucket. */
    public static double boundSeconds(int bucket) {
        return bucket == BUCKETS - 1 ? Double.POSITIVE_INFINITY : (FIRST_BOUND_NANOS << bucket) / 1e9;
    }

    public void record(S stage, long nanos) {
        int bucket = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, nanos - 1) / FIRST_BOUND_NANOS);
        cell(stage, Math.min(bucket, BUCKETS - 1)).increment();
        cell(stage, BUCKETS).add(nanos);
    }

    public List<S> stages() {
        return stages;
    }

    /** Of each bucket. */
    public long[] counts(S stage) {
        return IntStream.range(0, BUCKETS)
                .mapToLong(bucket -> cell(stage, bucket).sum())
                .toArray();
    }

    public long sumNanos(S stage) {
        return cell(stage, BUCKETS).sum();
    }

    private LongAdder cell(S stage, int index) {
        return cells[stage.ordinal() * CELLS + index];
    }
}
