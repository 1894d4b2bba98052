package dev.meander.launch;

import dev.meander.net.SlowCallLog;
import dev.meander.protocol.Link;
import dev.meander.protocol.Principal;
import dev.meander.server.base.CallMonitor;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Prints what the metrics add to a query. Runs only when named: {@code -Dtest=CallMetricsTimings}. */
class CallMetricsTimings {
    private static final int CALLS = 10_000_000;
    private static final Link READER = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(), new Class<?>[] {Link.class}, (_, _, _) -> Principal.of(Link.Access.READ));

    private final CallMonitor monitor =
            new CallMetrics(new PrometheusRegistry(), new SlowCallLog(Duration.ofDays(1))).monitor(System::nanoTime);

    @Test
    void timeAQuery() {
        for (int threads : new int[] {1, 1, 1, 4, 4, 4}) {
            double nanos = IntStream.range(0, threads)
                    .parallel()
                    .mapToDouble(_ -> cpuNanosACall())
                    .average()
                    .orElseThrow();
            System.out.printf("%d threads at once: %.0f ns of processor time a query%n", threads, nanos);
        }
    }

    private double cpuNanosACall() {
        Message request =
                Message.newBuilder().setQuery(QueryRequest.getDefaultInstance()).build();
        Message reply = Message.newBuilder()
                .setQueryReply(QueryReply.getDefaultInstance())
                .build();
        long arrivedNanos = System.nanoTime();
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int i = 0; i < CALLS; i++) {
            monitor.answered(READER, request, reply, arrivedNanos);
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / (double) CALLS;
    }
}
