package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;

import dev.meander.client.ManyServers.Trouble;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Times the client's own work for a search when many are late. Run its main, with names of {@link Trouble}. */
final class LateCallsBenchmark {
    private static final int SECONDS = 10;
    private static final long SECOND = 1000 * MS;

    private final List<Long> answeredNanos = new ArrayList<>();
    private final ManyServers servers;
    private final int rate;

    private LateCallsBenchmark(int rate) {
        this.rate = rate;
        servers = new ManyServers(rate);
    }

    public static void main(String[] args) {
        for (String trouble : args) {
            for (int rate : new int[] {1000, 4000, 8000}) {
                new LateCallsBenchmark(rate).time(Trouble.valueOf(trouble));
            }
        }
    }

    private void time(Trouble trouble) {
        search(3);
        servers.loop.runFor(10 * MS);
        answeredNanos.clear();
        servers.messages = 0;
        servers.trouble = trouble;
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        search(SECONDS);
        servers.loop.runFor(15 * SECOND);
        long spent = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
        int calls = SECONDS * rate;
        answeredNanos.sort(null);
        System.out.printf(
                "%-13s %d/s: %6.1f us and %.2f messages a call, %5d failed; p50 %.1f, p99 %.1f, most %.1f ms%n",
                trouble,
                rate,
                spent / 1e3 / calls,
                servers.messages / (double) calls,
                calls - answeredNanos.size(),
                millis(50),
                millis(99),
                millis(100));
    }

    private double millis(int percentile) {
        return answeredNanos.get((answeredNanos.size() - 1) * percentile / 100) / 1e6;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Failures are the calls that were not answered.
    private void search(int seconds) {
        for (int i = 0; i < seconds * rate; i++) {
            long began = servers.loop.nanos();
            servers.search().thenRun(() -> answeredNanos.add(servers.loop.nanos() - began));
            servers.loop.runFor(SECOND / rate);
        }
    }
}
