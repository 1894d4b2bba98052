package dev.meander.launch;

import dev.meander.gateway.Gateway;
import dev.meander.gateway.GatewayConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One gateway. */
@Command(name = "gateway", description = "Run one gateway (HTTP, Redis GEO and the map), until SIGTERM.")
public final class GatewayProcess extends Daemon {
    /** Each thread has a map, buffers and reads in flight of its own. */
    private static final long HEAP_PER_THREAD = 256 << 20;

    @Option(
            names = "--join",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Some servers of the cluster.")
    private List<String> join = List.of();

    @Mixin
    private ClusterIdOption cluster = new ClusterIdOption();

    @Option(
            names = {"--http", "--listen"},
            paramLabel = "HOST:PORT",
            description = "Default: 127.0.0.1:7400.")
    private String http = "127.0.0.1:7400";

    @Option(names = "--resp", paramLabel = "HOST:PORT", description = "For Redis clients. Default: off.")
    private String resp = "";

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Default: two for three cores, and at most 16, or 4 in a small heap.")
    private int threads = Math.clamp(
            Runtime.getRuntime().availableProcessors() * 2 / 3,
            1,
            Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_PER_THREAD, 4, 16));

    @Option(
            names = "--cors-origin",
            split = ",",
            paramLabel = "ORIGIN",
            description = "Other sites whose pages may call, such as https://maps.example.com. Default: none.")
    private List<String> corsOrigins = List.of();

    @Mixin
    private ListenerOptions listener = new ListenerOptions();

    private final CompletableFuture<Void> stopped = new CompletableFuture<>();

    public static void main(String[] args) {
        System.exit(
                new CommandLine(new GatewayProcess()).setExpandAtFiles(false).execute(args));
    }

    @Override
    int run() throws IOException {
        Ports.requireKnownHosts(http, resp);
        GatewayConfig config = new GatewayConfig(join, http, resp.isEmpty() ? null : resp, threads, listener.security())
                .withCluster(cluster.value())
                .withSlowCalls(newSlowCallLog())
                .withCorsOrigins(corsOrigins);
        try (Gateway gateway = Gateway.start(config)) {
            log.info(
                    "The gateway{}{} for HTTP{}",
                    Starting.LISTENING,
                    http,
                    gateway.respAddress() == null ? "" : " and " + resp + " for Redis");
            stopped.join();
        }
        log.info("Stopped");
        return 0;
    }

    @Override
    void stop() {
        stopped.complete(null);
    }
}
