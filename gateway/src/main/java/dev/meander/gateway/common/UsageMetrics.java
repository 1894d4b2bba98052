package dev.meander.gateway.common;

import dev.meander.protocol.ItemName;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Counts calls and their time by caller and layer. Names past a bound share the empty label. For any thread. */
public final class UsageMetrics {
    static final int MAX_CALLERS = 64;
    static final int MAX_LAYERS_OF_CALLER = 16;

    private record Series(CounterDataPoint calls, CounterDataPoint seconds) {}

    private final Counter calls;
    private final Counter seconds;
    private final Map<String, Map<String, Series>> byCaller = new ConcurrentHashMap<>();

    public UsageMetrics(String prefix, PrometheusRegistry registry) {
        calls = counter(prefix + "usage_calls", "Calls, by caller and layer").register(registry);
        seconds =
                counter(prefix + "usage_seconds", "Time that those calls took").register(registry);
    }

    /** The layers may repeat. A call counts for a layer only if it names no other. */
    public void record(String caller, List<String> layers, long nanos) {
        Map<String, Series> byLayer = bounded(byCaller, caller, MAX_CALLERS, _ -> new ConcurrentHashMap<>());
        Series series = bounded(byLayer, sole(layers), MAX_LAYERS_OF_CALLER, layer -> {
            String label = byCaller.containsKey(caller) ? caller : "";
            return new Series(calls.labelValues(label, layer), seconds.labelValues(label, layer));
        });
        series.calls.inc();
        series.seconds.inc(Math.max(0, nanos) / 1e9);
    }

    private static String sole(List<String> layers) {
        String first = layers.isEmpty() ? "" : layers.getFirst();
        for (int i = 1; i < layers.size(); i++) {
            if (!layers.get(i).equals(first)) {
                return "";
            }
        }
        return first.length() > ItemName.MAX_LAYER_BYTES ? "" : first;
    }

    private static <T> T bounded(Map<String, T> map, String name, int most, Function<String, T> create) {
        T known = map.get(name);
        if (known == null && map.size() >= most) {
            known = map.get("");
        }
        if (known != null) {
            return known;
        }
        synchronized (map) {
            return map.computeIfAbsent(map.size() < most ? name : "", create);
        }
    }

    private static Counter.Builder counter(String name, String help) {
        return Counter.builder()
                .name(name)
                .help(help)
                .labelNames("caller", "layer")
                .withoutExemplars();
    }
}
