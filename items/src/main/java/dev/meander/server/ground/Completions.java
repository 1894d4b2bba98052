package dev.meander.server.ground;

import java.util.stream.LongStream;

/** When this replica learned that its notes were complete, by note number. It starts out knowing of none. Query threads may call {@link #completeBefore}. */
final class Completions {
    /** Samples closer than this share an entry, which counts as the later: that only sends more notes. */
    private static final long GRAIN_NANOS = 2_000_000;

    private static final int MAX_SAMPLES = 512;

    /** By index of the log. */
    private final NumberSeries awaited = new NumberSeries();
    /** By time. */
    private NumberSeries samples = new NumberSeries();

    private long awaitedNumber;
    private long grainStartNanos;

    /** Notes up to this number exist as of this index of the log. */
    void applied(long index, long number) {
        if (number > awaitedNumber) {
            awaitedNumber = number;
            awaited.add(index, number);
        }
    }

    /** See {@link StepPrefetch}. */
    long touch() {
        return awaited.touch() + samples.touch();
    }

    synchronized void completed(long index, long nowNanos) {
        long number = awaited.takeUpTo(index);
        if (number == 0) {
            return;
        }
        if (nowNanos - grainStartNanos < GRAIN_NANOS && samples.size() > 0) {
            samples.removeLast();
        } else {
            grainStartNanos = nowNanos;
        }
        if (samples.size() == MAX_SAMPLES) {
            // So precision falls with age.
            samples.thinOlderHalf();
        }
        samples.add(nowNanos, number);
    }

    /** The number up to which notes were known to be complete before that time. */
    synchronized long completeBefore(long nanos) {
        return samples.lastBefore(nanos);
    }

    /** For the new part of a split: what was complete stays so, but the indexes of the rest belong to another log. */
    Completions inherited() {
        Completions copy = new Completions();
        copy.samples = samples.copy();
        return copy;
    }

    /**
     * For a merged range, whose two series of numbers interleave: a number was complete once it was so on both sides.
     * The other arguments are each side's last number.
     */
    Completions mergedWith(long last, Completions other, long otherLast) {
        Completions merged = new Completions();
        long highest = Math.max(last, otherLast);
        LongStream.concat(samples.points(), other.samples.points())
                .sorted()
                .skip(Math.max(0, samples.size() + other.samples.size() - MAX_SAMPLES))
                .forEach(nanos -> {
                    long mine = completeBefore(nanos + 1);
                    long theirs = other.completeBefore(nanos + 1);
                    merged.samples.add(
                            nanos, Math.min(mine < last ? mine : highest, theirs < otherLast ? theirs : highest));
                });
        return merged;
    }
}
