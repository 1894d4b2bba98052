package dev.meander.server.ground;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.stream.Stream;

/** When this replica learned that its notes were complete, by note number. It starts out knowing of none. */
final class Completions {
    /** Samples closer than this share an entry, which counts as the later: that only sends more notes. */
    private static final long GRAIN_NANOS = 2_000_000;

    private static final int MAX_SAMPLES = 512;

    private record Awaited(long index, long number) {}

    private record Sample(long nanos, long number) {}

    private final ArrayDeque<Awaited> awaited = new ArrayDeque<>();
    private ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long awaitedNumber;
    private long grainStartNanos;

    /** Notes up to this number exist as of this index of the log. */
    void applied(long index, long number) {
        if (number > awaitedNumber) {
            awaitedNumber = number;
            awaited.add(new Awaited(index, number));
        }
    }

    void completed(long index, long nowNanos) {
        long number = 0;
        while (!awaited.isEmpty() && awaited.element().index <= index) {
            number = awaited.remove().number;
        }
        if (number == 0) {
            return;
        }
        if (nowNanos - grainStartNanos < GRAIN_NANOS && !samples.isEmpty()) {
            samples.removeLast();
        } else {
            grainStartNanos = nowNanos;
        }
        samples.add(new Sample(nowNanos, number));
        if (samples.size() > MAX_SAMPLES) {
            thin();
        }
    }

    /** The number up to which notes were known to be complete before that time. */
    long completeBefore(long nanos) {
        for (Iterator<Sample> newestFirst = samples.descendingIterator(); newestFirst.hasNext(); ) {
            Sample sample = newestFirst.next();
            if (sample.nanos < nanos) {
                return sample.number;
            }
        }
        return 0;
    }

    /** For the new part of a split: what was complete stays so, but the indexes of the rest belong to another log. */
    Completions inherited() {
        Completions copy = new Completions();
        copy.samples.addAll(samples);
        return copy;
    }

    /**
     * For a merged range, whose two series of numbers interleave: a number was complete once it was so on both sides.
     * The other arguments are each side's last number.
     */
    Completions mergedWith(long last, Completions other, long otherLast) {
        Completions merged = new Completions();
        long highest = Math.max(last, otherLast);
        Stream.concat(samples.stream(), other.samples.stream())
                .mapToLong(Sample::nanos)
                .sorted()
                .skip(Math.max(0, samples.size() + other.samples.size() - MAX_SAMPLES))
                .forEach(nanos -> {
                    long mine = completeBefore(nanos + 1);
                    long theirs = other.completeBefore(nanos + 1);
                    merged.samples.add(new Sample(
                            nanos, Math.min(mine < last ? mine : highest, theirs < otherLast ? theirs : highest)));
                });
        return merged;
    }

    /** Drops every other sample of the older half, so that precision falls with age. */
    private void thin() {
        ArrayDeque<Sample> kept = new ArrayDeque<>();
        int position = 0;
        for (Sample sample : samples) {
            if (position % 2 == 0 || position >= MAX_SAMPLES / 2) {
                kept.add(sample);
            }
            position++;
        }
        samples = kept;
    }
}
