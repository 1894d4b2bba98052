package dev.meander.server.cluster;

import dev.meander.server.base.WallClock.Bounds;
import dev.meander.wire.Server;
import dev.meander.wire.TimeBounds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time from the wall clocks of all servers, on the control range's leader. Fewer than half of them may be
 * wrong. So among any readings, once that many of the highest are set aside, the next is no higher than some right one;
 * and likewise from below.
 */
final class ClockSurvey {
    /** Sorting a thousand readings for each of a thousand reports would be felt. */
    private static final long REUSE_NANOS = 100 * Timing.MILLI;

    private final Host host;
    private final long beganNanos;

    /** By node. That of a server that has fallen silent still counts, with ever wider bounds. */
    private final Map<Long, Bounds> readings = new HashMap<>();

    private @Nullable Bounds agreed;

    ClockSurvey(Host host) {
        this.host = host;
        this.beganNanos = host.loop().nanos();
    }

    /** The reading must refer to an answer of this survey. */
    void heard(long node, TimeBounds reading) {
        readings.put(node, new Bounds(reading.getEarliestMs(), reading.getLatestMs(), reading.getLeaderNanos()));
    }

    /** As of now. Its bounds are 0 while too few servers have been heard. */
    TimeBounds answer() {
        long now = host.loop().nanos();
        if (agreed == null || now - agreed.nanos() > REUSE_NANOS) {
            agreed = agree(now);
        }
        TimeBounds.Builder answer = TimeBounds.newBuilder().setLeaderNanos(now);
        if (agreed != null) {
            answer.setEarliestMs(agreed.at(now).earliest())
                    .setLatestMs(agreed.at(now).latest());
        }
        return answer.build();
    }

    private @Nullable Bounds agree(long nowNanos) {
        int servers = 0;
        List<Bounds> heard = new ArrayList<>();
        for (Server server : host.roster()) {
            Bounds reading = readings.get(server.getId());
            if (server.getState() != Server.State.GONE) {
                servers++;
                if (reading != null) {
                    heard.add(reading.at(nowNanos));
                }
            }
        }
        int wrong = (servers - 1) / 2;
        // The fewer the readings, the farther one wrong clock can widen the bounds, so all get time to report.
        boolean early = heard.size() < servers && nowNanos - beganNanos < Timing.silence(host.map());
        if (heard.size() <= wrong || early) {
            return null;
        }
        long earliest = heard.stream().mapToLong(Bounds::earliest).sorted().toArray()[heard.size() - 1 - wrong];
        long latest = heard.stream().mapToLong(Bounds::latest).sorted().toArray()[wrong];
        return new Bounds(Math.min(earliest, latest), Math.max(earliest, latest), nowNanos);
    }
}
