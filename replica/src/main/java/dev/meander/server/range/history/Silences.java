package dev.meander.server.range.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.meander.wire.HistoryState;
import dev.meander.wire.HistoryState.Silence;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest spells in which a range had no record for longer than a timeline's life.
 *
 * <p>Servers cannot tell a restart from a restore of disks that were all copied at one instant. A cursor can: it has the time
 * of a record of its ground. If the copies have the cursor's timeline, the clocks leap past that time as they start. So if
 * the record is undone, its time lies in a silence of every range.
 *
 * @param forgotten the end of the last one that it no longer has
 */
record Silences(List<Silence> list, long forgotten) {
    private static final int MAX = 64;

    static Silences of(HistoryState saved) {
        return new Silences(saved.getSilencesList(), saved.getForgotten());
    }

    /** Those of the range that two merge into. */
    static Silences merged(HistoryState left, HistoryState right) {
        RangeSet<Long> both = timesOf(left);
        both.removeAll(timesOf(right).complement());
        return latest(
                Math.max(left.getForgotten(), right.getForgotten()),
                both.asRanges().stream()
                        .filter(Range::hasUpperBound)
                        .map(times -> between(times.lowerEndpoint(), times.upperEndpoint())));
    }

    boolean contain(long time) {
        for (Silence silence : list) {
            if (silence.getAfter() < time && time < silence.getBefore()) {
                return true;
            }
        }
        return false;
    }

    Silences and(long after, long before) {
        return latest(forgotten, Stream.concat(list.stream(), Stream.of(between(after, before))));
    }

    /** Among them the one that has yet to end. */
    static RangeSet<Long> timesOf(HistoryState range) {
        RangeSet<Long> times =
                TreeRangeSet.create(List.of(Range.greaterThan(Math.max(range.getTime(), range.getMilestone()))));
        range.getSilencesList().forEach(silence -> times.add(Range.open(silence.getAfter(), silence.getBefore())));
        return times;
    }

    private static Silence between(long after, long before) {
        return Silence.newBuilder().setAfter(after).setBefore(before).build();
    }

    private static Silences latest(long forgotten, Stream<Silence> inOrder) {
        List<Silence> all = inOrder.toList();
        int first = Math.max(0, all.size() - MAX);
        return new Silences(
                all.subList(first, all.size()),
                Math.max(forgotten, first == 0 ? 0 : all.get(first - 1).getBefore()));
    }
}
