package dev.meander.server.cluster;

import dev.meander.placement.ClusterState;
import dev.meander.placement.Forecast;
import dev.meander.placement.Memory;
import dev.meander.placement.Plan;
import dev.meander.placement.Planner;
import dev.meander.placement.Policy;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.OrderBatch;
import dev.meander.wire.Server;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the planner round after round, in slices that leave the loop to queries, and sends out its orders. */
final class Planning {
    private static final long BETWEEN_SLICES = 4 * Timing.MILLI;
    private static final long BUSY_REST = 100 * Timing.MILLI;
    private static final long SETTLED_REST = 400 * Timing.MILLI;
    private static final long STEADY_NANOS = Timing.SECOND;

    private final Host host;
    private final Policy policy;
    private final Roster roster;
    private final Ledger ledger;
    private final Consumer<OrderBatch> executeHere;
    private final long startNanos;
    private Memory memory = Memory.NONE;
    private boolean running;
    private long dueNanos;
    private long roundNanos;
    private long plannedNanos;
    private boolean settled;
    private @Nullable BulkImport bulkImport;
    private long layoutNanos;

    Planning(Host host, Policy policy, Roster roster, Ledger ledger, Consumer<OrderBatch> executeHere) {
        this.host = host;
        this.policy = policy;
        this.roster = roster;
        this.ledger = ledger;
        this.executeHere = executeHere;
        startNanos = host.loop().nanos();
    }

    boolean settled() {
        return settled && plannedNanos > Math.max(layoutNanos, roster.changedNanos());
    }

    void expect(Forecast forecast) {
        layoutNanos = host.loop().nanos();
        bulkImport = new BulkImport(forecast, roster.states().size(), layoutNanos);
        dueNanos = 0;
    }

    boolean laidOut() {
        return bulkImport == null
                || settled()
                || bulkImport.hasWaitedEnough(host.loop().nanos());
    }

    boolean importing() {
        return bulkImport != null && bulkImport.isFlowing(host.loop().nanos());
    }

    void tick() {
        long now = host.loop().nanos();
        if (running || now < dueNanos) {
            return;
        }
        running = true;
        if (roundNanos <= layoutNanos) {
            memory = memory.roused();
        }
        roundNanos = now;
        Ledger.View view = ledger.view();
        if (bulkImport != null && !bulkImport.follow(view.ranges(), now)) {
            bulkImport = null;
        }
        ClusterState state = new ClusterState(
                roster.states(),
                view.ranges(),
                view.sized() && (view.tiled() || now - startNanos > Timing.SILENCE),
                now - roster.changedNanos() > STEADY_NANOS,
                bulkImport == null ? null : bulkImport.forecast);
        advance(new Planner(state, policy, memory));
    }

    private void advance(Planner planner) {
        if (!host.leadsControl()) {
            running = false;
        } else if (planner.advance(Planner.SLICE_MICROS)) {
            finish(planner.result());
        } else {
            host.loop().schedule(BETWEEN_SLICES, () -> advance(planner));
        }
    }

    private void finish(Plan plan) {
        long now = host.loop().nanos();
        running = false;
        memory = plan.memory();
        settled = plan.settled();
        plannedNanos = roundNanos;
        dueNanos = now + Math.max(settled() ? SETTLED_REST : BUSY_REST, (now - roundNanos) / 2);
        Map<Long, OrderBatch.Builder> batches = new LinkedHashMap<>();
        for (Plan.Addressed addressed : plan.orders()) {
            ledger.ordered(addressed.order());
            batches.computeIfAbsent(addressed.leader(), leader -> OrderBatch.newBuilder())
                    .addOrders(addressed.order());
        }
        batches.forEach(this::send);
    }

    private void send(long node, OrderBatch.Builder batch) {
        Server server = roster.get(node);
        if (node == host.self().getId()) {
            executeHere.accept(batch.build());
        } else if (server != null) {
            ControlRequest.Builder request = ControlRequest.newBuilder().setOrders(batch);
            host.calls().send(server.getAddress(), Message.newBuilder().setControl(request));
        }
    }
}
