package dev.meander.launch;

import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.net.Security;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Server processes and a gateway on this machine's loopback. All state is in the folder, so any number of commands and
 * threads may act on one cluster, and its processes run until they are stopped. Failures are {@link LaunchException}s.
 */
public final class LocalCluster {
    /** In place of a server's name, for {@link #prefix}, {@link #process}, {@link #log} and stopping. */
    public static final String GATEWAY = "gateway";

    private static final int MAX_NODES = 1000;
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Path dir;
    private final Processes processes;

    private LocalCluster(Path dir) {
        this.dir = dir.toAbsolutePath().normalize();
        this.processes = new Processes(this.dir);
    }

    public static boolean exists(Path dir) {
        return Files.exists(dir.resolve(ClusterFile.NAME));
    }

    public static LocalCluster open(Path dir) {
        ClusterFile.read(dir);
        return new LocalCluster(dir);
    }

    /** Lays out servers n1, n2... on any free ports. Nothing runs until {@link #start}. */
    public static LocalCluster create(Path dir, int nodes, Map<String, String> settings) {
        return create(dir, nodes, 0, settings, false);
    }

    /**
     * Lays out servers n1, n2... Nothing runs until {@link #start}.
     *
     * @param port the first of consecutive ports (HTTP, Redis, then the servers), or 0 for any free ones
     * @param metrics whether each server takes a second port, for its metrics
     */
    public static LocalCluster create(Path dir, int nodes, int port, Map<String, String> settings, boolean metrics) {
        requireCount(nodes, 0);
        var _ = new Settings(settings);
        LocalCluster cluster = new LocalCluster(dir);
        ClusterFile.update(cluster.dir, file -> {
            if (!file.nodes.isEmpty()) {
                throw new LaunchException("there is already a cluster in " + dir);
            }
            file.id = UUID.randomUUID().toString();
            file.nextPort = port;
            file.metrics = metrics;
            file.settings.putAll(settings);
            if (nodes < 3) {
                file.settings.putIfAbsent(Setting.REPLICAS_MIN.key, Integer.toString(nodes));
            }
            file.http = "http://" + file.takeAddress();
            file.resp = file.takeAddress();
            Processes.requireFree(GATEWAY, Processes.ports(file, GATEWAY), Duration.ZERO);
            addNodes(file, nodes);
        });
        return cluster;
    }

    /** Changes settings, for the servers started from now on. */
    public void configure(Map<String, String> settings) {
        var _ = new Settings(settings);
        ClusterFile.update(dir, file -> file.settings.putAll(settings));
    }

    /**
     * The processes started from now on get no sessions of their own. Linux may divide busy cores evenly among sessions, which
     * leaves little to one that holds all the clients of many servers.
     */
    public void keepInStartersSession() {
        ClusterFile.update(dir, file -> file.inStartersSession = true);
    }

    /** More JVM flags, for the processes started from now on. */
    public void jvmFlags(List<String> flags) {
        ClusterFile.update(dir, file -> file.jvmFlags = flags);
    }

    /** From their next start, servers and clients reach this server here: at a proxy for {@link #listenAddress}. */
    public void advertise(String name, String address) {
        ClusterFile.update(dir, file -> file.node(name).advertise = address);
    }

    /**
     * From its next start, the process runs under a command that executes it in place, such as {@code taskset -c 3}.
     */
    public void prefix(String name, List<String> command) {
        ClusterFile.update(dir, file -> {
            if (name.equals(GATEWAY)) {
                file.gatewayPrefix = command;
            } else {
                file.node(name).prefix = command;
            }
        });
    }

    /** Starts whatever is not running, and returns when every server is up and every range serves. */
    public void start() {
        List<Starting> started = processes.launch(LocalCluster::everyProcess);
        try {
            Readiness.await(dir, started, names(), PATIENCE);
        } catch (LaunchException e) {
            if (!read().founded) {
                kill();
            }
            throw e;
        }
        ClusterFile.update(dir, file -> file.founded = true);
    }

    /** Starts a stopped server with whatever its folder holds. Returns once it listens, which is before it serves. */
    public void startNode(String name) {
        processes.launch(_ -> List.of(name)).forEach(started -> started.awaitListening(PATIENCE));
    }

    /** Starts more servers, and gives their names once they have joined. Data moves to them afterwards. */
    public List<String> add(int count) {
        List<String> added = new ArrayList<>();
        Readiness.await(
                dir,
                processes.launch(file -> {
                    requireCount(count, file.nodes.size());
                    added.addAll(addNodes(file, count));
                    return added;
                }),
                added,
                PATIENCE);
        return added;
    }

