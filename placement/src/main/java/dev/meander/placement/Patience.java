package dev.meander.placement;

import dev.meander.placement.ClusterState.ServerState;
import dev.meander.wire.Server;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when a silent server is given up. Several that fall silent together have more likely lost their network or
 * power than their disks, so a zone that is out is waited for longer. A zone is out while most of its servers are
 * silent, since the others would have to take several times their share. It comes back a server at a time, and each
 * return starts the usual wait anew for the rest.
 */
final class Patience {
    private final Policy policy;
    private final Map<Long, Long> earlier;
    private final Map<Long, Long> excused = new HashMap<>();

    /** @param earlier the last round's {@link #excused()} */
    Patience(Policy policy, Map<Long, Long> earlier) {
        this.policy = policy;
        this.earlier = earlier;
    }

    /** For each server that has not returned from its zone's outage, the milliseconds of silence put down to that. */
    Map<Long, Long> excused() {
        return excused;
    }

    /** Takes the servers of one zone, before any of them is judged. */
    void note(List<ServerState> zone) {
        List<ServerState> active = zone.stream()
                .filter(state -> state.server().getState() == Server.State.ACTIVE)
                .toList();
        long up = active.stream().filter(ServerState::up).count();
        // Those that died long ago, and were never drained, say nothing of the zone's state now.
        long silent = active.stream()
                .filter(state -> !state.up() && state.silentMillis() <= policy.zoneRepairMillis())
                .count();
        boolean out = active.size() > 1 && silent > up;
        boolean returning = active.stream()
                .anyMatch(state ->
                        state.up() && earlier.containsKey(state.server().getId()));
        for (ServerState state : active) {
            long id = state.server().getId();
            Long before = earlier.get(id);
            if (out && !state.up()) {
                excused.put(id, state.silentMillis());
            } else if (before != null && !state.up()) {
                boolean awaited = returning && state.silentMillis() <= limit(before);
                excused.put(id, awaited ? state.silentMillis() : before);
            }
        }
    }

    boolean hasRunOut(ServerState state) {
        Long millis = excused.get(state.server().getId());
        return state.silentMillis() > (millis == null ? policy.repairMillis() : limit(millis));
    }

    private long limit(long excusedMillis) {
        return Math.min(excusedMillis + policy.repairMillis(), policy.zoneRepairMillis());
    }
}
