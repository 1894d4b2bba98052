package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.SNAPSHOTS_INSTALLED;
import static dev.meander.server.base.Counters.Event.SNAPSHOTS_OVERLAPPING;
import static dev.meander.server.base.Counters.Event.SNAPSHOTS_OVER_MERGE;

import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replica.Status;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.SnapshotChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes in copies of ranges. A copy is gathered in memory and installed in one checkpoint, so a crash never leaves a
 * replica with less than it had acknowledged.
 */
final class SnapshotReceiver {
    private static final int MAX_TRANSFERS = 3;
    private static final long IDLE_NANOS = 6_000_000_000L;

    private static final class Transfer {
        final long range;
        final long reservedBytes;
        final Changes rows = new Changes();
        final List<Change> pending = new ArrayList<>();
        int next = 1;
        long heardNanos;

        Transfer(long range, long reservedBytes, long nowNanos) {
            this.reservedBytes = reservedBytes;
            this.range = range;
            this.heardNanos = nowNanos;
        }
    }

    private final Services services;
    private final ReplicaTable table;
    private final Lifecycle lifecycle;
    private final Persistence persistence;
    private final Residency residency;
    private final RangeState.Factory states;
    private final BooleanSupplier confirmed;

    private final Map<Long, Transfer> transfers = new HashMap<>();

    SnapshotReceiver(
            Services services,
            ReplicaTable table,
            Lifecycle lifecycle,
            Persistence persistence,
            Residency residency,
            RangeState.Factory states,
            BooleanSupplier confirmed) {
        this.services = services;
        this.table = table;
        this.lifecycle = lifecycle;
        this.persistence = persistence;
        this.residency = residency;
        this.states = states;
        this.confirmed = confirmed;
    }

    void tick(long nowNanos) {
        abandon(transfer -> nowNanos - transfer.heardNanos > IDLE_NANOS);
    }

    private void abandon(Predicate<Transfer> which) {
        transfers.values().stream().filter(which).forEach(this::release);
        transfers.values().removeIf(which);
    }

    private void release(Transfer transfer) {
        residency.release(transfer.reservedBytes);
    }

    void receive(SnapshotChunk chunk, Consumer<Message.Builder> reply) {
        Runnable accept = () -> reply.accept(Message.newBuilder().setPing(Ping.getDefaultInstance()));
        Transfer transfer = transfers.remove(chunk.getTransfer());
        String refusal = chunk.hasRecord() ? refusal(chunk.getRecord(), chunk.getIfAbsent()) : null;
        if (refusal == null && chunk.getNumber() == 0) {
            long range = chunk.getRecord().getRange().getId();
            long now = services.loop().nanos();
            long bytes = Residency.estimate(chunk.getRecord().getMeta());
            abandon(other -> other.range == range && now - other.heardNanos > IDLE_NANOS / 6);
            if (transfer == null
                    && transfers.size() < MAX_TRANSFERS
                    && !persistence.isBacklogged()
                    && transfers.values().stream().noneMatch(other -> other.range == range)
                    && residency.reserve(bytes)) {
                transfers.put(chunk.getTransfer(), new Transfer(range, bytes, now));
                accept.run();
                return;
            }
        }
        if (refusal != null || transfer == null || transfer.next++ != chunk.getNumber()) {
            if (transfer != null) {
                release(transfer);
            }
            Failure hints =
                    table.notHere(Wire.span(chunk.getRecord().getRange()).start());
            reply.accept(
                    Message.newBuilder().setFailure(hints.toBuilder().setMessage(refusal == null ? "busy" : refusal)));
        } else if (chunk.hasRecord()) {
            ReplicaRecord.Builder record = chunk.getRecord().toBuilder();
            record.getMetaBuilder().addAllPending(transfer.pending);
            install(record.build(), transfer.rows, () -> {
                release(transfer);
                accept.run();
            });
        } else {
            SnapshotRows.unpack(chunk.getRows(), transfer.rows);
            transfer.pending.addAll(chunk.getPendingList());
            transfer.heardNanos = services.loop().nanos();
            transfers.put(chunk.getTransfer(), transfer);
            accept.run();
        }
    }

    private @Nullable String refusal(ReplicaRecord record, boolean ifAbsent) {
        RangeDescriptor range = record.getRange();
        Replica existing = table.get(range.getId());
        if (Ids.nodeOf(record.getReplica()) != services.node()
                || table.wasRemoved(range.getId(), record.getReplica())
                || table.isSuperseded(range, record.getReplica())) {
            return "that replica is no more";
        }
        if (!confirmed.getAsBoolean() || !persistence.hasRoom()) {
            return "this disk is not ready";
        }
        if (existing != null
                && (existing.self() != record.getReplica()
                        || existing.status != Status.ACTIVE
                        || !needs(existing, record.getRaft().getBaseIndex(), ifAbsent))) {
            return "the replica does not need this copy";
        }
        if (existing != null && !lifecycle.mayDiscard(existing, range)) {
            return "the replica may hold what no other does";
        }
        for (Replica other : table.overlapping(Wire.span(range))) {
            if (other.id() != range.getId() && other.descriptor().getFrozenInto() != range.getId()) {
                // Most often a parent that has yet to apply the split which will make this replica.
                services.counters().count(SNAPSHOTS_OVERLAPPING);
                return "another replica still holds those keys";
            }
        }
        return null;
    }

    private static boolean needs(Replica replica, long index, boolean ifAbsent) {
        // A leader hands over first, since it must not lose track of the leases that it has granted in its term.
        return replica.isQuarantined()
                ? index >= replica.applied() && !replica.raft().isLeader()
                : index > replica.raft().commit() && !ifAbsent;
    }

    private void install(ReplicaRecord record, Changes rows, Runnable saved) {
        Span span = Wire.span(record.getRange());
        Replica replica = table.get(record.getRange().getId());
        for (Replica other : List.copyOf(table.overlapping(span))) {
            if (other.id() != record.getRange().getId()) {
                services.counters().count(SNAPSHOTS_OVER_MERGE);
                lifecycle.destroy(other);
            }
        }
        RangeState state = states.create(span, record.getMeta());
        lifecycle.erase(span);
        if (replica == null) {
            residency.loadIfRoom(lifecycle.create(record, state, false));
        } else {
            lifecycle.erase(replica.span());
            replica.restore(record, state);
            lifecycle.activateOnceSaved(replica, () -> {});
        }
        persistence.changes().addAll(rows);
        services.counters().count(SNAPSHOTS_INSTALLED);
        persistence.checkpointSoon(saved);
    }
}
