package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;

import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.World;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;

/** Measures the servers over one stretch of a run. Processor time is real; all other time is simulated. */
final class Meter {
    /**
     * Messages are those sent per second, by the mean and the busiest server.
     *
     * @param meanLinks open at the end
     * @param links the most that any server had open
     * @param leaderCpuSeconds spent by whichever server led the control range, on all of its work
     * @param leaderPeak the same for its worst second
     * @param longestMillis the same for its longest task
     * @param replicas the most that any server held
     * @param bytesByKind the messages of all servers and clients
     */
    record Reading(
            String phase,
            double seconds,
            int ranges,
            double meanMessages,
            double mostMessages,
            double meanLinks,
            int links,
            double leaderCpuSeconds,
            double leaderPeak,
            double longestMillis,
            int replicas,
            double heapMegabytes,
            Map<String, LongSummaryStatistics> bytesByKind) {
        static final String HEADING = "%-20s %8s %7s %10s %10s %10s %10s %12s %12s %12s %10s %12s %10s"
                .formatted(
                        "phase",
                        "seconds",
                        "ranges",
                        "msg/s mean",
                        "msg/s max",
                        "links mean",
                        "links max",
                        "leader CPU s",
                        "mean cores",
                        "peak cores",
                        "longest ms",
                        "replicas max",
                        "MB/server");

        @Override
        public String toString() {
            return "%-20s %8.1f %7d %10.0f %10.0f %10.0f %10d %12.2f %12.3f %12.3f %10.1f %12d %10.1f%n    %s"
                    .formatted(
                            phase,
                            seconds,
                            ranges,
                            meanMessages,
                            mostMessages,
                            meanLinks,
                            links,
                            leaderCpuSeconds,
                            leaderCpuSeconds / seconds,
                            leaderPeak,
                            longestMillis,
                            replicas,
                            heapMegabytes,
                            traffic());
        }

        private String traffic() {
            return bytesByKind.entrySet().stream()
                    .filter(kind -> kind.getValue().getCount() > seconds)
                    .map(kind -> "%s %.0f (%.0f)"
                            .formatted(
                                    kind.getKey(),
                                    kind.getValue().getCount() / seconds,
                                    kind.getValue().getSum() / seconds / 1000))
                    .collect(Collectors.joining(", ", "messages (kB) a second: ", ""));
        }
    }

    private final SimCluster cluster;
    private final World world;
    private final long start;
    private final MessageCounts messages;
    private final Map<Computer, Long> sentBefore = new HashMap<>();
    private final Map<Computer, Long> cpuBefore = new HashMap<>();
    private int links;
    private int replicas;
    private long longestNanos;
    private long leaderNanos;
    private long leaderPeakNanos;
    private boolean finished;

    Meter(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.start = world.now();
        this.messages = new MessageCounts(cluster);
        for (Machine machine : cluster.machines) {
            sentBefore.put(machine.computer, machine.computer.sentMessages());
            cpuBefore.put(machine.computer, machine.computer.cpuNanos());
        }
        repeat();
    }

    Reading finish(String phase) {
        sample();
        finished = true;
        double seconds = (double) (world.now() - start) / SECONDS;
        LongSummaryStatistics sent = cluster.running().stream()
                .mapToLong(machine -> machine.computer.sentMessages() - sentBefore.getOrDefault(machine.computer, 0L))
                .summaryStatistics();
        ManagementFactory.getMemoryMXBean().gc();
        long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        return new Reading(
                phase,
                seconds,
                cluster.ranges(Span.ALL).size(),
                sent.getAverage() / seconds,
                sent.getMax() / seconds,
                cluster.running().stream()
                        .mapToInt(machine -> machine.computer.openLinks())
                        .average()
                        .orElse(0),
                links,
                leaderNanos / 1e9,
                leaderPeakNanos / 1e9,
                longestNanos / 1e6,
                replicas,
                heap / 1e6 / sent.getCount(),
                messages.finish());
    }

    private void repeat() {
        if (!finished) {
            sample();
            world.after(SECONDS, this::repeat);
        }
    }

    private void sample() {
        for (Machine machine : cluster.running()) {
            Computer computer = machine.computer;
            links = Math.max(links, computer.openLinks());
            replicas = Math.max(replicas, machine.node().appliedIndexes().size());
            // Reading the processor's clock is dear, so only those that could lead by the next sample are timed.
            computer.meter(machine.host().map().routes(Span.CONTROL).stream()
                    .flatMap(route -> Wire.replicas(route.range().getMembers()).stream())
                    .anyMatch(replica ->
                            Ids.nodeOf(replica) == machine.host().self().getId()));
            long spent = computer.cpuNanos() - cpuBefore.getOrDefault(computer, 0L);
            cpuBefore.put(computer, computer.cpuNanos());
            long longest = computer.takeLongestNanos();
            if (machine.host().leadsControl()) {
                longestNanos = Math.max(longestNanos, longest);
                leaderNanos += spent;
                leaderPeakNanos = Math.max(leaderPeakNanos, spent);
            }
        }
    }
}
