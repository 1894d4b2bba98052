package dev.meander.server.range.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.meander.wire.HistoryState;
import dev.meander.wire.HistoryState.Silence;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest spells in which a range had no record, around changes of its leader.
 *
 * <p>Servers cannot tell a restart from a restore of disks that were all copied at one instant. A cursor can: it has the time
 * of a record of its ground. A restore ends every lead, so that time then lies in a silence of every range.
 */
record Silences(List<Silence> list) {
    private static final int MAX = 8;

    /** Those of the range that two merge into. */
    static Silences merged(HistoryState left, HistoryState right) {
        RangeSet<Long> both = timesOf(left);
        both.removeAll(timesOf(right).complement());
        return latest(both.asRanges().stream()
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
        return latest(Stream.concat(list.stream(), Stream.of(between(after, before))));
    }

    private static RangeSet<Long> timesOf(HistoryState range) {
        RangeSet<Long> times = TreeRangeSet.create(List.of(Range.greaterThan(range.getTime())));
        range.getSilencesList().forEach(silence -> times.add(Range.open(silence.getAfter(), silence.getBefore())));
        return times;
    }

    private static Silence between(long after, long before) {
        return Silence.newBuilder().setAfter(after).setBefore(before).build();
    }

    private static Silences latest(Stream<Silence> inOrder) {
        List<Silence> all = inOrder.toList();
        return new Silences(all.subList(Math.max(0, all.size() - MAX), all.size()));
    }
}
