package dev.meander.server.range.lifecycle;

import static dev.meander.server.base.Counters.Event.REPLICAS_REMOVED;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.Replica.Status;
import dev.meander.server.range.core.ReplicaHost;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.history.HistoryLog;
import dev.meander.server.range.memory.Residency;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.store.Persistence;
import dev.meander.server.range.store.Remnants;
import dev.meander.server.reconfig.RangeMerge;
import dev.meander.server.rollback.RollbackDetector;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.Server;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes, activates and removes one server's replicas. A replica takes part in Raft only once a checkpoint holds it. */
public final class Lifecycle {
    private final Services services;
    private final ReplicaHost.Parts parts;
    private final ReplicaTable table;
    private final Persistence persistence;
    private final Residency residency;
    private final RollbackDetector rollback;
    private final Consumer<Replica> onActive;
    private final HistoryLog history;
    final Remnants remnants;
    public final Displacement displacement;

    public Lifecycle(
            ReplicaHost.Parts parts,
            ReplicaTable table,
            Persistence persistence,
            Residency residency,
            RollbackDetector rollback,
            Remnants remnants,
            HistoryLog history,
            Consumer<Replica> onActive) {
        this.history = history;
        this.remnants = remnants;
        this.parts = parts;
        this.table = table;
        this.persistence = persistence;
        this.residency = residency;
        this.rollback = rollback;
        this.onActive = onActive;
        this.services = parts.services();
        this.displacement = new Displacement(services, table, remnants, persistence, rollback);
    }

    public Replica add(ReplicaRecord record, RangeState state, Status status) {
        boolean sealed = status == Status.UNCONFIRMED
                && table.wasRemoved(record.getRange().getId(), record.getReplica());
        Replica replica = new Replica(parts, record, state, sealed ? Status.SEALED : status);
        table.add(replica);
        if (status == Status.UNSAVED) {
            beginTenure(record.getRange(), state, null);
        } else if (replica.kind() == RangeKind.GROUND) {
            history.loaded(record.getRange(), state.history().lastTime());
        }
        rollback.replicaAdded(replica.descriptor().getMembers());
        parts.host().stir(replica);
        services.map().learn(replica.hint());
        return replica;
    }

    /** The first state of a new range. Its log starts above zero, so a later member can only begin from a snapshot. */
    public static ReplicaRecord newborn(RangeDescriptor range, long self) {
        return ReplicaRecord.newBuilder()
                .setRange(range)
                .setReplica(self)
                .setRaft(RaftState.newBuilder().setTerm(1).setBaseIndex(1).setBaseTerm(1))
                .build();
    }

    public Replica create(ReplicaRecord record, RangeState state, boolean campaign) {
        Replica replica = add(record, state, Status.UNSAVED);
        activateOnceSaved(replica, () -> {
            if (campaign) {
                replica.raft().campaign();
            }
        });
        return replica;
    }

    public void activateOnceSaved(Replica replica, Runnable then) {
        replica.status = Status.UNSAVED;
        replica.raft().endSteady();
        persistence.changed(replica);
        persistence.checkpointSoon(() -> {
            if (replica.status == Status.UNSAVED) {
                activate(replica);
                then.run();
            }
        });
    }

    public void activate(Replica replica) {
        replica.status = Status.ACTIVE;
        replica.wake();
        onActive.accept(replica);
    }

    /** Removes the replica if the map proves that it has left its range, or its range has been absorbed. */
    public void removeIfGarbage(Replica replica) {
        if (rollback.confirmed()
                && replica.status != Status.REMOVED
                && table.isSuperseded(replica.descriptor(), replica.self())) {
            RangeDescriptor successor =
                    requireNonNull(services.map().route(replica.span().start())).range();
            if (isGivenUp() || (successor.getRevived() && successor.getId() != replica.id())) {
                // It may be the best copy of some keys, or hold writes that only its folder will keep.
                replica.seal();
                return;
            }
            Replica left = table.get(replica.descriptor().getFrozenInto());
            // A left neighbour that has yet to apply the merge needs these rows.
            if ((left == null || !RangeMerge.mayYetAbsorb(left.descriptor(), replica.descriptor()))
                    && mayDiscard(replica, successor)
                    && livesOnElsewhere(replica)) {
                if (mayLinger(replica)) {
                    services.counters().count(REPLICAS_REMOVED);
                    remnants.letLinger(replica);
                    retire(replica);
                } else {
                    supersede(replica, Wire.span(successor));
                }
            }
        }
    }

    /** A home need not, since the ground can rebuild it. */
    private boolean mayLinger(Replica replica) {
        return replica.kind() == RangeKind.GROUND
                && replica.status == Status.ACTIVE
                && !replica.isQuarantined()
                && persistence.hasRoom();
    }

