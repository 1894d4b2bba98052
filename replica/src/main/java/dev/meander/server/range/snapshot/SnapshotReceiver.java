package dev.meander.server.range.snapshot;

import static com.google.common.base.Preconditions.checkState;
import static dev.meander.server.base.Counters.Event.SNAPSHOTS_INSTALLED;
import static dev.meander.server.base.Counters.Event.SNAPSHOTS_OVERLAPPING;
import static dev.meander.server.base.Counters.Event.SNAPSHOTS_OVER_MERGE;

import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.Replica.Status;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.lifecycle.Lifecycle;
import dev.meander.server.range.memory.Residency;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.store.Persistence;
import dev.meander.storage.Disk;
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
 * Takes in copies of ranges. A copy is gathered in a file of its own and installed by one checkpoint, so a crash never leaves a
 * replica with less than it had acknowledged.
 */
public final class SnapshotReceiver {
    /** The refusal on which a move is given up. */
    static final String NO_ROOM = "this disk is full";

    private static final int MAX_TRANSFERS = 6;
    private static final long IDLE_NANOS = 6_000_000_000L;

    private static final class Transfer {
        final long range;
        final Span span;
        final ReplicaRecord offer;
        final Disk.Stage rows;
        final List<Change> pending = new ArrayList<>();

        /** The number of the next piece, or 0 while the disk is busy with the last. */
        int next = 1;

        long heardNanos;
        long writtenBytes;

        Transfer(ReplicaRecord offer, Disk.Stage rows, long nowNanos) {
            this.range = offer.getRange().getId();
            this.span = Wire.span(offer.getRange());
            this.offer = offer;
            this.rows = rows;
            this.heardNanos = nowNanos;
        }

        long comingBytes() {
            return Math.max(0, RoomForCopies.bytesOf(offer.getMeta()) - writtenBytes);
        }
    }

    private final Services services;
    private final ReplicaTable table;
    private final Lifecycle lifecycle;
    private final Persistence persistence;
    private final Residency residency;
    private final RangeState.Factory states;
    private final BooleanSupplier confirmed;
    private final RoomForCopies room;
    private final Disk disk;

    private final Map<Long, Transfer> transfers = new HashMap<>();

    public SnapshotReceiver(
            Services services,
            ReplicaTable table,
            Lifecycle lifecycle,
            Persistence persistence,
            Disk disk,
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
        this.disk = disk;
        this.room = new RoomForCopies(disk, services.loop());
    }

    /** Whether this server may be given more replicas. */
    public boolean hasRoomToSpare() {
        return room.isSpare();
    }

    /** Whether the disk is too full for the replica to follow its leader's log, so that only a copy can help it. */
    public boolean isStranded(Replica replica) {
        return replica.status == Status.ACTIVE && replica.raft().hasDroppedEntries() && !disk.hasRoomToCatchUp();
    }

    public void tick(long nowNanos) {
        abandon(transfer -> nowNanos - transfer.heardNanos > IDLE_NANOS);
    }

    private void abandon(Predicate<Transfer> which) {
        transfers.values().stream().filter(which).forEach(transfer -> transfer.rows.discard());
        transfers.values().removeIf(which);
    }

    public void receive(SnapshotChunk chunk, Consumer<Message.Builder> reply) {
        Transfer transfer = transfers.get(chunk.getTransfer());
        String refusal = chunk.hasRecord() ? refusal(chunk.getRecord(), chunk.getIfAbsent()) : null;
        if (refusal == null && !fits(chunk, transfer)) {
            refusal = NO_ROOM;
        }
        if (refusal == null && transfer == null && chunk.getNumber() == 0 && begin(chunk)) {
            reply.accept(accepted());
        } else if (refusal != null || transfer == null || transfer.next == 0 || transfer.next != chunk.getNumber()) {
            refuse(chunk, refusal == null ? "busy" : refusal, reply);
        } else {
            store(chunk, transfer, reply);
        }
    }

    /** Asked again with each piece, since the offer gives only an estimate, and others write to the disk too. */
    private boolean fits(SnapshotChunk chunk, @Nullable Transfer transfer) {
        if (transfer == null && chunk.getNumber() != 0) {
            return true;
        }
        ReplicaRecord offer = transfer == null ? chunk.getRecord() : transfer.offer;
        long offered = RoomForCopies.bytesOf(offer.getMeta());
        long written = transfer == null ? 0 : transfer.writtenBytes;
        long bytes = Math.max(offered, written + chunk.getRows().size());
        long coming = bytes
                - written
                + transfers.values().stream()
                        .filter(other -> other.range != offer.getRange().getId())
                        .mapToLong(Transfer::comingBytes)
                        .sum();
        RangeDescriptor range = offer.getRange();
        boolean votes = Wire.isMember(range, offer.getReplica())
                && !range.getMembers().getLearnersList().contains(offer.getReplica());
        return votes ? room.takesForVoter(Wire.span(range), bytes, coming) : room.takesNewReplica(bytes, coming);
    }

    private boolean begin(SnapshotChunk offer) {
        long range = offer.getRecord().getRange().getId();
        long now = services.loop().nanos();
        abandon(other -> other.range == range && now - other.heardNanos > IDLE_NANOS / 6);
        boolean hasRoom = transfers.size() < MAX_TRANSFERS
                && !persistence.isBacklogged()
                && transfers.values().stream().noneMatch(other -> other.range == range);
        if (hasRoom) {
            Span span = Wire.span(offer.getRecord().getRange());
            transfers.put(offer.getTransfer(), new Transfer(offer.getRecord(), persistence.stage(span), now));
        }
        return hasRoom;
    }

