package dev.meander.server.range.lifecycle;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.lease.MembershipLease;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.store.Persistence;
import dev.meander.server.range.store.Remnants;
import dev.meander.storage.Disk;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a recovery may do to one server's replicas, outside the rules of Raft. */
public final class ReplicaAdmin {
    private final Services services;
    private final ReplicaTable table;
    private final Lifecycle lifecycle;
    private final Persistence persistence;
    private final Disk disk;
    private final RangeState.Factory states;
    private final MembershipLease membership;

    public ReplicaAdmin(
            Services services,
            ReplicaTable table,
            Lifecycle lifecycle,
            Persistence persistence,
            Disk disk,
            RangeState.Factory states,
            MembershipLease membership) {
        this.services = services;
        this.table = table;
        this.lifecycle = lifecycle;
        this.persistence = persistence;
        this.disk = disk;
        this.states = states;
        this.membership = membership;
    }

    public MembershipLease membership() {
        return membership;
    }

    public Collection<Replica> all() {
        return table.all();
    }

    public @Nullable Replica get(long range) {
        return table.get(range);
    }

    public @Nullable Replica owning(Key key) {
        return table.owning(key);
    }

    public Failure notHere(Key key) {
        return table.notHere(key);
    }

    public Remnants remnants() {
        return lifecycle.remnants;
    }

    /** For states that belong to no replica. What they apply is kept out of this server's history. */
    public RangeState.Factory states() {
        return (span, meta) -> {
            RangeState state = states.create(span, meta);
            if (Span.GROUND.contains(span.start())) {
                state.history().discardRecords();
            }
            return state;
        };
    }

    /** Its state as of the last entry applied, and the rest of its log. */
    public ReplicaRecord record(Replica replica) {
        return replica.record();
    }

    /** Reads its rows as they are now. {@code damaged} runs in place of {@code done} if it meets a bad block. */
    public void read(Replica replica, Disk.RowReader reader, Runnable done, Runnable damaged) {
        persistence.read(replica, reader, read -> done.run(), damaged);
    }

    /** For rows that stand still, as those of a sealed replica that has been {@link #read}, and a reader that salvages. */
    public void readAgain(Span span, Disk.RowReader reader, Runnable done) {
        disk.read(span, reader, _ -> done.run(), done);
    }

    public Disk.Stage stage(Span span) {
        return persistence.stage(span);
    }

    /** See {@link Disk#waitsForRoom}. */
    public boolean waitsForRoom() {
        return disk.waitsForRoom();
    }

    /** False below the reserve. */
    public boolean hasRoom() {
        return persistence.hasRoom();
    }

    public void whenSaved(Runnable saved) {
        persistence.checkpointSoon(saved);
    }

    /** Proposes the next descriptor, unless another change of it is under way. */
    public void redescribe(Replica replica, RangeDescriptor.Builder next) {
        if (replica.leadership().filter(Leadership::mayReshape).isPresent()) {
            replica.redescribe(next);
        }
    }

    public void seal(Span span) {
        List.copyOf(table.overlapping(span)).forEach(lifecycle::sealForGood);
    }

    public boolean isSealed(Replica replica) {
        return replica.status == Replica.Status.SEALED;
    }

    public void discardSealed(Runnable saved) {
        List.copyOf(all()).stream().filter(this::isSealed).forEach(lifecycle::shelve);
        whenSaved(saved);
    }

    /**
     * Puts new ranges in the place of the sealed replicas of their keys, all in one checkpoint. False, with nothing
     * changed, if a replica that is not sealed is in the way.
     *
     * @param rows finished, one for each range; or none, if they start empty
     */
    public boolean found(List<RangeDescriptor> ranges, List<RangeMeta> metas, List<Disk.Stage> rows, Runnable saved) {
        List<Replica> replaced = ranges.stream()
                .flatMap(range -> table.overlapping(Wire.span(range)).stream())
                .distinct()
                .toList();
        if (!replaced.stream().allMatch(this::isSealed)) {
            return false;
        }
        replaced.forEach(lifecycle::shelve);
        ranges.forEach(range -> lifecycle.erase(Wire.span(range)));
        for (int i = 0; i < ranges.size(); i++) {
            RangeDescriptor range = ranges.get(i);
            long self = Wire.replicaOn(range, services.node());
            checkArgument(self != 0, "range %s has no replica here", range.getId());
            lifecycle.create(Lifecycle.newborn(range, self), states.create(Wire.span(range), metas.get(i)), true);
        }
        if (rows.isEmpty()) {
            whenSaved(saved);
        } else {
            rows.stream().skip(1).forEach(stage -> stage.commitWith(persistence.changes()));
            persistence.commit(rows.getFirst(), saved);
        }
        return true;
    }
}
