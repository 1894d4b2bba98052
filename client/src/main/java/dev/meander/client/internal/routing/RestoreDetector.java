package dev.meander.client.internal.routing;

import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.wire.MapRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that the cluster has been restored from copies of its disks. The client's newest descriptors are then of
 * ranges that no longer exist, and its map must go back.
 *
 * <p>A restore restarts every server, so the map then comes from a new source, and that source's map is behind the
 * client's. But so is the map of a server that has merely been away. The voters of a descriptor tell the two apart, since
 * a majority of them has logged it: the map goes back only if most of them lack the descriptor and none has it.
 */
final class RestoreDetector {
    private static final long TIMEOUT_NANOS = 1_000_000_000;

    private enum Answer {
        HAS_IT,
        LACKS_IT,
        SILENT
    }

    private final Loop loop;
    private final Calls calls;
    private final SharedMap shared;
    private final ClusterMap map;
    private final Runnable onReplaced;

    private boolean asking;

    RestoreDetector(Loop loop, Calls calls, SharedMap shared, Runnable onReplaced) {
        this.loop = loop;
        this.calls = calls;
        this.shared = shared;
        this.map = shared.map;
        this.onReplaced = onReplaced;
    }

    /** The next reply begins the map of another source. */
    void sourceChanged() {
        shared.told = new ClusterMap(0);
    }

    /** Takes each reply of the source, after the client's map has, and under the shared map's lock. */
    void learn(Message reply) {
        ClusterMap theirs = shared.told;
        if (theirs == null) {
            return;
        }
        theirs.learn(reply.getMapReply());
        if (asking || reply.getMapReply().getMore() || !theirs.isWhole()) {
            return;
        }
        List<Route> ahead = map.routesAheadOf(theirs);
        if (ahead.isEmpty()) {
            shared.told = null;
        } else {
            // At random, so that a range whose voters are away does not hide the others for good.
            askVoters(ahead.get(loop.random().nextInt(ahead.size())), theirs);
        }
    }

    private void askVoters(Route route, ClusterMap theirs) {
        List<Server> voters = route.range().getMembers().getVotersList().stream()
                .map(replica -> map.server(Ids.nodeOf(replica)))
                .filter(Objects::nonNull)
                .toList();
        asking = !voters.isEmpty();
        List<Answer> answers = new ArrayList<>();
        MapRequest request = MapRequest.newBuilder()
                .setOnlyKey(Wire.of(route.span().start()))
                .build();
        for (Server voter : voters) {
            calls.call(voter.getAddress(), Message.newBuilder().setMap(request), TIMEOUT_NANOS, reply -> {
                answers.add(answer(reply, route, theirs.server(voter.getId())));
                asking = answers.size() < voters.size();
                long lacking = answers.stream().filter(Answer.LACKS_IT::equals).count();
                boolean undone = !answers.contains(Answer.HAS_IT)
                        && 2 * lacking > route.range().getMembers().getVotersCount();
                if (!asking && undone) {
                    replaceWith(theirs);
                }
            });
        }
    }

    /** A silent server that the source does not list has joined after the copies were made, or has been given up. */
    private static Answer answer(Message reply, Route route, @Nullable Server listed) {
        if (!reply.hasMapReply()) {
            return listed == null || listed.getState() == Server.State.GONE ? Answer.LACKS_IT : Answer.SILENT;
        }
        boolean has = reply.getMapReply().getRangesList().stream()
                .anyMatch(
                        hint -> hint.getRange().getGeneration() >= route.range().getGeneration());
        return has ? Answer.HAS_IT : Answer.LACKS_IT;
    }

    @SuppressWarnings("ReferenceEquality") // the very same source
    private void replaceWith(ClusterMap theirs) {
        synchronized (shared) {
            if (shared.told == theirs) {
                shared.told = null;
                map.replaceWith(theirs);
                onReplaced.run();
            }
        }
    }
}
