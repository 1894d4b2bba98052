package dev.meander.gateway.common;

import dev.meander.client.MeanderException;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.StageTimes;
import dev.meander.protocol.Wire;
import dev.meander.wire.ClusterStatus;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The gateway's own figures and the cluster's, for Prometheus. Safe for any thread. */
public final class Metrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    /** A series for every range would swamp Prometheus on a large cluster. */
    private static final int BUSIEST_RANGES = 100;

    /** Not serving, and with one problem. */
    private static final ClusterStatus UNREACHABLE = ClusterStatus.newBuilder()
            .addProblems(ClusterStatus.Problem.getDefaultInstance())
            .build();

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Histogram requests = Histogram.builder()
            .name("meander_gateway_request_seconds")
            .help("Time from the start of a request to the end of its reply")
            .labelNames("protocol", "call", "outcome")
            .classicOnly()
            .classicUpperBounds(.0005, .001, .0025, .005, .01, .025, .05, .1, .25, 1, 2.5, 10)
            .withoutExemplars()
            .register(registry);

    public final UsageMetrics usage = new UsageMetrics("meander_gateway_", registry);

    public final RecentCalls recent = new RecentCalls();

    private final SlowCallLog slowCalls;

    public Metrics(Limits limits, SlowCallLog slowCalls) {
        this.slowCalls = slowCalls;
        Runtime runtime = Runtime.getRuntime();
        own("connections", "Open connections", limits.connections::get);
        own("held_bytes", "Memory held for requests and answers", limits.heldBytes::get);
        own("held_limit_bytes", "Held memory past which large requests are refused", () -> limits.maxHeldBytes);
        count("evictions", "Stalled connections that were reset to free their memory", limits.evictions::get);
        count("slow_calls", "Calls that took longer than --slow-call-ms", slowCalls::count);
        own("heap_bytes", "Java heap in use", () -> runtime.totalMemory() - runtime.freeMemory());
        ProcessMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
    }

    /** {@code call} must come from a fixed set, never from the caller. {@code details} is asked only of a slow call. */
    public void record(
            String protocol,
            String call,
            @Nullable MeanderException error,
            long startNanos,
            Consumer<SlowCallLog.Line> details) {
        long nanos = System.nanoTime() - startNanos;
        String outcome = error == null
                ? "ok"
                : error.retryAfter().isPositive()
                        ? Wire.GRANT_LIMIT
                        : error.code().label();
        requests.labelValues(protocol, call, outcome).observe(nanos / 1e9);
        slowCalls.record(call, nanos, line -> details.accept(line.add("outcome", outcome)));
    }

    /** The text format. {@code status} is null if none came in time, though a server may have answered a ping. */
    public byte[] scrape(@Nullable ClusterStatus status, boolean pinged, StageTimes<?> stages) {
        List<MetricSnapshot> all = new ArrayList<>(registry.scrape().stream().toList());
        all.add(StageHistograms.of("meander_gateway_", stages));
        all.add(single("reachable", "1 if a server answered this scrape", status != null || pinged ? 1 : 0));
        addVerdict(all, status == null ? UNREACHABLE : status);
        // Only the control range knows the loads and the servers' states. Unknown is not zero, so it is left out.
        if (status != null && status.getCurrent()) {
            addTotals(all, status);
            addNodes(all, status);
            addRanges(all, status);
            addReaders(all, status);
        }
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toByteArray();
    }

    /** These are in every scrape, since an alert on a series that is missing does not fire. */
    private static void addVerdict(List<MetricSnapshot> all, ClusterStatus status) {
        all.add(single("current", "1 if the control range answered", status.getCurrent() ? 1 : 0));
        all.add(single("serving", "1 if every range can serve", status.getServing() ? 1 : 0));
        all.add(single("settled", "1 if no split, merge or move is running or wanted", status.getSettled() ? 1 : 0));
        all.add(single("problems", "Problems that status lists", status.getProblemsCount()));
    }

    private static void addTotals(List<MetricSnapshot> all, ClusterStatus status) {
        all.add(single("version", "The cluster version in use", status.getClusterVersion()));
        all.add(single("notices", "Notices that status lists, such as settings that differ", status.getNoticesCount()));
        if (status.getPartial()) {
            return;
        }
        all.add(single("ranges", "Ranges of all kinds", status.getRangeCount()));
        all.add(single("items", "Items stored", (double) status.getRangesList().stream()
                .filter(range -> range.getKind().equals("ground"))
                .mapToLong(ClusterStatus.Range::getItems)
                .sum()));
        all.add(total("splits", status.getSplits()));
        all.add(total("merges", status.getMerges()));
        all.add(total("moves", status.getMoves()));
    }

    private static void addReaders(List<MetricSnapshot> all, ClusterStatus status) {
        Family<ClusterStatus.Reader> readers =
                new Family<>("reader", status.getReadersList(), reader -> Labels.of("reader", reader.getName()));
        Family<ClusterStatus.Reader> mirror =
                new Family<>("mirror", status.hasMirror() ? List.of(status.getMirror()) : List.of(), _ -> Labels.EMPTY);
        for (Family<ClusterStatus.Reader> copies : List.of(readers, mirror)) {
            all.add(copies.gauge(
                    "lag_seconds",
                    "Since the last time that it has whole; infinite while it has none",
                    copy -> copy.getCompleteUntilMs() == 0 ? Double.POSITIVE_INFINITY : copy.getLagMs() / 1e3));
        }
        all.add(readers.gauge(
                "silent_seconds", "Since the cluster last heard from it", reader -> reader.getSilentMs() / 1e3));
    }

    private static void addNodes(List<MetricSnapshot> all, ClusterStatus status) {
        Family<ClusterStatus.Node> nodes = new Family<>(
                "node", status.getNodesList(), node -> Labels.of("node", node.getName(), "zone", node.getZone()));
        all.add(nodes.gauge(
                "up", "1 if the state is up", node -> node.getState().equals("up") ? 1 : 0));
        all.add(new Family<>(
                        "node",
                        status.getNodesList(),
                        node -> Labels.of("node", node.getName(), "version", node.getVersion()))
                .gauge(
                        "newest_cluster_version",
                        "The newest cluster version that its release has",
                        ClusterStatus.Node::getNewestClusterVersion));
        all.add(nodes.gauge("items", "Copies of items", ClusterStatus.Node::getItems));
        all.add(nodes.gauge("bytes", "Size of all replicas", ClusterStatus.Node::getBytes));
        all.add(nodes.gauge("replicas", "Replicas held", ClusterStatus.Node::getReplicas));
        all.add(nodes.gauge("leaders", "Ranges led", ClusterStatus.Node::getLeaders));
        all.add(nodes.gauge("work_ratio", "Estimated share of a core in use", node -> node.getWork() / 1e6));
    }

    private static void addRanges(List<MetricSnapshot> all, ClusterStatus status) {
        Family<ClusterStatus.Range> ranges = new Family<>(
                "range",
                status.getRangesList().stream()
                        .sorted(Comparator.comparingDouble(range -> -range.getHeat()))
                        .limit(BUSIEST_RANGES)
                        .toList(),
                range -> Labels.of("range", Long.toString(range.getId()), "kind", range.getKind()));
        all.add(ranges.gauge("items", "Items in the range", ClusterStatus.Range::getItems));
        all.add(ranges.gauge("writes_per_second", "Recent rate of writes", ClusterStatus.Range::getWrites));
        all.add(ranges.gauge("heat_ratio", "Load as a share of the load that splits it", ClusterStatus.Range::getHeat));
    }

    private void own(String name, String help, Supplier<Number> value) {
        GaugeWithCallback.builder()
                .name("meander_gateway_" + name)
                .help(help)
                .callback(callback -> callback.call(value.get().doubleValue()))
                .register(registry);
    }

    private void count(String name, String help, LongSupplier value) {
        CounterWithCallback.builder()
                .name("meander_gateway_" + name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
    }

    private static GaugeSnapshot single(String name, String help, double value) {
        return new Family<>("cluster", List.of(value), only -> Labels.EMPTY).gauge(name, help, only -> only);
    }

    private static CounterSnapshot total(String name, long value) {
        return CounterSnapshot.builder()
                .name("meander_cluster_" + name)
                .help("Range " + name + " since the cluster was made")
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .value((double) value)
                        .build())
                .build();
    }

    private record Family<T>(String prefix, List<T> members, Function<T, Labels> labels) {
        GaugeSnapshot gauge(String name, String help, ToDoubleFunction<T> value) {
            GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                    .name("meander_" + prefix + "_" + name)
                    .help(help);
            for (T member : members) {
                gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .labels(labels.apply(member))
                        .value(value.applyAsDouble(member))
                        .build());
            }
            return gauge.build();
        }
    }
}
