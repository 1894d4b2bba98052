package dev.meander.server.range.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.HistoryState;
import dev.meander.wire.HistoryState.Lull;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Where a part of a merged range fell silent before the whole did.
 *
 * <p>A merged range was {@linkplain Silences silent} only while both parts were. Say a restore undoes one part's milestone, and the
 * copies have a record of the other part with a later time, since that one's leader had a clock that was ahead. After a merge the
 * milestone would lie in no silence, and pass for one that the copies have. It lies in its own part's lull.
 *
 * @param list by their ends
 * @param forgotten the end of the last one that there was no room for
 */
record Lulls(List<Lull> list, long forgotten) {
    private static final int MAX = 256;

    static Lulls of(HistoryState saved) {
        return new Lulls(saved.getLullsList(), saved.getForgottenLull());
    }

    static Lulls merged(HistoryState left, Span leftKeys, HistoryState right, Span rightKeys) {
        // Both halves of a split have the same ones.
        Set<Lull> both = new LinkedHashSet<>();
        addOf(left, leftKeys, right, both);
        addOf(right, rightKeys, left, both);
        List<Lull> all =
                both.stream().sorted(Comparator.comparingLong(Lull::getThrough)).toList();
        int first = Math.max(0, all.size() - MAX);
        long forgotten = Math.max(left.getForgottenLull(), right.getForgottenLull());
        return new Lulls(
                all.subList(first, all.size()),
                Math.max(forgotten, first == 0 ? 0 : all.get(first - 1).getThrough()));
    }

    /** All ranges are silent over a restore, so only a lull that leads to a silence of both can hide one. */
    private static void addOf(HistoryState part, Span keys, HistoryState other, Set<Lull> all) {
        all.addAll(part.getLullsList());
        RangeSet<Long> own = Silences.timesOf(part);
        for (Range<Long> others : Silences.timesOf(other).asRanges()) {
            Range<Long> earlier = own.rangeContaining(others.lowerEndpoint());
            if (earlier != null) {
                all.add(Lull.newBuilder()
                        .setSpan(Wire.of(keys))
                        .setAfter(earlier.lowerEndpoint())
                        .setThrough(others.lowerEndpoint())
                        .build());
            }
        }
    }

    /** For each entry of the range. Those since its last silence have led to none. */
    Lulls leadingTo(Silences silences) {
        if (list.isEmpty()) {
            return this;
        }
        long end = silences.list().isEmpty() ? 0 : silences.list().getLast().getBefore();
        return list.getLast().getThrough() < end && list.getFirst().getThrough() >= silences.forgotten()
                ? this
                : new Lulls(
                        list.stream()
                                .filter(lull -> lull.getThrough() < end && lull.getThrough() >= silences.forgotten())
                                .toList(),
                        forgotten);
    }

    /** The latest time up to this one that is in no lull of these keys. */
    long before(long time, Span keys) {
        long outside = time;
        for (Lull lull : list.reversed()) {
            outside = contains(lull, outside, keys) ? lull.getAfter() : outside;
        }
        return outside;
    }

    private static boolean contains(Lull lull, long time, Span keys) {
        return lull.getAfter() < time
                && time <= lull.getThrough()
                && Wire.span(lull.getSpan()).overlaps(keys);
    }

    boolean mayContain(long time, Span keys) {
        return time <= forgotten || list.stream().anyMatch(lull -> contains(lull, time, keys));
    }
}
