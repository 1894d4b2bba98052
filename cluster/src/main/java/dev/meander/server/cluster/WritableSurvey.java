package dev.meander.server.cluster;

import dev.meander.protocol.ClusterMap;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import dev.meander.wire.WritableGround;
import java.util.HashMap;
import java.util.Map;

/**
 * Gathers from reports which servers' ground takes writes. In a large cluster a home calls each server too seldom to know
 * that at first hand, and would have to ask before most writes.
 */
final class WritableSurvey {
    /** A report waits for a tick, and what it says may be two more old. */
    private static final long SLACK_NANOS = 350 * Timing.MILLI;

    private final Host host;
    /** By node, on the causal clock. */
    private final Map<Long, Long> writableNanos = new HashMap<>();

    private WritableGround answer = WritableGround.getDefaultInstance();

    WritableSurvey(Host host) {
        this.host = host;
    }

    void heard(Report report) {
        writableNanos.put(report.getServer().getId(), report.getWritableNanos());
    }

    void tick() {
        ClusterMap map = host.map();
        WritableGround.Builder next = WritableGround.newBuilder();
        long since = host.calls().causalClock().now() - Timing.report(map) - SLACK_NANOS;
        if (since > 0) {
            next.setSinceNanos(since);
            map.servers().stream()
                    .map(Server::getId)
                    .filter(node -> writableNanos.getOrDefault(node, 0L) < since
                            && map.replicaCounts().on(node) > 0)
                    .sorted()
                    .forEach(next::addExcept);
        }
        answer = next.build();
    }

    WritableGround answer() {
        return answer;
    }
}