    /** A piece is accepted once it is written, so the sender goes no faster than this disk. */
    private void store(SnapshotChunk chunk, Transfer transfer, Consumer<Message.Builder> reply) {
        transfer.next = 0;
        transfer.heardNanos = services.loop().nanos();
        transfer.pending.addAll(chunk.getPendingList());
        Runnable full = () -> refuse(chunk, NO_ROOM, reply);
        if (chunk.hasRecord()) {
            transfer.rows.finish(() -> finish(chunk, transfer, reply), full);
        } else {
            Runnable written = () -> {
                transfer.next = chunk.getNumber() + 1;
                transfer.writtenBytes += chunk.getRows().size();
                reply.accept(accepted());
            };
            transfer.rows.add(SnapshotRows.unpack(chunk.getRows()), written, full);
        }
    }

    /** Anything may have changed while the disk was syncing. */
    private void finish(SnapshotChunk last, Transfer transfer, Consumer<Message.Builder> reply) {
        checkState(Wire.span(last.getRecord().getRange()).equals(transfer.span), "a copy has changed its span");
        String refusal = refusal(last.getRecord(), last.getIfAbsent());
        if (refusal != null || !transfers.remove(last.getTransfer(), transfer)) {
            refuse(last, refusal == null ? "busy" : refusal, reply);
            return;
        }
        ReplicaRecord.Builder record = last.getRecord().toBuilder();
        record.getMetaBuilder().addAllPending(transfer.pending);
        install(record.build(), transfer.rows, () -> reply.accept(accepted()));
    }

    private static Message.Builder accepted() {
        return Message.newBuilder().setPing(Ping.getDefaultInstance());
    }

    private void refuse(SnapshotChunk chunk, String why, Consumer<Message.Builder> reply) {
        Transfer transfer = transfers.remove(chunk.getTransfer());
        if (transfer != null) {
            transfer.rows.discard();
        }
        Failure hints = table.notHere(Wire.span(chunk.getRecord().getRange()).start());
        reply.accept(Message.newBuilder().setFailure(hints.toBuilder().setMessage(why)));
    }

    private @Nullable String refusal(ReplicaRecord record, boolean ifAbsent) {
        RangeDescriptor range = record.getRange();
        Replica existing = table.get(range.getId());
        if (Ids.nodeOf(record.getReplica()) != services.node()
                || lifecycle.displacement.isGone(range.getId(), record.getReplica())
                || table.isSuperseded(range, record.getReplica())) {
            return "that replica is no more";
        }
        if (!confirmed.getAsBoolean()) {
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
        if (lifecycle.displacement.isBehindBallot(record)) {
            return "the replica has had more than this copy";
        }
        for (Replica other : inTheWayOf(range)) {
            if (lifecycle.displacement.toMakeWayFor(range, other).isEmpty()) {
                // Most often a parent that has yet to apply the split which will make this replica.
                services.counters().count(SNAPSHOTS_OVERLAPPING);
                return "another replica still holds those keys";
            }
        }
        return null;
    }

    /** The replicas with keys of the range, but for its own and one that it has absorbed. */
    private List<Replica> inTheWayOf(RangeDescriptor range) {
        return table.overlapping(Wire.span(range)).stream()
                .filter(other ->
                        other.id() != range.getId() && other.descriptor().getFrozenInto() != range.getId())
                .toList();
    }

    private boolean needs(Replica replica, long index, boolean ifAbsent) {
        replica.finishApplying();
        // A leader hands over first, since it must not lose track of the leases that it has granted in its term.
        return replica.isQuarantined()
                ? index >= replica.applied() && !replica.raft().isLeader()
                : index > replica.raft().commit()
                        && (!ifAbsent
                                || (isStranded(replica)
                                        && index > replica.raft().lastIndex()));
    }

    private void install(ReplicaRecord record, Disk.Stage rows, Runnable saved) {
        Span span = Wire.span(record.getRange());
        Replica replica = table.get(record.getRange().getId());
        inTheWayOf(record.getRange()).stream()
                .flatMap(other -> lifecycle.displacement.toMakeWayFor(record.getRange(), other).stream())
                .distinct()
                .toList()
                .forEach(lifecycle::displace);
        for (Replica other : List.copyOf(table.overlapping(span))) {
            if (other.id() != record.getRange().getId()) {
                services.counters().count(SNAPSHOTS_OVER_MERGE);
                lifecycle.supersede(other, span);
            }
        }
        RangeState state = states.create(span, record.getMeta());
        if (replica != null) {
            lifecycle.makeWay(replica, span);
        }
        lifecycle.erase(span);
        lifecycle.beginTenure(record.getRange(), state, replica);
        if (replica == null) {
            residency.loadIfRoom(lifecycle.create(lifecycle.displacement.readmit(record), state, false));
        } else {
            replica.restore(record, state);
            lifecycle.activateOnceSaved(replica, () -> {});
        }
        services.counters().count(SNAPSHOTS_INSTALLED);
        persistence.commit(rows, saved);
    }
}
