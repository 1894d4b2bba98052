package dev.meander.server.range;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.storage.Changes;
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
    private final Replicas replicas;

    public ReplicaAdmin(Replicas replicas) {
        this.replicas = replicas;
    }

    public Collection<Replica> all() {
        return replicas.all();
    }

    public @Nullable Replica get(long range) {
        return replicas.get(range);
    }

    public @Nullable Replica owning(Key key) {
        return replicas.owning(key);
    }

    public Failure notHere(Key key) {
        return replicas.notHere(key);
    }

    public RangeState.Factory states() {
        return replicas.states;
    }

    /** Its state as of the last entry applied, and the rest of its log. */
    public ReplicaRecord record(Replica replica) {
        return replica.record();
    }

    /** Reads its rows as they are now. {@code damaged} runs in place of {@code done} if it meets a bad block. */
    public void read(Replica replica, Disk.RowReader reader, Runnable done, Runnable damaged) {
        replicas.persistence.read(replica, reader, read -> done.run(), damaged);
    }

    public void whenSaved(Runnable saved) {
        replicas.persistence.checkpointSoon(saved);
    }

    /** Proposes the next descriptor, unless another change of it is under way. */
    public void redescribe(Replica replica, RangeDescriptor.Builder next) {
        if (replica.leadership().filter(Leadership::mayReshape).isPresent()) {
            replica.redescribe(next);
        }
    }

    public void seal(Span span) {
        List.copyOf(replicas.overlapping(span)).forEach(Replica::seal);
    }

    public boolean isSealed(Replica replica) {
        return replica.standing == Replica.Standing.SEALED;
    }

    public void discardSealed(Runnable saved) {
        List.copyOf(all()).stream().filter(this::isSealed).forEach(replicas::destroy);
        whenSaved(saved);
    }

    /**
     * Puts new ranges in the place of the sealed replicas of their keys, all in one checkpoint. False, with nothing
     * changed, if a replica that is not sealed is in the way.
     */
    public boolean found(List<RangeDescriptor> ranges, List<RangeMeta> metas, Changes rows, Runnable saved) {
        List<Replica> replaced = ranges.stream()
                .flatMap(range -> replicas.overlapping(Wire.span(range)).stream())
                .distinct()
                .toList();
        if (!replaced.stream().allMatch(this::isSealed)) {
            return false;
        }
        replaced.forEach(replicas::destroy);
        ranges.forEach(range -> replicas.erase(Wire.span(range)));
        replicas.persistence.changes().addAll(rows);
        for (int i = 0; i < ranges.size(); i++) {
            RangeDescriptor range = ranges.get(i);
            long self = Wire.replicaOn(range, replicas.services.node());
            checkArgument(self != 0, "range %s has no replica here", range.getId());
            replicas.create(
                    Replicas.newborn(range, self), replicas.states.create(Wire.span(range), metas.get(i)), true);
        }
        whenSaved(saved);
        return true;
    }
}
