package dev.meander.server.cluster;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.meander.placement.ClusterState;
import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.placement.Plan;
import dev.meander.protocol.Ids;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.wire.Order;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Only servers that hold replicas count towards the quorum. So a running server keeps its last one, if the rest would be none. */
final class QuorumGuard {
    private QuorumGuard() {}

    /** The plan without the moves that would end the quorum. */
    static Plan restrict(Plan plan, ClusterState state) {
        if (plan.orders().isEmpty() || state.servers().stream().allMatch(ServerState::up)) {
            return plan;
        }
        Map<Long, ServerState> servers =
                Maps.uniqueIndex(state.servers(), server -> server.server().getId());
        Multiset<Long> replicas = HashMultiset.create();
        for (RangeState range : state.ranges()) {
            range.range().getMembers().getVotersList().stream()
                    .map(Ids::nodeOf)
                    // At worst, only the running servers get rid of what is leaving them.
                    .filter(node -> node != leaving(range) || !isUp(servers, node))
                    .forEach(replicas::add);
        }
        List<Plan.Addressed> allowed = new ArrayList<>();
        for (Plan.Addressed order : plan.orders()) {
            Order.Move move = order.order().getMove();
            if (!isUp(servers, move.getRemove())) {
                allowed.add(order);
            } else if (replicas.count(move.getRemove()) > 1
                    || !isNeeded(move.getRemove(), Sets.union(replicas.elementSet(), Set.of(move.getAdd())), servers)) {
                allowed.add(order);
                replicas.remove(move.getRemove());
            }
        }
        return new Plan(allowed, plan.settled(), plan.nearlySettled(), plan.memory());
    }

    /** Whether some running server would have no quorum, if this one were no longer among the holders. */
    static boolean isNeeded(long node, Set<Long> holders, Map<Long, ServerState> servers) {
        Map<Long, String> zones = servers.values().stream()
                .map(ServerState::server)
                .filter(server -> server.getId() != node && holders.contains(server.getId()))
                .filter(server -> server.getState() != Server.State.GONE && server.getState() != Server.State.REPLACED)
                .collect(toMap(Server::getId, Server::getZone));
        ClusterQuorum rest = new ClusterQuorum(zones);
        return !Maps.filterKeys(zones, other -> isUp(servers, other)).values().stream()
                .distinct()
                .allMatch(zone -> rest.isMetBy(other -> isUp(servers, other), zone));
    }

    private static long leaving(RangeState range) {
        return range.range().getLeaving() == 0 && range.pending() != null
                ? range.pending().getMove().getRemove()
                : Ids.nodeOf(range.range().getLeaving());
    }

    private static boolean isUp(Map<Long, ServerState> servers, long node) {
        ServerState server = servers.get(node);
        return server != null && server.up();
    }
}
