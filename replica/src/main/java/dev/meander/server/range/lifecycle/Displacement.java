package dev.meander.server.range.lifecycle;

import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.raft.Raft;
import dev.meander.server.base.Services;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.store.Persistence;
import dev.meander.server.range.store.Remnants;
import dev.meander.server.reconfig.RangeMerge;
import dev.meander.server.rollback.RollbackDetector;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes room for a range that has split from a replica which missed the split, and has no leader to catch it up. The new
 * range may need this server's vote, and must not wait for the old one's majority.
 *
 * <p>The old replica is <em>displaced</em>: it is removed, its ground stays as a remnant, and it leaves a <em>ballot</em>,
 * which is its term, its vote and the end of its log. It returns with that term and vote, by a copy that is at least as up
 * to date as its log was. So to Raft it is a follower that was down and then took a snapshot. Nor was it needed as a copy:
 * a majority without it has committed the split, and so holds all that came before.
 */
public final class Displacement {
    private final Services services;
    private final ReplicaTable table;
    private final Remnants remnants;
    private final Persistence persistence;
    private final RollbackDetector rollback;

    Displacement(
            Services services,
            ReplicaTable table,
            Remnants remnants,
            Persistence persistence,
            RollbackDetector rollback) {
        this.services = services;
        this.table = table;
        this.remnants = remnants;
        this.persistence = persistence;
        this.rollback = rollback;
    }

    /** The replica, which has keys of that other range, and those that must go with it. Empty if it must stay for now. */
    public List<Replica> toMakeWayFor(RangeDescriptor range, Replica replica) {
        if (replica.descriptor().getGeneration() >= range.getGeneration()) {
            return List.of();
        }
        List<Replica> all = new ArrayList<>();
        for (Replica next = replica; next != null; next = absorberOf(next)) {
            // Unless the merge is done, the neighbour need not have missed any split.
            if (next.id() == range.getId() || !mayGo(next, range) || (!all.isEmpty() && !isAbsorbed(all.getLast()))) {
                return List.of();
            }
            all.add(next);
        }
        return all;
    }

    private boolean mayGo(Replica replica, RangeDescriptor range) {
        RangeDescriptor own = replica.descriptor();
        if (replica.status != Replica.Status.ACTIVE
                || !replica.lacksMajority()
                || Ids.epochOf(own.getGeneration()) != Ids.epochOf(range.getGeneration())) {
            return false;
        }
        if (PendingSplit.isLogged(replica.raft(), replica.applied(), range, services.map())) {
            replica.wake();
            return false;
        }
        return !replica.raft().isDoubtful()
                && rollback.mayDiscard(
                        own.getMembers(), services.node(), services.loop().nanos());
    }

    /** The left neighbour, if it may yet apply a merge that needs this replica's rows. */
    private @Nullable Replica absorberOf(Replica replica) {
        Replica left = table.get(replica.descriptor().getFrozenInto());
        return left != null && RangeMerge.mayYetAbsorb(left.descriptor(), replica.descriptor()) ? left : null;
    }

    private boolean isAbsorbed(Replica replica) {
        ClusterMap.Route route = services.map().route(replica.span().start());
        return route != null
                && route.range().getId() != replica.id()
                && table.isSuperseded(replica.descriptor(), replica.self());
    }

    void keepBallot(Replica replica) {
        Raft raft = replica.raft();
        RaftState.Builder ballot = raft.state(replica.applied()).toBuilder()
                .clearEntries()
                .setBaseIndex(raft.lastIndex())
                .setBaseTerm(raft.termAt(raft.lastIndex()));
        remnants.keepBallot(ReplicaRecord.newBuilder()
                .setRange(replica.descriptor())
                .setReplica(replica.self())
                .setRaft(ballot)
                .build());
    }

    /** Whether that replica has been removed from here, and may not return. */
    public boolean isGone(long range, long replica) {
        return table.wasRemoved(range, replica) && ballotOf(range, replica) == null;
    }

    /** Whether the copy is for a displaced replica, whose log went further. */
    public boolean isBehindBallot(ReplicaRecord copy) {
        RaftState ballot = ballotOf(copy.getRange().getId(), copy.getReplica());
        RaftState offered = copy.getRaft();
        return ballot != null
                && (offered.getBaseTerm() == ballot.getBaseTerm()
                        ? offered.getBaseIndex() < ballot.getBaseIndex()
                        : offered.getBaseTerm() < ballot.getBaseTerm());
    }

    /** The record with which a new replica starts from this copy. */
    public ReplicaRecord readmit(ReplicaRecord copy) {
        long range = copy.getRange().getId();
        RaftState ballot = ballotOf(range, copy.getReplica());
        remnants.dropBallots(kept -> kept.getRange().getId() == range);
        if (ballot == null) {
            return copy;
        }
        table.forgetRemoval(range);
        persistence.changes().deleteRecord(-range);
        return ballot.getTerm() < copy.getRaft().getTerm()
                ? copy
                : copy.toBuilder()
                        .setRaft(copy.getRaft().toBuilder()
                                .setTerm(ballot.getTerm())
                                .setVote(ballot.getVote()))
                        .build();
    }

    /** Those replicas are then removed for good. */
    void dropNeedlessBallots() {
        remnants.dropBallots(ballot -> table.isSuperseded(ballot.getRange(), ballot.getReplica()));
    }

    private @Nullable RaftState ballotOf(long range, long replica) {
        ReplicaRecord ballot = remnants.ballotOf(range);
        return ballot != null && ballot.getReplica() == replica ? ballot.getRaft() : null;
    }
}