    /** Whether its rows may go now, to make way for a later state of its range or for none. If not, ask again. */
    public boolean mayDiscard(Replica replica, RangeDescriptor newer) {
        if (replica.status == Status.ACTIVE
                && !replica.isQuarantined()
                && PendingSplit.comesFirst(
                        replica.raft(), replica.applied(), replica.descriptor(), newer, services.map())) {
            replica.wake();
            return false;
        }
        return rollback.mayDiscard(
                replica.descriptor().getMembers(),
                services.node(),
                services.loop().nanos());
    }

    /** The map's news may be old. If all who held these keys since have been lost, this is the last copy. */
    private boolean livesOnElsewhere(Replica replica) {
        return services.map().routes(replica.span()).stream()
                .filter(route ->
                        route.range().getGeneration() >= replica.descriptor().getGeneration())
                .filter(route -> !rollback.isInTouchWith(
                        route.range().getMembers(),
                        services.node(),
                        services.loop().nanos()))
                .toList()
                .isEmpty();
    }

    private boolean isGivenUp() {
        Server self = services.map().server(services.node());
        return self != null && self.getState() == Server.State.GONE;
    }

    public void destroy(Replica replica) {
        services.counters().count(REPLICAS_REMOVED);
        retire(replica);
        erase(replica.span());
    }

    /**
     * From the next checkpoint on it stays sealed after a restart too. It then has the mark of a removed replica beside
     * its record. Otherwise two such could serve again, beside a successor that outranks them.
     */
    void sealForGood(Replica replica) {
        replica.seal();
        persistence.changes().putRecord(-replica.id(), Longs.toByteArray(replica.self()));
    }

    /** Removes a sealed or displaced replica. Its ground stays as a remnant, since its successor may have just one copy. */
    void shelve(Replica replica) {
        if (replica.kind() == RangeKind.GROUND) {
            services.counters().count(REPLICAS_REMOVED);
            remnants.keep(replica, List.of(replica.span()));
            retire(replica);
        } else {
            destroy(replica);
        }
    }

    public void displace(Replica replica) {
        displacement.keepBallot(replica);
        shelve(replica);
    }

    /** As {@link #destroy}, for one whose place a later range takes. See {@link #makeWay}. */
    public void supersede(Replica replica, Span successor) {
        services.counters().count(REPLICAS_REMOVED);
        makeWay(replica, successor);
        retire(replica);
    }

    /**
     * Erases the replica's rows, but for those outside the span that takes their place: these have split off, and become a
     * remnant. A home leaves none, since the ground can rebuild it.
     */
    public void makeWay(Replica replica, Span successor) {
        SpanSet splitOff = new SpanSet(List.of(replica.span()));
        splitOff.remove(successor);
        if (replica.kind() == RangeKind.GROUND && !splitOff.isEmpty()) {
            remnants.keep(replica, splitOff.spans());
            erase(replica.span().intersect(successor));
        } else {
            erase(replica.span());
        }
    }

    public void eraseNeedlessRemnants() {
        displacement.dropNeedlessBallots();
        remnants.wholeElsewhere(
                        members -> rollback.isInTouchWith(
                                members, services.node(), services.loop().nanos()),
                        parts.postRestartRetention())
                .forEach(this::erase);
    }

    /** Removes the replica but not its rows. */
    void retire(Replica replica) {
        endTenure(replica);
        absorb(replica);
    }

    /** Removes the replica but neither its rows nor its tenure, which a neighbour takes over. */
    void absorb(Replica replica) {
        replica.status = Status.REMOVED;
        table.remove(replica);
        residency.cancel(replica);
        persistence.removed(replica);
        replica.resign();
    }

    /** The range gets this state, without the history that has led to it. */
    public void beginTenure(RangeDescriptor range, RangeState state, @Nullable Replica replaced) {
        if (replaced != null) {
            endTenure(replaced);
        }
        if (RangeKind.of(range) == RangeKind.GROUND) {
            history.acquired(range, state.history().lastTime(), persistence.changes());
        }
    }

    private void endTenure(Replica replica) {
        endTenure(replica.descriptor(), replica.state());
    }

    void endTenure(RangeDescriptor range, RangeState state) {
        if (RangeKind.of(range) == RangeKind.GROUND) {
            history.released(Wire.span(range), state.history().lastTime(), persistence.changes());
        }
    }

    /** Deletes the span's rows with the next checkpoint. */
    public void erase(Span span) {
        persistence.changes().deleteRows(span);
        parts.quarantine().erased(span);
        remnants.erased(span);
    }
}
