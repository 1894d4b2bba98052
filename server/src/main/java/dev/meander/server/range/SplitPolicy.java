package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.SPLITS_BY_LOAD;
import static dev.meander.server.base.Counters.Event.SPLITS_BY_SIZE;

import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.placement.Policy;
import dev.meander.protocol.RangeKind;
import dev.meander.server.base.Rate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Decides when and where a range splits: by size at the quantiles of its items, by load at those of recent writes. */
final class SplitPolicy {
    private static final int SAMPLE = 256;
    private static final int MAX_WAYS = 8;
    private static final int MIN_ITEMS_PER_HOT_PART = 64;
    private static final long HOT_FOR_NANOS = 1_000_000_000L;
    /** Each cut may shift by one of this many steps per part, to fall on a rounder cell border. */
    private static final int STEPS_PER_PART = 10;

    private final Replica replica;
    private final Policy policy;
    private final Rate writes;
    private final Key[] written = new Key[SAMPLE];
    private long writeCount;
    private Span span;
    private long coolNanos;

    SplitPolicy(Replica replica) {
        this.replica = replica;
        this.policy = replica.services().settings().placement();
        this.coolNanos = replica.services().loop().nanos();
        this.writes = new Rate(coolNanos);
        this.span = replica.span();
    }

    void recordWrite(Key key) {
        writes.add(1);
        written[(int) (writeCount++ % SAMPLE)] = key;
    }

    double writesPerSecond() {
        return writes.perSecond();
    }

    void tick(long nowNanos) {
        writes.update(nowNanos);
        if (!span.equals(replica.span())) {
            span = replica.span();
            long kept = Arrays.stream(written)
                    .filter(key -> key != null && span.contains(key))
                    .count();
            writes.set(writes.perSecond() * kept / SAMPLE);
            // Readers' reports of search work take a few seconds to forget the old span.
            coolNanos = nowNanos + 2 * HOT_FOR_NANOS;
        }
    }

    /** Where to split now; usually nowhere. */
    List<Key> choose(long nowNanos, double readMicros) {
        RangeState state = replica.state();
        boolean ground = replica.kind() == RangeKind.GROUND;
        double size = policy.fullness(replica.kind(), (double) state.items(), (double) state.bytes());
        double writeHeat = replica.replicas().importing() ? 0 : policy.heat(writes.perSecond(), 0);
        double readHeat = policy.heat(0, readMicros);
        double heat = ground ? writeHeat + readHeat : 0;
        if (heat <= 1) {
            coolNanos = Math.max(coolNanos, nowNanos);
        }
        if (size > 1 && state.items() > 1 && replica.use(nowNanos)) {
            replica.services().counters().count(SPLITS_BY_SIZE);
            return cutItems(ways(size));
        }
        if (nowNanos - coolNanos < HOT_FOR_NANOS
                || state.items() < 2 * MIN_ITEMS_PER_HOT_PART
                || !replica.use(nowNanos)) {
            return List.of();
        }
        coolNanos = nowNanos;
        replica.services().counters().count(SPLITS_BY_LOAD);
        int ways = (int) Math.min(ways(heat), state.items() / MIN_ITEMS_PER_HOT_PART);
        return writeHeat > readHeat ? cutWrites(ways) : cutItems(ways);
    }

    private static int ways(double excess) {
        return Math.clamp((long) Math.ceil(excess * 1.5), 2, MAX_WAYS);
    }

    private List<Key> cutItems(int ways) {
        return replica.kind() == RangeKind.GROUND
                ? cuts(replica.state().quantiles(ways * STEPS_PER_PART), ways)
                : replica.state().quantiles(ways);
    }

    private List<Key> cutWrites(int ways) {
        return cuts(
                Arrays.stream(written)
                        .filter(Objects::nonNull)
                        .filter(span::contains)
                        .sorted()
                        .toList(),
                ways);
    }

    private static List<Key> cuts(List<Key> sorted, int ways) {
        List<Key> cuts = new ArrayList<>();
        int slack = Math.max(1, sorted.size() / (ways * STEPS_PER_PART));
        for (int i = 1; i < ways && !sorted.isEmpty(); i++) {
            int at = i * sorted.size() / ways;
            Key low = sorted.get(Math.max(0, at - slack));
            Key high = sorted.get(Math.min(sorted.size() - 1, at + slack));
            cuts.add(low.isBefore(high) ? Cells.coarseBetween(low, high) : high);
        }
        return cuts;
    }
}
