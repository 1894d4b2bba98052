package dev.meander.launch;

import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.net.Security;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that talks to a cluster, as a picocli mixin. */
public final class ClusterOptions {
    @Option(names = "--cluster", paramLabel = "DIR", description = "The folder of a local cluster.")
    private @Nullable Path dir;

    @Option(
            names = "--join",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Some servers of any cluster. Default: $MEANDER_JOIN.")
    private List<String> join = List.of();

    @Mixin
    private ClusterIdOption id = new ClusterIdOption();

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            defaultValue = "${env:MEANDER_CREDENTIALS}",
            description = "A read, write or admin folder, or a grant's. Default: $MEANDER_CREDENTIALS.")
    private @Nullable Path credentials;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long one call may take. Default: 10.")
    private double timeoutSeconds = 10;

    /** Whether any cluster was named. */
    public boolean given() {
        return dir != null || !join.isEmpty() || System.getenv("MEANDER_JOIN") != null;
    }

    /** The cluster, if it was named by its folder. */
    public Optional<LocalCluster> local() {
        return Optional.ofNullable(dir).map(LocalCluster::open);
    }

    public ClientOptions clientOptions() {
        if (!given() || (dir != null && !join.isEmpty())) {
            throw new IllegalArgumentException("name the cluster with either --cluster DIR or --join HOST:PORT,...");
        }
        ClientOptions options = local().map(LocalCluster::clientOptions)
                .orElseGet(() ->
                        join.isEmpty() ? ClientOptions.of(System.getenv("MEANDER_JOIN")) : ClientOptions.of(join));
        return options.withCluster(id.value() == 0 ? options.cluster() : id.value())
                .withTimeout(Duration.ofMillis((long) (timeoutSeconds * 1000)));
    }

    /** A new client, which the caller closes. */
    public MeanderClient connect() {
        return connect(clientOptions());
    }

    /** A new client with the credentials given, and options changed from {@link #clientOptions}. */
    public MeanderClient connect(ClientOptions options) {
        return MeanderClient.connect(options, security());
    }

    public Optional<Path> credentials() {
        return Optional.ofNullable(credentials);
    }

    public Security security() {
        Security security = credentials == null ? Security.none() : Security.load(credentials);
        return local().map(cluster -> security.withPeerCheck(cluster.peerCheck()))
                .orElse(security);
    }
}
