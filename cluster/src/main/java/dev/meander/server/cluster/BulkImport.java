package dev.meander.server.cluster;

import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.Forecast;
import dev.meander.placement.Policy;
import dev.meander.protocol.RangeKind;
import dev.meander.wire.ExpectedImport;
import java.util.Arrays;
import java.util.List;

/** An import that has asked for a layout. It need not say when it ends, or dies: the count of items shows that. */
final class BulkImport {
    /** Under live traffic a cluster may never be quite settled, and the import must not wait for ever. */
    private static final long LAYOUT_NANOS = 45 * Timing.SECOND;

    private static final long LAYOUT_NANOS_PER_SERVER = Timing.SECOND / 2;
    private static final long START_NANOS = 40 * Timing.SECOND;
    private static final long STALL_NANOS = 30 * Timing.SECOND;
    /** Every loader waits for the slowest server, so stalls grow with the cluster. */
    private static final long STALL_NANOS_PER_SERVER = Timing.SECOND / 2;

    private static final long PAUSE_NANOS = 3 * Timing.SECOND;
    /** The number of items is an estimate. From this share of it on, a pause is more likely the end than a stall. */
    private static final double NEARLY_DONE = 0.97;

    private static final double DONE = 0.999;
    /** Less growth than this is ordinary traffic. */
    private static final long STEP_ITEMS = 10_000;

    final Forecast forecast;

    private final long layoutEndNanos;
    private final long stallNanos;
    private long itemsBefore;
    /** When it last grew by a step. */
    private long items;

    private long latestItems;
    private long grewNanos;
    private boolean started;

    BulkImport(ExpectedImport expected, Policy policy, int servers, long nowNanos) {
        layoutEndNanos = nowNanos + LAYOUT_NANOS + servers * LAYOUT_NANOS_PER_SERVER;
        stallNanos = STALL_NANOS + servers * STALL_NANOS_PER_SERVER;
        forecast = forecast(expected, policy, servers);
        itemsBefore = expected.hasItemsBefore() ? expected.getItemsBefore() : -1;
        items = itemsBefore;
        grewNanos = nowNanos;
    }

    private static Forecast forecast(ExpectedImport expected, Policy policy, int servers) {
        long[] cells = new long[expected.getCellsCount()];
        Arrays.setAll(cells, expected::getCells);
        return new Forecast(cells, expected.getItems(), expected.getBytes(), policy, servers);
    }

    boolean hasWaitedEnough(long nowNanos) {
        return nowNanos > layoutEndNanos;
    }

    boolean isFlowing(long nowNanos) {
        boolean nearlyDone = latestItems - itemsBefore >= NEARLY_DONE * forecast.items();
        return nowNanos - grewNanos < (nearlyDone ? PAUSE_NANOS : stallNanos);
    }

    static long itemsIn(List<RangeState> ranges) {
        return ranges.stream()
                .filter(state -> RangeKind.of(state.range()) == RangeKind.GROUND)
                .mapToLong(state -> state.load().getItems())
                .sum();
    }

    /** False once it is over. */
    boolean follow(long held, long nowNanos) {
        latestItems = held;
        if (itemsBefore < 0) {
            itemsBefore = held;
            items = held;
        } else if (held >= items + Math.min(STEP_ITEMS, forecast.items() / 20 + 1)) {
            items = held;
            grewNanos = nowNanos;
            started = true;
        }
        return held - itemsBefore < DONE * forecast.items()
                && (started ? nowNanos - grewNanos < stallNanos : nowNanos < layoutEndNanos + START_NANOS);
    }
}
