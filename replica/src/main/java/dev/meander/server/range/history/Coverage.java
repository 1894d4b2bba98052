package dev.meander.server.range.history;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeMap;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.wire.HistoryCoverage;
import dev.meander.wire.HistoryCoverage.Tenure;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * For which keys and times this server's history is whole. A <em>tenure</em> begins when a replica brings some keys,
 * and ends when that is removed or jumps to a snapshot. Splits and merges change nothing here. History that has been
 * copied from another server counts as a tenure that has ended. Where no tenure is on record, the server has no history.
 */
public final class Coverage {
    /** By key: the tenures of the replicas that are here, without spans. */
    private final RangeMap<Key, Tenure> current = TreeRangeMap.create();

    /** Likewise those that were saved, until their replicas are loaded. */
    private final RangeMap<Key, Tenure> loaded = TreeRangeMap.create();

    private final List<Tenure> ended = new ArrayList<>();

    /** By key: up to which time the servers that were asked for its history no longer had it. */
    private final RangeMap<Key, Long> gone = TreeRangeMap.create();

    /** Likewise, of any layer at all. */
    private final RangeMap<Key, Long> whollyGone = TreeRangeMap.create();

    /** By the number of a layer's bit: up to which time its records have made room for others. */
    private final long[] thinned;

    private long trimmed;
    private long outdated;
    private long tenuresBegun;
    final long savedOffset;

    /** The latest time of any tenure, as it was at that moment. */
    private long agingTime;

    private long agingSinceMillis;

    Coverage(HistoryCoverage saved) {
        trimmed = saved.getTrimmed();
        thinned = Arrays.copyOf(Longs.toArray(saved.getThinnedList()), Long.SIZE);
        outdated = saved.getOutdated();
        savedOffset = saved.getOffset();
        saved.getGoneList()
                .forEach(each -> gone(~each.getWithout()).put(rangeOf(Wire.span(each.getSpan())), each.getTo()));
        if (!saved.getExplicit()) {
            loaded.put(rangeOf(Span.GROUND), Tenure.getDefaultInstance());
        }
        for (Tenure tenure : saved.getTenuresList()) {
            if (tenure.getTo() == 0) {
                loaded.put(
                        rangeOf(Wire.span(tenure.getSpan())),
                        tenure.toBuilder().clearSpan().build());
            } else {
                ended.add(tenure);
            }
        }
    }

    /** Up to this time the history of some of these layers is not kept. With no layer, that of none is. */
    public long trimmed(long layers) {
        return Math.max(trimmed, thinned(layers));
    }

    /** The layers that have been thinned out just after this time. */
    public long thinnedAfter(long time) {
        return bitsThinnedAfter(time).mapToLong(bit -> 1L << bit).sum();
    }

    /** Up to which time all those have. */
    public long thinnedAlikeUntil(long time) {
        return bitsThinnedAfter(time).mapToLong(bit -> thinned[bit]).min().orElse(Long.MAX_VALUE);
    }

    private IntStream bitsThinnedAfter(long time) {
        return IntStream.range(0, Long.SIZE).filter(bit -> thinned[bit] > time);
    }

    private long thinned(long layers) {
        long time = 0;
        for (long rest = layers; rest != 0; rest &= rest - 1) {
            time = Math.max(time, thinned[Long.numberOfTrailingZeros(rest)]);
        }
        return time;
    }

    void thin(long layers, long time) {
        Block.bitsOf(layers).forEach(bit -> thinned[bit] = Math.max(thinned[bit], time));
    }

    /** Up to which time the history of all these keys is known to be deleted, here or where it would be copied from. */
    public long trimmed(Span keys, long layers) {
        Map<Range<Key>, Long> parts = gone(layers).subRangeMap(rangeOf(keys)).asMapOfRanges();
        return ImmutableRangeSet.unionOf(parts.keySet()).encloses(rangeOf(keys))
                ? Math.max(trimmed(layers), Collections.min(parts.values()))
                : trimmed(layers);
    }

    private RangeMap<Key, Long> gone(long layers) {
        return layers == 0 ? whollyGone : gone;
    }

