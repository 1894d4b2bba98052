package dev.meander.server.range.memory;

import dev.meander.geo.Span;
import dev.meander.protocol.Loop;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.storage.Changes;
import java.util.ArrayDeque;

/** Gives the homes turns to free their expired receipts, for a part of each tick. After an import all have millions. */
final class HomeSweeps {
    private static final long SLICE_NANOS = 3_000_000;

    private final Loop loop;
    private final ReplicaTable table;
    private final ArrayDeque<Replica> round = new ArrayDeque<>();

    HomeSweeps(Loop loop, ReplicaTable table) {
        this.loop = loop;
        this.table = table;
    }

    void tick(Changes changes) {
        if (round.isEmpty()) {
            round.addAll(table.overlapping(Span.HOMES));
        }
        long beganNanos = loop.nanos();
        while (!round.isEmpty() && loop.nanos() - beganNanos < SLICE_NANOS) {
            Replica home = round.remove();
            if (home.status == Replica.Status.ACTIVE && home.state().tidy(changes)) {
                round.add(home);
            }
        }
    }
}
