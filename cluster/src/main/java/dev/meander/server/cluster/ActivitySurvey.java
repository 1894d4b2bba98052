package dev.meander.server.cluster;

import static java.util.Objects.requireNonNull;

import dev.meander.protocol.CallHistory;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Report;
import dev.meander.wire.Slowness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;

/**
 * What the servers' reports say of their calls, and which servers are slow. That is no problem of the status, since any
 * busy machine is slow now and then, and a problem would hold up a rolling restart.
 */
final class ActivitySurvey {
    private static final long RECENT_NANOS = 8 * Timing.SECOND;
    private static final Set<String> RUNNING = Set.of("up", "full", "draining", "drained");

    /** Calls are slow from this p99 on, if that is also so many times the usual server's, and rests on more than a few. */
    private static final double SLOW_MILLIS = 100;

    private static final double SLOW_RATIO = 5;
    private static final double LEAST_CALLS_PER_S = 5;

    private static final class Heard {
        final CallHistory calls;
        long nanos;
        float stalled;

        Heard(long nowNanos) {
            calls = new CallHistory(nowNanos, RECENT_NANOS);
        }
    }

    private final Map<Long, Heard> byNode = new HashMap<>();
    private final CallHistory all;
    private boolean tallied;

    ActivitySurvey(long nowNanos) {
        all = new CallHistory(nowNanos, CallHistory.CHARTED_NANOS);
    }

    void heard(Report report, long nowNanos) {
        Heard heard = byNode.computeIfAbsent(report.getServer().getId(), _ -> new Heard(nowNanos));
        heard.nanos = nowNanos;
        heard.stalled = report.getStalled();
        if (report.hasCalls()) {
            tallied = true;
            heard.calls.add(report.getCalls(), nowNanos);
            all.add(report.getCalls(), nowNanos);
        }
    }

    /** @param reportNanos the time between two reports of a server */
    void describe(ClusterStatus.Builder status, long nowNanos, long reportNanos) {
        List<ClusterStatus.Node.Builder> running = status.getNodesBuilderList().stream()
                .filter(node -> RUNNING.contains(node.getState()) && byNode.containsKey(node.getId()))
                .toList();
        for (ClusterStatus.Node.Builder node : running) {
            Heard heard = requireNonNull(byNode.get(node.getId()));
            node.setSilentMs((int) ((nowNanos - heard.nanos) / Timing.MILLI)).setStalled(heard.stalled);
            if (tallied) {
                node.setCalls(heard.calls.rates(nowNanos));
            }
        }
        judge(running, reportNanos);
        if (tallied) {
            status.setActivity(all.activity(nowNanos, 3 * reportNanos / 2));
        }
    }

    /** Each is compared with the usual server, since all seem silent to a leader that has itself stood still. */
    private static void judge(List<ClusterStatus.Node.Builder> nodes, long reportNanos) {
        double overdueMillis =
                median(nodes.stream().mapToDouble(ClusterStatus.Node.Builder::getSilentMs)) + 2e-6 * reportNanos;
        for (ClusterStatus.Node.Builder node : nodes) {
            if (node.getSilentMs() > overdueMillis) {
                node.setSlow(Slowness.SILENT);
            } else if (node.getStalled() >= Stalls.NOTABLE) {
                node.setSlow(Slowness.STALLS);
            }
        }
        // A server that stands still holds up the writes of its peers, who are not to blame.
        if (nodes.stream().allMatch(node -> node.getSlow() == Slowness.NOT_SLOW)) {
            List<ClusterStatus.Node.Builder> busy = nodes.stream()
                    .filter(node -> node.getCalls().getCallsPerS() >= LEAST_CALLS_PER_S)
                    .toList();
            double usual =
                    median(busy.stream().mapToDouble(node -> node.getCalls().getP99Ms()));
            busy.stream()
                    .filter(node -> node.getCalls().getP99Ms() > Math.max(SLOW_MILLIS, SLOW_RATIO * usual))
                    .forEach(node -> node.setSlow(Slowness.SLOW_CALLS));
        }
    }

    /** The lower of two in the middle, and 0 of none. */
    private static double median(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
