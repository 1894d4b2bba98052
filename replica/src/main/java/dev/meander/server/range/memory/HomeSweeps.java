package dev.meander.server.range.memory;

import dev.meander.geo.Span;
import dev.meander.protocol.Loop;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaHost;
import dev.meander.server.range.core.ReplicaTable;
import java.util.ArrayDeque;

/**
 * Gives the homes turns to free their expired receipts, for a small share of the loop's time. After an import all have
 * millions. The slices are short, since every write that passes through this server meanwhile waits for them.
 */
final class HomeSweeps {
    private static final long SLICE_NANOS = 200_000;
    private static final int REST_PER_SLICE = 30;

    private final Loop loop;
    private final ReplicaTable table;
    private final ReplicaHost.Store store;
    private final ArrayDeque<Replica> round = new ArrayDeque<>();

    HomeSweeps(Loop loop, ReplicaTable table, ReplicaHost.Store store) {
        this.loop = loop;
        this.table = table;
        this.store = store;
    }

    void tick() {
        if (round.isEmpty()) {
            round.addAll(table.overlapping(Span.HOMES));
            runSlice();
        }
    }

    private void runSlice() {
        long beganNanos = loop.nanos();
        while (!round.isEmpty() && loop.nanos() - beganNanos < SLICE_NANOS) {
            Replica home = round.remove();
            if (home.status == Replica.Status.ACTIVE && home.state().tidy(store.changesSoFar())) {
                round.add(home);
            }
        }
        if (!round.isEmpty()) {
            loop.schedule(REST_PER_SLICE * SLICE_NANOS, this::runSlice);
        }
    }
}
