package dev.meander.server.cluster;

import dev.meander.placement.ClusterState.RangeState;
import dev.meander.placement.ClusterState.Room;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.wire.Members;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.Server;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Which disks the cluster can do without, as of one view of its ranges. Writing a disk off is final: it becomes {@code
 * GONE}, and its server sets the files aside. So that waits until every range on it is known to be whole elsewhere.
 */
final class WriteOffs {
    private final RangeTracker.View view;
    private final List<ServerState> states;
    private final Map<Long, ServerState> servers = new HashMap<>();

    WriteOffs(RangeTracker.View view, List<ServerState> states) {
        this.view = view;
        this.states = states;
        states.forEach(state -> servers.put(state.server().getId(), state));
    }

    /** In a joint configuration, of the old voters too. */
    static boolean hasMajority(Members members, LongPredicate present) {
        return isMajority(members.getVotersList(), present)
                && (members.getOldVotersCount() == 0 || isMajority(members.getOldVotersList(), present));
    }

    private static boolean isMajority(List<Long> voters, LongPredicate present) {
        return 2 * voters.stream().mapToLong(Ids::nodeOf).filter(present).count() > voters.size();
    }

    /** For a disk that could still vote: no range names it. */
    boolean isUnused(long node) {
        return isComplete() && view.ranges().stream().noneMatch(state -> names(state.range(), node));
    }

    /** For an outdated disk, which never votes again: each of its ranges has a majority of other servers up. */
    boolean isDispensable(long node) {
        return isComplete()
                && view.ranges().stream()
                        .filter(state -> names(state.range(), node))
                        .allMatch(state ->
                                hasMajority(state.range().getMembers(), other -> other != node && isUp(other)));
    }

    /**
     * The servers as the planner should see them. While a range needs a replaced disk back, the server that took its
     * name gets no replicas, since bringing the old disk back will take the new one away.
     */
    List<ServerState> forPlanning() {
        if (states.stream().noneMatch(state -> state.server().getState() == Server.State.REPLACED)) {
            return states;
        }
        Set<String> awaited = new HashSet<>();
        for (RangeState state : view.ranges()) {
            Members members = state.range().getMembers();
            if (!hasMajority(members, this::isUp)) {
                Wire.replicas(members).stream()
                        .map(replica -> servers.get(Ids.nodeOf(replica)))
                        .filter(held -> held != null && held.server().getState() == Server.State.REPLACED)
                        .forEach(held -> awaited.add(held.server().getName()));
            }
        }
        return states.stream()
                .map(state -> awaited.contains(state.server().getName()) ? state.with(Room.FULL) : state)
                .toList();
    }

    /** A range whose leader has not reported lately may have other members than the view shows. */
    private boolean isComplete() {
        return view.tiled() && view.ranges().stream().allMatch(state -> state.leader() != 0);
    }

    private boolean isUp(long node) {
        ServerState state = servers.get(node);
        return state != null && state.up();
    }

    private static boolean names(RangeDescriptor range, long node) {
        return Wire.replicaOn(range, node) != 0 || Ids.nodeOf(range.getJoining()) == node;
    }
}