    void giveUp(Span keys, long layers, long time) {
        gone(layers).merge(rangeOf(keys), time, Math::max);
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

    /** The tenures of the replicas that have these keys now. Each is cut to what is left of it for these layers. */
    public List<Tenure> current(Span keys, long layers) {
        List<Tenure> tenures = new ArrayList<>();
        current.subRangeMap(rangeOf(keys))
                .asMapOfRanges()
                .forEach((part, tenure) -> tenures.add(cut(tenure, spanOf(part), layers)));
        return tenures;
    }

    /** Likewise those that have ended. They may overlap, and leave keys out. */
    public List<Tenure> ended(Span keys, long layers) {
        return ended.stream()
                .filter(tenure -> Wire.span(tenure.getSpan()).overlaps(keys))
                .filter(tenure -> (tenure.getWithout() & layers) == 0 && tenure.getTo() > thinned(layers))
                .map(tenure -> cut(tenure, Wire.span(tenure.getSpan()).intersect(keys), layers))
                .toList();
    }

    /** A replica that has applied the records up to that time is loaded. Keys without a saved tenure begin one. */
    void resume(RangeDescriptor range, long time) {
        Range<Key> keys = rangeOf(Wire.span(range));
        begin(range, time);
        current.putAll(loaded.subRangeMap(keys));
        loaded.remove(keys);
    }

    /** Begins a tenure for those of the range's keys that have none. Returns whether there are any. */
    @CanIgnoreReturnValue
    boolean begin(RangeDescriptor range, long time) {
        SpanSet keys = new SpanSet(List.of(Wire.span(range)));
        current(Wire.span(range), 0).forEach(tenure -> keys.remove(Wire.span(tenure.getSpan())));
        Tenure.Builder tenure = Tenure.newBuilder().setFrom(time);
        Wire.replicas(range.getMembers()).forEach(member -> tenure.addEarlier(Ids.nodeOf(member)));
        for (Span span : keys.spans()) {
            current.putCoalescing(rangeOf(span), time == 0 ? Tenure.getDefaultInstance() : tenure.build());
            tenuresBegun += time > trimmed ? 1 : 0;
        }
        return !keys.isEmpty();
    }

    /** Returns whether any is new. */
    boolean addHolders(Span span, Set<Long> nodes) {
        Map<Range<Key>, Tenure> lacking = ImmutableMap.copyOf(Maps.filterValues(
                current.subRangeMap(rangeOf(span)).asMapOfRanges(),
                tenure -> tenure.getFrom() != 0 && !tenure.getEarlierList().containsAll(nodes)));
        lacking.forEach((keys, tenure) -> current.putCoalescing(
                keys,
                tenure.toBuilder()
                        .addAllEarlier(Sets.difference(nodes, Set.copyOf(tenure.getEarlierList())))
                        .build()));
        return !lacking.isEmpty();
    }

    void end(Span span, long time) {
        current(span, 0).stream()
                .filter(tenure -> time > trimmed && tenure.getFrom() <= time)
                .forEach(tenure -> ended.add(tenure.toBuilder().setTo(time).build()));
        current.remove(rangeOf(span));
    }

    void add(Span span, long after, long through, long without) {
        Tenure before = ended.stream()
                .filter(tenure -> tenure.getTo() == after
                        && tenure.getWithout() == without
                        && Wire.span(tenure.getSpan()).equals(span))
                .findAny()
                .orElseGet(() -> Tenure.newBuilder()
                        .setSpan(Wire.of(span))
                        .setFrom(after)
                        .setWithout(without)
                        .build());
        ended.remove(before);
        ended.add(before.toBuilder().setTo(through).build());
    }

    boolean trim(long time) {
        boolean later = time > trimmed;
        trimmed = Math.max(trimmed, time);
        return later;
    }

    /** Lets tenures go after one or two retention times, even if no block does, but not past the time that is held. */
    boolean age(long nowMillis, long retentionMillis, long held) {
        if (nowMillis - agingSinceMillis <= retentionMillis) {
            return false;
        }
        boolean changed = trim(Math.min(agingTime, held));
        outdate(Math.min(agingTime, held));
        agingSinceMillis = nowMillis;
        agingTime = all().mapToLong(Coverage::latest).max().orElse(0);
        return changed;
    }

    /** Also forgets the tenures whose records are gone, and how those began that are older than the retention. */
    HistoryCoverage.Builder save() {
        ended.removeIf(tenure -> tenure.getTo() <= trimmed);
        ImmutableMap.copyOf(current.asMapOfRanges()).forEach((keys, tenure) -> {
            if (tenure.getFrom() <= outdated) {
                current.putCoalescing(keys, Tenure.getDefaultInstance());
            }
        });
        HistoryCoverage.Builder saved = HistoryCoverage.newBuilder();
        for (long layers : List.of(HistoryRecord.ALL_LAYERS, 0L)) {
            Map<Range<Key>, Long> times = gone(layers).asMapOfRanges();
            times.values().removeIf(time -> time <= trimmed);
            times.forEach((keys, time) -> saved.addGoneBuilder()
                    .setSpan(Wire.of(spanOf(keys)))
                    .setTo(time)
                    .setWithout(~layers));
        }
        if (thinnedAfter(trimmed) != 0) {
            saved.addAllThinned(Longs.asList(thinned));
        }
        return saved.setTrimmed(trimmed).setOutdated(outdated).addAllTenures(all().toList());
    }

    private Stream<Tenure> all() {
        return Stream.concat(current(Span.GROUND, 0).stream(), ended.stream());
    }

    private Tenure cut(Tenure tenure, Span keys, long layers) {
        return tenure.toBuilder()
                .setSpan(Wire.of(keys))
                .setFrom(Math.max(trimmed(layers), tenure.getFrom()))
                .build();
    }

    private static long latest(Tenure tenure) {
        return Math.max(tenure.getFrom(), tenure.getTo());
    }

    private static Span spanOf(Range<Key> keys) {
        return new Span(keys.lowerEndpoint(), keys.upperEndpoint());
    }

    private static Range<Key> rangeOf(Span span) {
        return Range.closedOpen(span.start(), span.end());
    }
}
