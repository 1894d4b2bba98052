package dev.meander.server.cluster;

import dev.meander.placement.ClusterState;
import dev.meander.placement.Memory;
import dev.meander.placement.Plan;
import dev.meander.placement.Planner;
import dev.meander.placement.Policy;
import dev.meander.wire.Command;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.ExpectedImport;
import dev.meander.wire.Message;
import dev.meander.wire.OrderBatch;
import dev.meander.wire.Server;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the planner round after round, beside the loop, and sends out its orders. */
final class Planning {
    private static final long BUSY_REST = 100 * Timing.MILLI;
    private static final long SETTLED_REST = 400 * Timing.MILLI;
    private static final int BATCHES_PER_SLICE = 40;

    private final Host host;
    private final Policy policy;
    private final Roster roster;
    private final RangeTracker rangeTracker;
    private final Consumer<OrderBatch> executeHere;
    private final long startNanos;
    private Memory memory = Memory.NONE;
    private boolean running;
    private long dueNanos;
    private long roundNanos;
    private long plannedNanos;
    private boolean settled;
    private boolean nearlySettled;
    private @Nullable BulkImport bulkImport;
    private long importId;
    private long layoutNanos;
    private OptionalLong heldItems = OptionalLong.empty();

    Planning(Host host, Policy policy, Roster roster, RangeTracker rangeTracker, Consumer<OrderBatch> executeHere) {
        this.host = host;
        this.policy = policy;
        this.roster = roster;
        this.rangeTracker = rangeTracker;
        this.executeHere = executeHere;
        startNanos = host.loop().nanos();
    }

    boolean settled() {
        return settled && isCurrent();
    }

    private boolean isCurrent() {
        return plannedNanos > Math.max(layoutNanos, roster.changedNanos());
    }

    /** Takes up the import that the control range has logged, under this leader or an earlier one. */
    private void refreshImport() {
        ExpectedImport expected = host.expectedImport();
        if (expected.getCellsCount() > 0 && expected.getId() != importId) {
            importId = expected.getId();
            layoutNanos = host.loop().nanos();
            bulkImport = new BulkImport(expected, policy, host.map().serverCount(), layoutNanos);
            dueNanos = 0;
        }
    }

    boolean laidOut() {
        refreshImport();
        return bulkImport == null
                || (nearlySettled && isCurrent())
                || bulkImport.hasWaitedEnough(host.loop().nanos());
    }

    /** As of the last round, if the size of every range was known. */
    OptionalLong heldItems() {
        return heldItems;
    }

    boolean importing() {
        return bulkImport != null && bulkImport.isFlowing(host.loop().nanos());
    }

    void tick() {
        refreshImport();
        long now = host.loop().nanos();
        if (running || now < dueNanos) {
            return;
        }
        running = true;
        if (roundNanos <= layoutNanos) {
            memory = memory.roused();
        }
        roundNanos = now;
        rangeTracker.view(this::begin);
    }

    private void begin(RangeTracker.View view) {
        long now = host.loop().nanos();
        heldItems = view.sized() ? OptionalLong.of(BulkImport.itemsIn(view.ranges())) : OptionalLong.empty();
        if (bulkImport != null && heldItems.isPresent() && !bulkImport.follow(heldItems.getAsLong(), now)) {
            bulkImport = null;
            host.propose(
                    Command.newBuilder().setExpect(ExpectedImport.newBuilder().setId(importId)), applied -> {});
        }
        WriteOffs writeOffs = new WriteOffs(view, roster.states());
        roster.writeOffOne(writeOffs, policy.repairMillis() * Timing.MILLI);
        ClusterState state = new ClusterState(
                writeOffs.forPlanning(),
                view.ranges(),
                view.sized() && (view.tiled() || now - startNanos > Timing.silence(host.map())),
                now - roster.changedNanos() > 2 * Timing.report(host.map()),
                bulkImport == null ? null : bulkImport.forecast);
        Memory last = memory;
        host.loop().compute(() -> QuorumGuard.restrict(Planner.plan(state, policy, last), state), this::finish);
    }

    private void finish(Plan plan) {
        long now = host.loop().nanos();
        running = false;
        if (!host.leadsControl()) {
            return;
        }
        memory = plan.memory();
        settled = plan.settled();
        nearlySettled = plan.nearlySettled();
        plannedNanos = roundNanos;
        dueNanos = now + Math.max(settled() ? SETTLED_REST : BUSY_REST, (now - roundNanos) / 2);
        Map<Long, OrderBatch.Builder> batches = new LinkedHashMap<>();
        for (Plan.Addressed addressed : plan.orders()) {
            rangeTracker.ordered(addressed.order());
            batches.computeIfAbsent(addressed.leader(), leader -> OrderBatch.newBuilder())
                    .addOrders(addressed.order());
        }
        Slices.each(
                host.loop(),
                List.copyOf(batches.entrySet()),
                BATCHES_PER_SLICE,
                batch -> send(batch.getKey(), batch.getValue()),
                () -> {});
    }

    private void send(long node, OrderBatch.Builder batch) {
        Server server = roster.get(node);
        if (node == host.self().getId()) {
            executeHere.accept(batch.build());
        } else if (server != null) {
            ControlRequest.Builder request = ControlRequest.newBuilder().setOrders(batch);
            Message.Builder orders = Message.newBuilder().setControl(request);
            Server relay = roster.relayTo(node);
            if (relay == null) {
                host.calls().send(server.getAddress(), orders);
            } else {
                host.calls().send(relay.getAddress(), orders.setRelayTo(node));
            }
        }
    }
}