    /** Waits until these servers are up and every range serves, or throws with what is wrong. */
    public void awaitServing(List<String> names, Duration patience) {
        Readiness.await(dir, List.of(), names, patience);
    }

    /** Stops every process cleanly. */
    public void stop() {
        processes.end(everyProcess(read()), false);
    }

    /** Stops every process with SIGKILL. */
    public void kill() {
        processes.end(everyProcess(read()), true);
    }

    /** Lets the server hand over its work, and waits until it has gone. */
    public void stopNode(String name) {
        processes.end(List.of(name), false);
    }

    /** Sends SIGKILL, and waits until the server has gone. */
    public void killNode(String name) {
        processes.end(List.of(name), true);
    }

    /** Empty unless it is running. Never a stranger that has been given its old pid. */
    public Optional<ProcessHandle> process(String name) {
        return processes.find(read(), name);
    }

    /** Throws unless it is running. */
    public long pid(String name) {
        return process(name)
                .orElseThrow(() -> new LaunchException(name + " is not running"))
                .pid();
    }

    public Path dir() {
        return dir;
    }

    public List<String> names() {
        return read().names();
    }

    /** The server's data, and nothing else. */
    public Path folder(String name) {
        return dir.resolve(read().node(name).name);
    }

    public Path log(String name) {
        return processes.log(name);
    }

    public String zone(String name) {
        return read().node(name).zone;
    }

    public String listenAddress(String name) {
        return read().node(name).listen;
    }

    /** Null unless the cluster was made with metrics. */
    public @Nullable String metricsAddress(String name) {
        return read().node(name).metrics;
    }

    /** Every server's advertised address. */
    public List<String> addresses() {
        return read().addresses();
    }

    /** The gateway's URL, without a final slash. */
    public String http() {
        return read().http;
    }

    public String resp() {
        return read().resp;
    }

    /** A new client, which the caller closes. */
    public MeanderClient connect() {
        return MeanderClient.connect(clientOptions(), Security.none().withPeerCheck(peerCheck()));
    }

    /** Names a copy of the folder that runs in its place. A client cannot tell the two apart, so it asks at each connection. */
    Supplier<Optional<String>> peerCheck() {
        return processes.watchForCopy(read());
    }

    /**
     * For a client of this cluster and no other, though another may have its ports while it is stopped. If its folders
     * do not name it, because it is new or of an old release, only the servers that run can be trusted.
     *
     * @throws MeanderException if none does, or if a copy of the folder runs in its place
     */
    public ClientOptions clientOptions() {
        ClusterFile file = read();
        List<String> running = file.nodes.stream()
                .filter(node -> processes.find(file, node.name).isPresent())
                .map(node -> node.advertise)
                .toList();
        if (running.isEmpty()) {
            processes.clashWithCopy(file).ifPresent(why -> {
                throw new MeanderException(ErrorCode.UNAVAILABLE, why);
            });
        }
        long id = JoinedFile.clusterOfMost(dir, file.names());
        if (id != 0) {
            return ClientOptions.of(file.addresses()).withCluster(id);
        }
        if (running.isEmpty()) {
            throw new MeanderException(ErrorCode.UNAVAILABLE, "cannot reach the cluster: none of its servers runs");
        }
        return ClientOptions.of(running);
    }

    private ClusterFile read() {
        return ClusterFile.read(dir);
    }

    private static List<String> everyProcess(ClusterFile file) {
        return Stream.concat(file.names().stream(), Stream.of(GATEWAY)).toList();
    }

    private static void requireCount(int more, int existing) {
        if (more < 1 || more > MAX_NODES - existing) {
            throw new IllegalArgumentException(
                    "the number of servers must be from 1 to " + (MAX_NODES - existing) + ", not " + more);
        }
    }

    /** Adds all or, if a port is taken, none. */
    private static List<String> addNodes(ClusterFile file, int count) {
        int before = file.nodes.size();
        int port = file.nextPort;
        try {
            for (int i = 0; i < count; i++) {
                String name = file.addNode().name;
                Processes.requireFree(name, Processes.ports(file, name), Duration.ZERO);
            }
        } catch (RuntimeException e) {
            file.nodes.subList(before, file.nodes.size()).clear();
            file.nextPort = port;
            throw e;
        }
        return file.names().subList(before, before + count);
    }
}
