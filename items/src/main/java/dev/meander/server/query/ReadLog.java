package dev.meander.server.query;

import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.server.range.core.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The searches that one thread has done lately, by range, until the loop collects them to judge each range's load. */
final class ReadLog {
    /** Enough, at each tick, to find where a range's searches fall. */
    private static final int SAMPLED_AREAS = 16;

    private static final class Tally {
        final List<Circle> circles = new ArrayList<>(2);
        double micros;
        double circleMicros;
        double repeatedMicros;
    }

    private Map<Replica, Tally> tallies = new LinkedHashMap<>();

    /** See {@link Replica#recordReads}. */
    synchronized void add(Replica replica, Area area, double micros, double repeatedMicros) {
        Tally tally = tallies.computeIfAbsent(replica, _ -> new Tally());
        tally.micros += micros;
        if (area instanceof Circle circle) {
            tally.circleMicros += micros;
            tally.repeatedMicros += repeatedMicros;
            if (tally.circles.size() < SAMPLED_AREAS) {
                tally.circles.add(circle);
            }
        }
    }

    /** On the server's loop. */
    void collect() {
        take().forEach((replica, tally) ->
                replica.recordReads(tally.circles, tally.micros, tally.circleMicros, tally.repeatedMicros));
    }

    private synchronized Map<Replica, Tally> take() {
        if (tallies.isEmpty()) {
            return Map.of();
        }
        Map<Replica, Tally> taken = tallies;
        tallies = new LinkedHashMap<>();
        return taken;
    }
}
