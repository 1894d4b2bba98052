package dev.meander.server.range.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.wire.HistoryCoverage;
import dev.meander.wire.HistoryCoverage.Tenure;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * For which keys and times this server's history is whole. A <em>tenure</em> begins with the snapshot that brings some
 * keys, and ends when their replica is removed or jumps to another snapshot. Splits and merges change nothing here.
 * History that has been copied from another server counts as a tenure that has ended.
 */
public final class Coverage {
    /** By key, for all ground: the tenure of the replica that is here, if there is one. Its own span may be wider. */
    private final RangeMap<Key, Tenure> current = TreeRangeMap.create();

    private final List<Tenure> ended = new ArrayList<>();
    private long trimmed;
    private long outdated;
    private long tenuresBegun;
    final long savedOffset;

    /** The latest time of any tenure, as it was at that moment. */
    private long agingTime;

    private long agingSinceMillis;

    Coverage(HistoryCoverage saved) {
        trimmed = saved.getTrimmed();
        outdated = saved.getOutdated();
        savedOffset = saved.getOffset();
        keep(saved.getTenuresList());
    }

    /** No history up to this time is kept. */
    public long trimmed() {
        return trimmed;
    }

    /** Since the start. */
    public long tenuresBegun() {
        return tenuresBegun;
    }

    /** Whether the records just after this time are past the retention. */
    public boolean isOutdated(long time) {
        return time < outdated;
    }

    void outdate(long time) {
        outdated = Math.max(outdated, time);
    }

    /** The tenures that make up these keys, which must be a replica's. Each is cut to what is left of it. */
    public List<Tenure> current(Span keys) {
        List<Tenure> tenures = new ArrayList<>();
        current.subRangeMap(rangeOf(keys))
                .asMapOfRanges()
                .forEach((part, tenure) ->
                        tenures.add(cut(tenure, new Span(part.lowerEndpoint(), part.upperEndpoint()))));
        return tenures;
    }

    /** Likewise those that have ended. They may overlap, and leave keys out. */
    public List<Tenure> ended(Span keys) {
        return ended.stream()
                .filter(tenure -> Wire.span(tenure.getSpan()).overlaps(keys))
                .map(tenure -> cut(tenure, Wire.span(tenure.getSpan()).intersect(keys)))
                .toList();
    }

    /** Returns whether anything has changed, as do those below. */
    boolean begin(RangeDescriptor range, long time) {
        if (time > trimmed) {
            tenuresBegun++;
            Tenure.Builder tenure = Tenure.newBuilder().setFrom(time);
            Wire.replicas(range.getMembers()).forEach(member -> tenure.addEarlier(Ids.nodeOf(member)));
            current.put(rangeOf(Wire.span(range)), tenure.build());
        }
        return time > trimmed;
    }

    boolean end(Span span, long time) {
        return time > trimmed
                && ended.addAll(current(span).stream()
                        .filter(tenure -> tenure.getFrom() <= time)
                        .map(tenure -> tenure.toBuilder().setTo(time).build())
                        .toList());
    }

    void add(Span span, long after, long through) {
        Tenure before = ended.stream()
                .filter(tenure ->
                        tenure.getTo() == after && Wire.span(tenure.getSpan()).equals(span))
                .findAny()
                .orElseGet(() -> Tenure.newBuilder()
                        .setSpan(Wire.of(span))
                        .setFrom(after)
                        .build());
        ended.remove(before);
        ended.add(before.toBuilder().setTo(through).build());
    }

    boolean trim(long time) {
        boolean later = time > trimmed;
        trimmed = Math.max(trimmed, time);
        return later;
    }

    /** Lets tenures go after one or two retention times, even if no block does. */
    boolean age(long nowMillis, long retentionMillis) {
        if (nowMillis - agingSinceMillis <= retentionMillis) {
            return false;
        }
        boolean changed = trim(agingTime);
        outdate(agingTime);
        agingSinceMillis = nowMillis;
        agingTime = all().mapToLong(Coverage::latest).max().orElse(0);
        return changed;
    }

    /** Also forgets the tenures that say nothing about the time since the trim. */
    HistoryCoverage.Builder save() {
        List<Tenure> needed = all().filter(tenure -> latest(tenure) > trimmed).toList();
        keep(needed);
        return HistoryCoverage.newBuilder()
                .setTrimmed(trimmed)
                .setOutdated(outdated)
                .addAllTenures(needed);
    }

    private Stream<Tenure> all() {
        return Stream.concat(current(Span.GROUND).stream(), ended.stream());
    }

    private void keep(List<Tenure> tenures) {
        ended.clear();
        current.put(rangeOf(Span.GROUND), Tenure.getDefaultInstance());
        for (Tenure tenure : tenures) {
            if (tenure.getTo() == 0) {
                current.put(rangeOf(Wire.span(tenure.getSpan())), tenure);
            } else {
                ended.add(tenure);
            }
        }
    }

    private Tenure cut(Tenure tenure, Span keys) {
        return tenure.toBuilder()
                .setSpan(Wire.of(keys))
                .setFrom(Math.max(trimmed, tenure.getFrom()))
                .build();
    }

    private static long latest(Tenure tenure) {
        return Math.max(tenure.getFrom(), tenure.getTo());
    }

    private static Range<Key> rangeOf(Span span) {
        return Range.closedOpen(span.start(), span.end());
    }
}
