package dev.meander.client;

import dev.meander.client.internal.call.Checks;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * How a client behaves.
 *
 * @param servers {@code host:port} of one or more servers; the client learns the rest from them
 * @param timeout how long one call, or one page of a stream, may take
 * @param maxReads searches and gets in progress, past which more fail as overloaded
 * @param maxWrites writes in progress or waiting, past which more fail as overloaded
 * @param pageBytes about how much one page of a large answer holds; the first may hold four times as much, or eight without values
 * @param maxAnswerBytes memory for the answers being gathered, all together; streams and counts need none
 * @param hedging whether a slow search also asks another replica
 * @param threads the most threads that a {@link MeanderClient} starts, as its load grows
 * @param cluster the id of the only cluster that it may use, or 0 for the one that most of the servers are in
 */
public record ClientOptions(
        List<String> servers,
        Duration timeout,
        int maxReads,
        int maxWrites,
        int pageBytes,
        long maxAnswerBytes,
        boolean hedging,
        int threads,
        long cluster) {
    private static final int MAX_THREADS = 256;

    public ClientOptions {
        servers = List.copyOf(servers);
        if (servers.isEmpty()) {
            throw Checks.invalid("give at least one server, as host:port");
        }
        for (String server : servers) {
            if (!server.matches("\\S+:\\d{1,5}")) {
                throw Checks.invalid("a server's address is host:port, not '" + server + "'");
            }
        }
        if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > 0) {
            throw Checks.invalid("the timeout must be above zero and under a day, not " + timeout);
        }
        if (maxReads < 1 || maxWrites < 1 || pageBytes < 1 || maxAnswerBytes < 1) {
            throw Checks.invalid("maxReads, maxWrites, pageBytes and maxAnswerBytes must be positive");
        }
        if (threads < 1 || threads > MAX_THREADS) {
            throw Checks.invalid("threads must be from 1 to " + MAX_THREADS + ", not " + threads);
        }
    }

    /** For the cluster that most of the servers are in. */
    public ClientOptions(
            List<String> servers,
            Duration timeout,
            int maxReads,
            int maxWrites,
            int pageBytes,
            long maxAnswerBytes,
            boolean hedging,
            int threads) {
        this(servers, timeout, maxReads, maxWrites, pageBytes, maxAnswerBytes, hedging, threads, 0);
    }

    /** With threads for up to three quarters of the cores. */
    public ClientOptions(
            List<String> servers,
            Duration timeout,
            int maxReads,
            int maxWrites,
            int pageBytes,
            long maxAnswerBytes,
            boolean hedging) {
        this(
                servers,
                timeout,
                maxReads,
                maxWrites,
                pageBytes,
                maxAnswerBytes,
                hedging,
                Math.max(1, Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors() * 3 / 4)));
    }

    /** The defaults, for addresses separated by commas. */
    public static ClientOptions of(String servers) {
        return of(Arrays.stream(servers.split(",", -1)).map(String::strip).toList());
    }

    public static ClientOptions of(List<String> servers) {
        return new ClientOptions(
                servers,
                Duration.ofSeconds(10),
                16_384,
                500_000,
                256 << 10,
                Runtime.getRuntime().maxMemory() / 2,
                true);
    }

    public ClientOptions withTimeout(Duration timeout) {
        return new ClientOptions(
                servers, timeout, maxReads, maxWrites, pageBytes, maxAnswerBytes, hedging, threads, cluster);
    }

    public ClientOptions withMaxReads(int maxReads) {
        return new ClientOptions(
                servers, timeout, maxReads, maxWrites, pageBytes, maxAnswerBytes, hedging, threads, cluster);
    }

    public ClientOptions withMaxWrites(int maxWrites) {
        return new ClientOptions(
                servers, timeout, maxReads, maxWrites, pageBytes, maxAnswerBytes, hedging, threads, cluster);
    }

    public ClientOptions withPageBytes(int pageBytes) {
        return new ClientOptions(
                servers, timeout, maxReads, maxWrites, pageBytes, maxAnswerBytes, hedging, threads, cluster);
    }

    public ClientOptions withMaxAnswerBytes(long maxAnswerBytes) {
        return new ClientOptions(
                servers, timeout, maxReads, maxWrites, pageBytes, maxAnswerBytes, hedging, threads, cluster);
    }

    public ClientOptions withHedging(boolean hedging) {
        return new ClientOptions(
                servers, timeout, maxReads, maxWrites, pageBytes, maxAnswerBytes, hedging, threads, cluster);
    }

    public ClientOptions withThreads(int threads) {
        return new ClientOptions(
                servers, timeout, maxReads, maxWrites, pageBytes, maxAnswerBytes, hedging, threads, cluster);
    }

    public ClientOptions withCluster(long cluster) {
        return new ClientOptions(
                servers, timeout, maxReads, maxWrites, pageBytes, maxAnswerBytes, hedging, threads, cluster);
    }
}
