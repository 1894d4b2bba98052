package dev.meander.launch;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.files.Presence;
import dev.meander.launch.MetricsServer.Reading;
import dev.meander.launch.RunningNode.End;
import dev.meander.launch.RunningNode.Fate;
import dev.meander.net.Security;
import dev.meander.server.config.NodeConfig;
import dev.meander.server.config.Settings;
import dev.meander.storage.FileDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One server. When its disk can no longer be trusted, it sets the data aside and starts again empty. */
@Command(name = "server", description = "Run one server, until SIGTERM.")
public final class ServerProcess extends Daemon {
    /** A disk that fails this often in a row, each time soon after the last, needs an operator. */
    private static final int MAX_REBUILDS = 3;

    private static final Duration SOUND_AFTER = Duration.ofMinutes(1);

    /** For the work that the disk has in hand, once a stopping server has handed over. */
    private static final Duration DISK_PATIENCE = Duration.ofSeconds(3);

    @Option(
            names = {"--dir", "--data"},
            required = true,
            paramLabel = "DIR",
            description = "The data folder.")
    private Path dir = Path.of("");

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: 127.0.0.1:7402.")
    private String listen = "127.0.0.1:7402";

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "Where servers and clients reach this one. Default: the listen address.")
    private @Nullable String advertise;

    @Option(
            names = "--name",
            description =
                    "Unique in the cluster. Default: the name that the folder has, or else the advertised address.")
    private String name = "";

    @Option(names = "--zone", description = "What may fail together. A range has one replica in each of three.")
    private String zone = "";

    @Option(
            names = "--join",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Some servers of the cluster; this one may be among them.")
    private List<String> join = List.of();

    @Option(
            names = "--init",
            description =
                    "Found a cluster, unless a server in --join has one or is called by one. For one server only.")
    private boolean init;

    /** With {@code --init}, for a local cluster, whose folder shows that it is new. */
    @Option(names = "--at-once", hidden = true)
    private boolean atOnce;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting; give every server the same.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--metrics", paramLabel = "HOST:PORT", description = "Serve /metrics, /healthz and /readyz here.")
    private @Nullable String metrics;

    @Mixin
    private ListenerOptions listener = new ListenerOptions();

    private volatile @Nullable RunningNode current;
    private volatile boolean stopping;

    public static void main(String[] args) {
        System.exit(new CommandLine(new ServerProcess()).setExpandAtFiles(false).execute(args));
    }

    @Override
    int run() throws IOException {
        Security security = listener.security();
        Ports.requireKnownHosts(listen, metrics);
        check(security);
        ServerMetrics figures = new ServerMetrics(dir, newSlowCallLog());
        if (metrics != null) {
            MetricsServer.start(
                    security.listenAddress(metrics), security, this::read, ready -> figures.scrape(ready, counters()));
        }
        AotCache.ofInstallation().ifPresent(AotCache::makeLater);
        int rebuilds = 0;
        for (boolean first = true; ; first = false) {
            long startNanos = System.nanoTime();
            End end = live(security, figures, init && first);
            if (end.fate() == Fate.REFUSED) {
                throw new LaunchException(end.reason());
            }
            if (end.fate() == Fate.STOPPED) {
                log.info("Stopped");
                return 0;
            }
            rebuilds = System.nanoTime() - startNanos > SOUND_AFTER.toNanos() ? 1 : rebuilds + 1;
            if (rebuilds > MAX_REBUILDS) {
                throw new LaunchException("fresh data keeps failing, so check the disk: " + end.reason());
            }
            log.warn("Starting again empty, with the old data in {}: {}", FileDisk.setAside(dir), end.reason());
        }
    }

    @Override
    void stop() {
        stopping = true;
        RunningNode node = current;
        if (node != null) {
            log.info("Handing over to the other servers");
            node.stop();
            node.ended.join();
            // The main thread halts before this, unless it waits for the disk. All that was acknowledged is synced.
            Uninterruptibles.sleepUninterruptibly(DISK_PATIENCE);
            log.warn("Stopped without waiting for the disk, which is busy or hangs");
            Runtime.getRuntime().halt(0);
        }
    }

    /** Ends {@link #run} with no handing over, and leaves the process running. */
    void end() {
        Objects.requireNonNull(current).ended.complete(new End(Fate.STOPPED, ""));
    }

    private void check(Security security) {
        var _ = config(false);
        InetAddress local = security.listenAddress(listen).getAddress();
        if (local.isAnyLocalAddress() && advertise == null) {
            throw new LaunchException(
                    "nobody can connect to " + listen + "; give this machine's address with --advertise");
        }
        if (!init && join.isEmpty()) {
            throw new LaunchException("give --join with other servers of the cluster, or --init to found a new one");
        }
        join.forEach(Ports::requireAddress);
        Ports.requireAddress(advertised());
    }

    private End live(Security security, ServerMetrics figures, boolean mayFound) throws IOException {
        try (RunningNode node = new RunningNode(security, figures, this::crash)) {
            current = node;
            if (stopping) {
                node.stop();
            }
            boolean founds = mayFound && !Presence.exists(JoinedFile.in(dir));
            if (!node.ended.isDone() && node.start(config(founds && atOnce), dir, founds && !atOnce)) {
                log.info(
                        "{}{}{} with data in {}, {} ms after its start",
                        node.name(),
                        Starting.LISTENING,
                        listen,
                        dir,
                        uptime());
                awaitCluster(node, mayFound && !founds);
            }
            End end = node.ended.join();
            // The founder may have been given no address to join, and any other's may be out of date.
            join = Stream.concat(join.stream(), node.lastKnownServers.stream())
                    .distinct()
                    .toList();
            return end;
        }
    }

    private void awaitCluster(RunningNode node, boolean initIgnored) {
        String complaint = "Not in a cluster yet: waiting for one of " + join
                + (initIgnored ? ". --init founds none, since " + JoinedFile.in(dir) + " shows that there is one" : "");
        AtomicLong cluster = new AtomicLong();
        if (node.await(running -> cluster.updateAndGet(_ -> running.savedCluster()) != 0, complaint)) {
            try {
                JoinedFile.write(dir, cluster.get());
            } catch (IOException e) {
                // A server whose disk is full still answers reads.
                log.warn("Cannot write {}: {}", JoinedFile.in(dir), Messages.of(e));
            }
        }
        if (node.await(
                        running -> running.host().confirmed(),
                        "Other servers have yet to confirm that this disk is current; see `meander status`")
                && node.await(
                        running -> node.whyNotReady(running).isEmpty(),
                        "Waiting to reach other servers, and to catch up with them")) {
            log.info("Ready, {} ms after its start", uptime());
        }
    }

    private Optional<Reading> read() {
        RunningNode node = current;
        if (node == null || !node.isStarted()) {
            // Reading a large disk back is slow, but healthy.
            return Optional.of(new Reading(Optional.of("starting")));
        }
        return node.ask(running -> new Reading(stopping ? Optional.of("stopping") : node.whyNotReady(running)));
    }

    private Map<String, Long> counters() {
        RunningNode node = current;
        return node == null ? Map.of() : node.counters();
    }

    private NodeConfig config(boolean found) {
        return new NodeConfig(name, zone, listen, advertised(), join, found, new Settings(settings));
    }

    private String advertised() {
        return Objects.requireNonNullElse(advertise, listen);
    }

    private static long uptime() {
        return ManagementFactory.getRuntimeMXBean().getUptime();
    }
}
