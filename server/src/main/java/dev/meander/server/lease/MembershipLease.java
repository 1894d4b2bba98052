package dev.meander.server.lease;

import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.server.base.Member;
import dev.meander.wire.Members;
import dev.meander.wire.Server;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Stops servers that a recovery may have given up while they were cut off together. Two of them are a majority of their
 * range, so Raft alone would let them go on.
 *
 * <p>A server <em>vouches</em> for this one at t by taking a batch, or answering a question, that was sent at t. One that
 * a recovery has fenced does neither for a server that was given up. A range may be led here only if, within the last
 * term, all its voters have vouched, or a <em>quorum</em>: half of the servers that hold replicas, all of them but for one
 * other zone, or {@link #ENOUGH}.
 * So one term after its fence, a recovery has stopped every range with a voter that it has reached, unless it has failed
 * to reach a whole quorum.
 */
public final class MembershipLease {
    /** About as many as a server is in touch with anyway. Half of a large cluster would take a link to each. */
    public static final int ENOUGH = 8;

    /** Up to this many servers, a range's own majority is a quorum. */
    public static final int SMALL_CLUSTER = 4;

    /** A range is whole only with so many voters. */
    public static final int WHOLE_RANGE = 3;

    public static final int WHOLE_RANGE_TERMS = 3;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final long self;
    private final ClusterMap map;
    private final long termNanos;
    private final Map<Long, Long> vouchedNanos = new HashMap<>();

    /** It is known to hold until then, which saves counting for each batch. */
    private long sureUntilNanos = NEVER;

    private List<Long> holders = List.of();
    private long countedAt = -1;

    public MembershipLease(long self, ClusterMap map, long termNanos) {
        this.self = self;
        this.map = map;
        this.termNanos = termNanos;
    }

    public void vouched(long node, long sentNanos) {
        if (node != self) {
            vouchedNanos.merge(node, sentNanos, Math::max);
        }
    }

    /** Whether a quorum has vouched within the last term. */
    public boolean holds(long nowNanos) {
        if (nowNanos >= sureUntilNanos && hasQuorumSince(nowNanos - termNanos / 2)) {
            sureUntilNanos = nowNanos + termNanos / 2;
        }
        return nowNanos < sureUntilNanos || hasQuorumSince(nowNanos - termNanos);
    }

    public boolean mayLead(Member replica, long nowNanos) {
        return holds(nowNanos) || needsNoQuorum(replica, nowNanos - termNanos);
    }

    /** Whether the batches that come anyway may soon be too few for one of these replicas, so that servers must be asked. */
    public boolean needsRenewal(Collection<? extends Member> replicas, long nowNanos) {
        vouchedNanos.values().removeIf(nanos -> nanos <= nowNanos - termNanos);
        long lately = nowNanos - termNanos / 3;
        return !hasQuorumSince(lately) && !replicas.stream().allMatch(replica -> needsNoQuorum(replica, lately));
    }

    /** Within the last term. */
    public boolean hasVouched(long node, long nowNanos) {
        return hasVouchedSince(node, nowNanos - termNanos);
    }

    /**
     * The control range saves and shows no item. A disk that is gone has no say: a recovery with two servers gives it the
     * third seat.
     */
    private boolean needsNoQuorum(Member replica, long nanos) {
        return RangeKind.of(replica.descriptor()) == RangeKind.CONTROL
                || voters(replica.raft().members()).allMatch(node -> hasVouchedSince(node, nanos) || isGone(node));
    }

    private boolean hasQuorumSince(long nanos) {
        if (map.serverCount() <= SMALL_CLUSTER) {
            return true;
        }
        long inTouch =
                1 + vouchedNanos.values().stream().filter(at -> at > nanos).count();
        return inTouch >= ENOUGH
                || holders().size() <= Math.max(SMALL_CLUSTER, 2 * inTouch)
                || lacksOneZoneAtMost(nanos);
    }

    /** The loss of a zone must stop no range, even if most servers are in it. */
    private boolean lacksOneZoneAtMost(long nanos) {
        List<String> zones = holders().stream()
                .filter(node -> !hasVouchedSince(node, nanos))
                .map(this::zoneOf)
                .distinct()
                .limit(2)
                .toList();
        return zones.size() < 2 && !zones.contains(zoneOf(self));
    }

    private String zoneOf(long node) {
        Server server = map.server(node);
        return server == null ? "" : server.getZone();
    }

    private boolean hasVouchedSince(long node, long nanos) {
        return node == self || vouchedNanos.getOrDefault(node, NEVER) > nanos;
    }

    /** Dead servers stay on the list until they are drained, and must not count once their replicas are replaced. */
    private List<Long> holders() {
        if (countedAt != map.position()) {
            countedAt = map.position();
            holders = map.routes(Span.ALL).stream()
                    .flatMap(route -> voters(route.range().getMembers()))
                    .distinct()
                    .filter(node -> !isGone(node) && !hasState(node, Server.State.REPLACED))
                    .toList();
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
