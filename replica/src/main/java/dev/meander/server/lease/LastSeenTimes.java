package dev.meander.server.lease;

import dev.meander.protocol.ClusterMap;
import dev.meander.wire.Presence;
import dev.meander.wire.Server;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * When each server was last known to run, by gossip, so that a server can count half of a large cluster without a link
 * to each.
 *
 * <p>The disks that a server had given up at that moment travel with the word of it. So no chain of servers can bring a
 * disk that is given up word of one that was fenced before, without also telling it that it is given up.
 */
final class LastSeenTimes {
    private static final long MILLI = 1_000_000;

    private final long self;
    private final ClusterMap map;
    private final long keptNanos;
    private final Map<Long, Long> presentNanos = new HashMap<>();
    private final Set<Long> givenUp = new HashSet<>();

    LastSeenTimes(long self, ClusterMap map, long keptNanos) {
        this.self = self;
        this.map = map;
        this.keptNanos = keptNanos;
    }

    Presence tell(long nowNanos) {
        presentNanos.put(self, nowNanos);
        presentNanos.values().removeIf(nanos -> nanos <= nowNanos - keptNanos);
        map.servers().stream()
                .filter(server -> server.getState() == Server.State.GONE)
                .forEach(server -> givenUp.add(server.getId()));
        Presence.Builder presence = Presence.newBuilder().addAllGivenUp(givenUp);
        presentNanos.forEach(
                (node, nanos) -> presence.addNodes(node).addAgesMs((int) Math.ceilDiv(nowNanos - nanos, MILLI)));
        return presence.build();
    }

    /** Takes the answer to a question that was sent at this moment. Gives those who have heard this server, and when. */
    Map<Long, Long> hear(Presence presence, long sentNanos) {
        givenUp.addAll(presence.getGivenUpList());
        for (int i = 0; i < Math.min(presence.getNodesCount(), presence.getAgesMsCount()); i++) {
            long ageNanos = Integer.toUnsignedLong(presence.getAgesMs(i)) * MILLI;
            presentNanos.merge(presence.getNodes(i), sentNanos - ageNanos, Math::max);
        }
        return givenUp.contains(self) ? Map.of() : presentNanos;
    }
}
