package dev.meander.server.cluster;

import dev.meander.server.base.ClusterTime;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import dev.meander.wire.TimeBounds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link ClusterTime} on the control range's leader, as the median of the copies that the servers report. So
 * it runs at the rate of the middle clock, and no minority that has stood still or rebooted sets it back.
 */
final class ClockSurvey {
    /** Sorting a thousand readings for each of a thousand reports would be felt. */
    private static final long REUSE_NANOS = 100 * Timing.MILLI;

    /** No drift moves the median so far between two answers. */
    private static final long LEAP_MILLIS = 1000;

    private record Heard(Report report, long nanos) {}

    private final Host host;
    private final Map<Long, Heard> heard = new HashMap<>();
    private long beganNanos;
    private @Nullable TimeBounds agreed;

    ClockSurvey(Host host) {
        this.host = host;
        this.beganNanos = host.loop().nanos();
    }

    /** The report's readings must refer to an answer of this survey. */
    void heard(Report report) {
        if (!host.clusterTime().pauses.anySince(report.getTime().getLeaderNanos())) {
            Report.Builder times = Report.newBuilder().setTime(report.getTime());
            heard.put(
                    report.getServer().getId(),
                    new Heard(
                            (report.hasKeptTime() ? times.setKeptTime(report.getKeptTime()) : times).build(),
                            host.loop().nanos()));
        }
    }

    /** The time as of now. Its bounds are 0 until the servers have had time to report. */
    TimeBounds answer() {
        long now = host.loop().nanos();
        // The readings run on this machine's clock, so its pause leaves them behind.
        if (host.clusterTime().pauses.anySince(beganNanos)) {
            beganNanos = now + 1;
            heard.clear();
            agreed = null;
        }
        if (agreed == null || now - agreed.getLeaderNanos() > REUSE_NANOS) {
            agree(now);
        }
        return agreed == null ? TimeBounds.newBuilder().setLeaderNanos(now).build() : at(agreed, now);
    }

    private void agree(long now) {
        long silence = Timing.silence(host.map());
        heard.values().removeIf(last -> now - last.nanos > silence);
        boolean early = now - beganNanos < silence && members().anyMatch(server -> !heard.containsKey(server.getId()));
        if (heard.isEmpty() || (agreed == null && early)) {
            return;
        }
        List<Report> reports = heard.values().stream().map(Heard::report).toList();
        List<TimeBounds> kept = reports.stream()
                .filter(Report::hasKeptTime)
                .map(report -> at(report.getKeptTime(), now))
                .toList();
        if (!kept.isEmpty()) {
            TimeBounds median = nth(kept, kept.size() / 2);
            // Deadlines may have been counted from the last answer, and a leap would take that much from their time
            // left.
            boolean leaps =
                    agreed != null && median.getEarliestMs() > at(agreed, now).getLatestMs() + LEAP_MILLIS;
            agreed = leaps ? agreed : median;
            if (2L * kept.size() > members().count()) {
                long oldest = reports.stream()
                        .filter(Report::hasKeptTime)
                        .mapToLong(report -> report.getKeptTime().getLeaderNanos())
                        .min()
                        .orElseThrow();
                host.clusterTime().compare(median.getEarliestMs(), oldest);
            }
        } else if (agreed == null) {
            // The cluster is new, or its deadlines were counted by the wall clocks, before 0.4.0.
            agreed = nth(
                    reports.stream().map(report -> at(report.getTime(), now)).toList(), (reports.size() - 1) / 2);
        }
    }

    private Stream<Server> members() {
        return host.roster().stream().filter(server -> server.getState() != Server.State.GONE);
    }

    private static TimeBounds nth(List<TimeBounds> readings, int rank) {
        return readings.getFirst().toBuilder()
                .setEarliestMs(nth(readings, rank, TimeBounds::getEarliestMs))
                .setLatestMs(nth(readings, rank, TimeBounds::getLatestMs))
                .build();
    }

    private static long nth(List<TimeBounds> readings, int rank, ToLongFunction<TimeBounds> bound) {
        return readings.stream().mapToLong(bound).sorted().toArray()[rank];
    }

    private static TimeBounds at(TimeBounds reading, long nanos) {
        long since = nanos - reading.getLeaderNanos();
        return TimeBounds.newBuilder()
                .setEarliestMs(reading.getEarliestMs() + since / Timing.MILLI)
                .setLatestMs(reading.getLatestMs() + Math.ceilDiv(since, Timing.MILLI))
                .setLeaderNanos(nanos)
                .build();
    }
}
