package dev.meander.launch;

import dev.meander.gateway.common.StageHistograms;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.StageTimes;
import dev.meander.server.base.HistoryUse;
import dev.meander.server.base.MemoryUse;
import dev.meander.server.base.ServerStage;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** One server process's figures, for Prometheus. Reading them needs no turn of the loop, which may be what is stuck. */
final class ServerMetrics {
    private static final String PREFIX = "meander_server_";

    final CallMetrics calls;
    final DiskMetrics disk;
    final StageTimes<ServerStage> stages = new StageTimes<>(ServerStage.class);

    /** Of the node that runs now. */
    volatile Supplier<MemoryUse> memory = () -> MemoryUse.UNKNOWN;

    volatile Supplier<HistoryUse> history = () -> HistoryUse.UNKNOWN;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Histogram loopDelay = seconds(
                    "loop_delay", "How late a task ran that was due on the loop 100 ms after the last")
            .register(registry);

    ServerMetrics(Path dir, SlowCallLog slowCalls) {
        calls = new CallMetrics(registry, slowCalls);
        disk = new DiskMetrics(registry, dir);
        Runtime runtime = Runtime.getRuntime();
        gauge("heap_bytes", "Java heap in use", () -> runtime.totalMemory() - runtime.freeMemory())
                .register(registry);
        gauge("heap_limit_bytes", "Size to which the heap may grow", runtime::maxMemory)
                .register(registry);
        gauge("memory_bytes", "Memory that ranges take", () ->
                        (double) memory.get().usedBytes())
                .register(registry);
        gauge("memory_needed_bytes", "The least memory.mb that keeps all ranges in memory", () ->
                        (double) memory.get().neededBytes())
                .register(registry);
        gauge("memory_limit_bytes", "memory.mb, as it is in force", () ->
                        (double) memory.get().limitBytes())
                .register(registry);
        gauge("history_bytes", "Disk that the change feed's history takes", () ->
                        (double) history.get().bytes())
                .register(registry);
        gauge("history_limit_bytes", "history.mb", () -> (double) history.get().limitBytes())
                .register(registry);
        gauge(
                        "history_age_seconds",
                        "Age of the oldest block of the history",
                        () -> history.get().ageMillis() / 1e3)
                .register(registry);
        gauge(
                        "history_waiting_feeds",
                        "Feeds that wait here for a change",
                        () -> history.get().waitingFeeds())
                .register(registry);
        ProcessMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
    }

    static Histogram.Builder seconds(String name, String help) {
        return Histogram.builder()
                .name(PREFIX + name + "_seconds")
                .help(help)
                .classicOnly()
                .classicUpperBounds(.0001, .00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, 1, 2.5, 10)
                .withoutExemplars();
    }

    static GaugeWithCallback.Builder gauge(String name, String help, DoubleSupplier value) {
        return GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call(value.getAsDouble()));
    }

    void loopWasLate(long nanos) {
        loopDelay.observe(nanos / 1e9);
    }

    /** @param events the node's counts, by name */
    MetricSnapshots scrape(boolean ready, Map<String, Long> events) {
        MetricSnapshots.Builder all = MetricSnapshots.builder();
        registry.scrape().forEach(all::metricSnapshot);
        all.metricSnapshot(StageHistograms.of(PREFIX, stages));
        all.metricSnapshot(gauge("ready", "1 if /readyz answers 200", () -> ready ? 1 : 0)
                .build()
                .collect());
        events.forEach((name, count) -> all.metricSnapshot(CounterSnapshot.builder()
                .name(PREFIX + name)
                .help("Count of " + name.replace('_', ' ') + " since the start")
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .value((double) count)
                        .build())
                .build()));
        return all.build();
    }
}
