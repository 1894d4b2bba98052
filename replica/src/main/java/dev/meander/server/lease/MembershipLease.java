package dev.meander.server.lease;

import com.google.common.collect.Sets;
import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.ReplicaCounts;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.server.base.Member;
import dev.meander.wire.Members;
import dev.meander.wire.Presence;
import dev.meander.wire.Server;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stops servers that a recovery may have given up while they were cut off together. Two of them are a majority of their
 * range, so Raft alone would let them go on.
 *
 * <p>A server <em>hears</em> this one at t by taking a batch, or answering a question, that was sent at t, or
 * through others ({@link LastSeenTimes}). One that a recovery has fenced does none of that for a server that was given up. A
 * range may be led here only if a <em>quorum</em> has heard it within the last term: over half of the servers that hold
 * replicas, or all of them but for one other zone of three or more. A range whose three voters all hear it is <em>whole</em>, and has longer:
 * it takes writes for {@link #WHOLE_WRITE_TERMS}, which leaves slack for slow gossip, and is led for {@link #WHOLE_LEAD_TERMS},
 * so that its queries outlast a stall of all other servers.
 *
 * <p>So that long after its fence, no server that a recovery gave up answers or saves anything, unless the recovery has
 * failed to reach a whole quorum.
 */
public final class MembershipLease {
    /** About as many as a server is in touch with anyway. */
    public static final int IN_TOUCH = 8;

    public static final int SMALL_CLUSTER = ClusterQuorum.SMALL_CLUSTER;

    /** A range is whole only with so many voters. */
    public static final int WHOLE_RANGE = 3;

    public static final int WHOLE_LEAD_TERMS = 7;

    private static final int WHOLE_WRITE_TERMS = 3;

    private static final long NEVER = Long.MIN_VALUE / 2;

    /** All that the holders follow from. Few changes of the map change it. */
    private record Counted(List<Server> servers, Set<Long> itemVoters, Set<Long> controlVoters) {}

    private final long self;
    private final ClusterMap map;
    private final ReplicaCounts replicaCounts;
    private final long termNanos;
    private final LastSeenTimes lastSeenTimes;
    private final Map<Long, Long> heardNanos = new HashMap<>();

    /** Of those who have heard this server at first hand. */
    private final Map<Long, Long> contactNanos = new HashMap<>();

    /**
     * A quorum, of the cluster as it was then, has heard this server since. So a cluster that grows does not cut a lease short, before
     * this server has had time to ask the newcomers.
     */
    private long quorumNanos = NEVER;

    /** No quorum has heard this server since then. Without one, every range and every batch asks again. */
    private long missedNanos = Long.MAX_VALUE;

    private ClusterQuorum holders = new ClusterQuorum(Map.of());
    private long countedAt = -1;
    private @Nullable Counted counted;

    public MembershipLease(long self, ClusterMap map, long termNanos) {
        this.self = self;
        this.map = map;
        this.replicaCounts = map.replicaCounts();
        this.termNanos = termNanos;
        this.lastSeenTimes = new LastSeenTimes(self, map, WHOLE_WRITE_TERMS * termNanos);
    }

    public void heardBy(long node, long sentNanos) {
        if (node != self) {
            contactNanos.merge(node, sentNanos, Math::max);
            noteHeard(node, sentNanos);
        }
    }

    /** Takes the answer to a question that was sent at this moment. */
    public void heard(Presence presence, long sentNanos) {
        lastSeenTimes.hear(presence, sentNanos).forEach(this::noteHeard);
    }

    private void noteHeard(long node, long nanos) {
        if (!hasHeardSince(node, nanos)) {
            if (nanos > missedNanos && !hasHeardSince(node, missedNanos)) {
                missedNanos = Long.MAX_VALUE;
            }
            heardNanos.put(node, nanos);
        }
    }

    public Presence presence(long nowNanos) {
        return lastSeenTimes.tell(nowNanos);
    }

    /** Whether a quorum is more than a server is in touch with. */
    public boolean needsGossip() {
        return map.serverCount() > 2 * IN_TOUCH;
    }

    /** Whether a quorum has heard this server within the last term. */
    public boolean holds(long nowNanos) {
        // Trying half a term first saves counting for each batch.
        return quorumNanos > nowNanos - termNanos
                || hasQuorumSince(nowNanos - termNanos / 2)
                || hasQuorumSince(nowNanos - termNanos);
    }

    /** The control range saves and shows no item. */
    public boolean mayLead(Member replica, long nowNanos) {
        return RangeKind.of(replica.descriptor()) == RangeKind.CONTROL
                || holds(nowNanos)
                || (mayLeadWholeRanges(nowNanos) && isWholeSince(replica, nowNanos - termNanos));
    }

    public boolean mayLeadWholeRanges(long nowNanos) {
        return heldWithin(WHOLE_LEAD_TERMS, nowNanos);
    }

    /** For a range that {@link #mayLead}. */
    public boolean mayWrite(Member replica, long nowNanos) {
        return holds(nowNanos)
                || RangeKind.of(replica.descriptor()) == RangeKind.CONTROL
                || heldWithin(WHOLE_WRITE_TERMS, nowNanos);
    }

    /** Whether what comes anyway may soon be too little, so that more servers must be asked. */
    public boolean needsRenewal(long nowNanos) {
        heardNanos.values().removeIf(nanos -> nanos <= nowNanos - WHOLE_WRITE_TERMS * termNanos);
        return !hasQuorumSince(nowNanos - termNanos / 3);
    }

    /** Those who have heard this server at first hand, and not too long ago to be asked again. */
    public List<Long> contacts(long nowNanos) {
        contactNanos.values().removeIf(nanos -> nanos <= nowNanos - termNanos);
        return List.copyOf(contactNanos.keySet());
    }

    private boolean isWholeSince(Member replica, long nanos) {
        Members members = replica.raft().members();
        return members.getVotersCount() >= WHOLE_RANGE && voters(members).allMatch(node -> hasHeardSince(node, nanos));
    }

    private boolean heldWithin(int terms, long nowNanos) {
        // Word by gossip may be older than a term when it comes.
        return quorumNanos > nowNanos - terms * termNanos || hasQuorumSince(nowNanos - WHOLE_WRITE_TERMS * termNanos);
    }

    private boolean hasQuorumSince(long nanos) {
        boolean found = countsQuorumSince(nanos);
        // A server that has yet to join knows of no other, which says nothing of the cluster's size.
        if (found && map.serverCount() > 1) {
            quorumNanos = Math.max(quorumNanos, nanos);
        }
        return found;
    }

    private boolean countsQuorumSince(long nanos) {
        if (map.serverCount() <= SMALL_CLUSTER) {
            return true;
        }
        ClusterQuorum quorum = countHolders();
        boolean met = nanos < missedNanos && quorum.isMetBy(node -> hasHeardSince(node, nanos), zoneOf(self));
        if (!met) {
            missedNanos = Math.min(missedNanos, nanos);
        }
        return met;
    }

    /** The servers that hold replicas, as they were last counted, which is at most half a term ago. */
    public ClusterQuorum holders() {
        return map.serverCount() <= SMALL_CLUSTER ? countHolders() : holders;
    }

    private String zoneOf(long node) {
        Server server = map.server(node);
        return server == null ? "" : server.getZone();
    }

    private boolean hasHeardSince(long node, long nanos) {
        return node == self || heardNanos.getOrDefault(node, NEVER) > nanos;
    }

    /**
     * Dead servers stay on the list until they are drained, and must not count once their replicas are replaced. But only
     * that list is saved, so after a start any server on it may hold a range that this one has yet to hear of.
     */
    private ClusterQuorum countHolders() {
        if (countedAt == map.position()) {
            return holders;
        }
        countedAt = map.position();
        ClusterMap.Route control = map.route(Key.CONTROL);
        Counted now = map.isWhole() && control != null
                ? new Counted(
                        map.servers(),
                        Set.copyOf(replicaCounts.itemVoters()),
                        voters(control.range().getMembers()).collect(Collectors.toSet()))
                : new Counted(
                        map.servers(), map.servers().stream().map(Server::getId).collect(Collectors.toSet()), Set.of());
        if (!now.equals(counted)) {
            counted = now;
            missedNanos = Long.MAX_VALUE;
            holders = new ClusterQuorum(
                    Sets.union(now.itemVoters, now.controlVoters).stream()
                            .filter(node -> !isGone(node) && !hasState(node, Server.State.REPLACED))
                            .collect(Collectors.toMap(node -> node, this::zoneOf)),
                    Sets.difference(now.controlVoters, now.itemVoters));
        }
        return holders;
    }

    private boolean isGone(long node) {
        return hasState(node, Server.State.GONE);
    }

    private boolean hasState(long node, Server.State state) {
        Server server = map.server(node);
        return server != null && server.getState() == state;
    }

    private static Stream<Long> voters(Members group) {
        return Stream.concat(group.getVotersList().stream(), group.getOldVotersList().stream())
                .map(Ids::nodeOf);
    }
}
