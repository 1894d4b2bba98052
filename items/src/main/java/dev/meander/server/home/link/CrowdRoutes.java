package dev.meander.server.home.link;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.common.hash.Hashing;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.LoadEstimator;
import dev.meander.server.range.Replicas;
import dev.meander.wire.Members;
import dev.meander.wire.RangeDescriptor;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Which ground holds a crowd, and through which server this one's homes write to it. The homes' keys are cut into {@link
 * LoadEstimator#GROUPS} equal parts. The servers that lead the homes of a part are a group, and each leader of a crowd has a
 * {@link Combiner} in every group. They follow from the map, so servers whose maps differ only send a few more calls.
 */
final class CrowdRoutes {
    /** Outlasts a split or a handover, after which a leader takes a moment to measure its rate. */
    private static final long LASTS_NANOS = 1_500_000_000L;

    /** After a move, to work off the steps that have waited for it. */
    private static final long SPREADING_NANOS = 4_000_000_000L;

    private static final long GROUP_CELLS = Math.ceilDiv(1L << Key.FACE_SHIFT, LoadEstimator.GROUPS);
    private static final int CANDIDATES = 6;

    private record Rest(long nanos, long askedNanos) {}

    private final Services services;
    private final Replicas replicas;
    /** By keys, so that the pieces of a range inherit it. */
    private final RangeMap<Key, Rest> rests = TreeRangeMap.create();

    private final Map<Range<Key>, Rest> restsBySpan = rests.asMapOfRanges();
    private long group;
    private long movingNanos = Long.MIN_VALUE / 2;

    CrowdRoutes(Services services, Replicas replicas) {
        this.services = services;
        this.replicas = replicas;
    }

    void asked(RangeDescriptor range, long restNanos, long nowNanos) {
        if (isEmpty()) {
            findGroup();
        }
        movingNanos = range.getJoining() == 0 ? movingNanos : nowNanos;
        Span span = Wire.span(range);
        rests.put(Range.closedOpen(span.start(), span.end()), new Rest(restNanos, nowNanos));
    }

    boolean isEmpty() {
        return restsBySpan.isEmpty();
    }

    /** For how long steps for this key are to be gathered. */
    long restNanos(Key key) {
        Rest rest = isEmpty() ? null : rests.get(key);
        return rest == null ? 0 : rest.nanos;
    }

    /** Whether the key is in a crowd, and some crowd is being given more servers, so that its backlog will pass. */
    boolean isSpreading(Key key, long nowNanos) {
        return nowNanos - movingNanos < SPREADING_NANOS && restNanos(key) > 0;
    }

    long restBeforeCombinerNanos(long restNanos) {
        return replicas.loadEstimator.restBeforeCombinerNanos(restNanos);
    }

    /** The server that is to pass on calls for this leader of a crowd's range, or the leader itself. */
    long firstHop(long leader, Members range, LongPredicate isPrompt) {
        if (leader == services.node() || !replicas.loadEstimator.combinesSteps()) {
            return leader;
        }
        for (int i = 0; i < CANDIDATES; i++) {
            long offset = Math.floorMod(
                    Hashing.farmHashFingerprint64().hashLong(leader + i).asLong(), GROUP_CELLS);
            ClusterMap.Route home =
                    services.map().route(new Key(Key.FIRST_HOME.cell() + group * GROUP_CELLS + offset, 0));
            long node = home == null ? 0 : home.leader();
            if (node != 0
                    && range.getVotersList().stream().noneMatch(voter -> Ids.nodeOf(voter) == node)
                    && isPrompt.test(node)) {
                return node;
            }
        }
        return leader;
    }

    void tick(long nowNanos) {
        restsBySpan.values().removeIf(rest -> nowNanos - rest.askedNanos > LASTS_NANOS);
        if (!isEmpty()) {
            findGroup();
        }
    }

    /** Neighbouring homes share their servers, so their calls name mostly the same disks. */
    private void findGroup() {
        replicas.overlapping(Span.HOMES).stream()
                .filter(home -> home.leadership().isPresent())
                .findFirst()
                .ifPresent(home -> group = (home.span().start().cell() - Key.FIRST_HOME.cell()) / GROUP_CELLS);
    }
}
