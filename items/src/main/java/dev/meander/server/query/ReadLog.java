package dev.meander.server.query;

import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.server.range.core.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The searches that one thread has done lately, by range, until the loop collects them to judge each range's load. */
final class ReadLog {
    /** What receiving and answering a request costs, beyond its search. */
    private static final double REQUEST_MICROS = 15;
    /** What each further server adds to a search that needs several, the client's part included. */
    private static final double REPEATED_MICROS = 3 * REQUEST_MICROS;
    /** Sending an answer, on top of finding it. */
    private static final double MICROS_PER_BYTE = 0.001;
    /** A search that took longer was paused, and its range is no hotter for that. */
    private static final double MAX_SEARCH_MICROS = 2000;

    /** Enough, at each tick, to find where a range's searches fall. */
    private static final int SAMPLED_AREAS = 16;

    /** After so many in a tick, one search in {@link #SAMPLE_WEIGHT} is logged, and stands for the others. */
    private static final int EXACT_SEARCHES = 64;

    private static final int SAMPLE_WEIGHT = 8;

    private static final class Tally {
        final List<Circle> circles = new ArrayList<>(2);
        double micros;
        double circleMicros;
        double repeatedMicros;
    }

    private final RandomGenerator random;
    private Map<Replica, Tally> tallies = new LinkedHashMap<>();
    private volatile int logged;

    ReadLog(RandomGenerator random) {
        this.random = random;
    }

    /** The ranges share the cost evenly. {@code repeated}: other servers are asked for the same search. */
    void add(List<Replica> ranges, Area area, long searchNanos, int rowBytes, boolean repeated) {
        int weight = logged < EXACT_SEARCHES ? 1 : SAMPLE_WEIGHT;
        if (weight > 1 && random.nextInt(weight) != 0) {
            return;
        }
        double micros = REQUEST_MICROS + Math.min(MAX_SEARCH_MICROS, searchNanos / 1e3) + rowBytes * MICROS_PER_BYTE;
        double repeatedMicros = repeated ? Math.min(micros, REPEATED_MICROS) : 0;
        double share = (double) weight / ranges.size();
        synchronized (this) {
            logged++;
            for (int i = 0; i < ranges.size(); i++) {
                add(ranges.get(i), area, micros * share, repeatedMicros * share);
            }
        }
    }

    /** See {@link Replica#recordReads}. */
    private void add(Replica replica, Area area, double micros, double repeatedMicros) {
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
        logged = 0;
        if (tallies.isEmpty()) {
            return Map.of();
        }
        Map<Replica, Tally> taken = tallies;
        tallies = new LinkedHashMap<>();
        return taken;
    }
}
