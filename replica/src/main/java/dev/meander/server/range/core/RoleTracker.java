package dev.meander.server.range.core;

import static dev.meander.server.base.Counters.Event.ELECTIONS_WON;

import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.server.base.Services;
import dev.meander.server.transport.Peers;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows who leads a range: begins and ends this replica's leadership, tells the map, and notices a lost majority. */
final class RoleTracker {
    private static final Logger LOG = LoggerFactory.getLogger(RoleTracker.class);

    private final Replica replica;
    private final Raft raft;
    private final Services services;
    private final Peers peers;
    private final long tickNanos;

    /** By the time of the election. */
    private final LongFunction<Leadership> newLeadership;

    private @Nullable Leadership leadership;
    private long electedTerm;
    private long electedNanos;
    private long announcedTerm;
    private long leaderSeenTick;
    private int offers;
    private boolean warned;
    private long loggedLeader;
    private long loggedTerm;

    RoleTracker(Replica replica, ReplicaHost.Parts parts) {
        this.services = parts.services();
        this.peers = parts.peers();
        this.tickNanos = parts.intervals().tickNanos();
        this.newLeadership = nanos -> new Leadership(replica, parts, nanos);
        this.replica = replica;
        this.raft = replica.raft();
        this.leaderSeenTick = peers.ticks();
    }

    Optional<Leadership> leadership() {
        boolean current = leadership != null && raft.isLeader() && raft.term() == electedTerm;
        return current ? Optional.ofNullable(leadership) : Optional.empty();
    }

    /** It counts ticks, as elections do. A server that was paused, or is starved, would otherwise say so before it has held one. */
    boolean lacksMajority() {
        return raft.leader() == 0
                && (peers.ticks() - leaderSeenTick) * tickNanos
                        > services.map().failover().electionNanos();
    }

    /**
     * A leader that cannot apply its first entry never gets a {@link Leadership}, which would hand over. A voter that
     * waits for its rows too declines, so they are tried in turn.
     */
    private void handOverUnbegun() {
        List<Long> fit = raft.members().getVotersList().stream()
                .filter(voter -> voter != replica.self()
                        && raft.isActive(voter)
                        && raft.match(voter) == raft.lastIndex()
                        && peers.canLead(Ids.nodeOf(voter)))
                .toList();
        if (!fit.isEmpty() && !raft.transferring()) {
            raft.transferTo(fit.get(Math.floorMod(offers++, fit.size())));
        }
    }

    void tick() {
        if (raft.isLeader()
                && leadership().isEmpty()
                && (peers.shouldHandOver() || replica.isStalledForRows() || replica.pairGate.shouldHandOver())) {
            handOverUnbegun();
        }
        if (raft.leader() != 0) {
            leaderSeenTick = peers.ticks();
        }
        if (warned != lacksMajority()) {
            warned = !warned;
            LOG.warn(
                    "range {} {}",
                    replica.id(),
                    warned ? "has no leader: this server cannot reach a majority of it" : "has a leader again");
        }
    }

    /** Catches up with Raft's changes of term and leader. */
    void follow(long nowNanos) {
        if (replica.kind() == RangeKind.CONTROL && raft.leader() != loggedLeader) {
            logControlLeader();
        }
        if (!raft.isLeader() || raft.term() != electedTerm) {
            resign();
        }
        if (raft.isLeader() && raft.term() != electedTerm) {
            electedTerm = raft.term();
            electedNanos = nowNanos;
            services.counters().count(ELECTIONS_WON);
        }
        if (raft.leader() != 0 && raft.term() != announcedTerm) {
            announcedTerm = raft.term();
            services.map().learn(replica.hint());
        }
    }

    private void logControlLeader() {
        if (loggedLeader != 0) {
            LOG.info(
                    "{} no longer leads the control range: {}; last heard: {}",
                    nameOf(loggedLeader),
                    whyLeaderWasLost(),
                    silences());
        }
        loggedLeader = raft.leader();
        loggedTerm = raft.term();
        if (loggedLeader != 0) {
            LOG.info("{} leads the control range in term {}", nameOf(loggedLeader), loggedTerm);
        }
    }

    private String whyLeaderWasLost() {
        if (raft.term() != loggedTerm) {
            return "term " + raft.term() + " has begun, by an election or a handover";
        }
        return loggedLeader == replica.self() ? "it has no majority behind it" : "it has fallen silent";
    }

    private List<String> silences() {
        return Wire.replicas(raft.members()).stream()
                .filter(member -> member != replica.self())
                .map(member -> nameOf(member) + " " + peers.lastHeard(Ids.nodeOf(member)))
                .toList();
    }

    private String nameOf(long member) {
        return services.nameOf(Ids.nodeOf(member));
    }

    /** Does a leader's duties, if it has any. Returns the index up to which they show the log complete, or 0. */
    long lead(long nowNanos) {
        if (leadership == null && raft.isLeader() && replica.applied() >= raft.termStart()) {
            leadership = newLeadership.apply(electedNanos);
        }
        replica.confirmations.advance();
        return leadership == null ? 0 : leadership.advance(nowNanos);
    }

    void resign() {
        Leadership ended = leadership;
        leadership = null;
        if (ended != null) {
            ended.end();
        } else {
            replica.confirmations.lose();
        }
    }
}
