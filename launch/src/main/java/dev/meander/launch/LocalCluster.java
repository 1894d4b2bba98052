package dev.meander.launch;

import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.launch.ClusterFile.Entry;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.StatusRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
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
    private static final Duration CLEAN_STOP = Duration.ofSeconds(20);
    private static final Set<String> RUNNING_STATES = Set.of("up", "full", "draining", "drained");

    private final Path dir;

    private LocalCluster(Path dir) {
        this.dir = dir.toAbsolutePath().normalize();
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
            requireFree(GATEWAY, ports(file, GATEWAY), Duration.ZERO);
            addNodes(file, nodes);
        });
        return cluster;
    }

    /** Changes settings, for the servers started from now on. */
    public void configure(Map<String, String> settings) {
        var _ = new Settings(settings);
        ClusterFile.update(dir, file -> file.settings.putAll(settings));
    }

    /** More JVM flags, for the processes started from now on. */
    public void jvmFlags(List<String> flags) {
        ClusterFile.update(dir, file -> file.jvmFlags = flags);
    }

    /** From their next start, servers and clients reach this server here: at a proxy for {@link #listenAddress}. */
    public void advertise(String name, String address) {
        ClusterFile.update(dir, file -> file.node(name).advertise = address);
    }

    /** From its next start, the process runs under a command that executes it in place, such as {@code taskset -c 3}. */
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
        List<Starting> started = launch(LocalCluster::everyProcess);
        try {
            await(started, names(), PATIENCE);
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
        launch(_ -> List.of(name)).forEach(started -> started.awaitListening(PATIENCE));
    }

    /** Starts more servers, and gives their names once they have joined. Data moves to them afterwards. */
    public List<String> add(int count) {
        List<String> added = new ArrayList<>();
        await(
                launch(file -> {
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
        await(List.of(), names, patience);
    }

    /** Stops every process cleanly. */
    public void stop() {
        end(everyProcess(read()), false);
    }

    /** Stops every process with SIGKILL. */
    public void kill() {
        end(everyProcess(read()), true);
    }

    /** Lets the server hand over its work, and waits until it has gone. */
    public void stopNode(String name) {
        end(List.of(name), false);
    }

    /** Sends SIGKILL, and waits until the server has gone. */
    public void killNode(String name) {
        end(List.of(name), true);
    }

    /** Empty unless it is running. Never a stranger that has been given its old pid. */
    public Optional<ProcessHandle> process(String name) {
        return process(read(), name);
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
        return dir.resolve("logs").resolve(name + ".log");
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
        return MeanderClient.connect(ClientOptions.of(addresses()));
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
                requireFree(name, ports(file, name), Duration.ZERO);
            }
        } catch (RuntimeException e) {
            file.nodes.subList(before, file.nodes.size()).clear();
            file.nextPort = port;
            throw e;
        }
        return file.names().subList(before, before + count);
    }

    private static List<String> ports(ClusterFile file, String name) {
        if (name.equals(GATEWAY)) {
            return List.of(file.http.substring("http://".length()), file.resp);
        }
        Entry node = file.node(name);
        return node.metrics == null ? List.of(node.listen) : List.of(node.listen, node.metrics);
    }

    private static void requireFree(String name, List<String> addresses, Duration patience) {
        for (String address : addresses) {
            if (!Starting.poll(patience, () -> Ports.isFree(address))) {
                throw new LaunchException(name + " needs " + address + ", which another program is using. Stop that"
                        + " program or, for a new cluster, choose other ports with --port");
            }
        }
    }

    private static String mark(ClusterFile file, String name) {
        return name + "@" + file.id;
    }

    private Optional<ProcessHandle> process(ClusterFile file, String name) {
        return Jvm.find(name.equals(GATEWAY) ? file.gatewayPid : file.node(name).pid, mark(file, name));
    }

    private List<Starting> launch(Function<ClusterFile, List<String>> choose) {
        List<Starting> started = new ArrayList<>();
        ClusterFile.update(dir, file -> {
            List<String> stopped = choose.apply(file).stream()
                    .filter(name -> process(file, name).isEmpty())
                    .toList();
            // A process that was killed a moment ago may still hold its port.
            stopped.forEach(name -> requireFree(name, ports(file, name), Duration.ofSeconds(5)));
            stopped.forEach(name -> started.add(launch(file, name)));
        });
        return started;
    }

    private Starting launch(ClusterFile file, String name) {
        Path log = log(name);
        long logStart = log.toFile().length();
        String mark = mark(file, name);
        List<String> flags = new ArrayList<>(List.of(Jvm.heapFlag(file.nodes.size() + 1)));
        flags.addAll(file.jvmFlags);
        Process process;
        if (name.equals(GATEWAY)) {
            List<String> args = List.of(
                    "--join=" + String.join(",", file.addresses()),
                    "--http=" + ports(file, name).getFirst(),
                    "--resp=" + file.resp);
            process = Jvm.start(mark, file.gatewayPrefix, flags, GatewayProcess.class, args, log);
            file.gatewayPid = process.pid();
        } else {
            Entry node = file.node(name);
            process = Jvm.start(mark, node.prefix, flags, ServerProcess.class, serverArguments(file, node), log);
            node.pid = process.pid();
        }
        return new Starting(name, process, log, logStart);
    }

    private List<String> serverArguments(ClusterFile file, Entry node) {
        List<String> args = new ArrayList<>(List.of(
                "--name=" + node.name,
                "--zone=" + node.zone,
                "--dir=" + dir.resolve(node.name),
                "--listen=" + node.listen,
                "--advertise=" + node.advertise));
        boolean founder = !file.founded && node.name.equals(file.names().getFirst());
        args.add(founder ? "--init" : "--join=" + String.join(",", file.addresses()));
        if (node.metrics != null) {
            args.add("--metrics=" + node.metrics);
        }
        file.settings.forEach((key, value) -> args.add("--set=" + key + "=" + value));
        return args;
    }

    private void await(List<Starting> started, List<String> names, Duration patience) {
        started.forEach(process -> process.awaitListening(patience));
        AtomicReference<String> wrong = new AtomicReference<>("");
        try (MeanderClient client =
                MeanderClient.connect(ClientOptions.of(addresses()).withTimeout(Duration.ofSeconds(2)))) {
            boolean serving = Starting.poll(patience, () -> {
                started.forEach(Starting::requireAlive);
                wrong.set(whyNotServing(client, names));
                return "".equals(wrong.get());
            });
            if (!serving) {
                throw new LaunchException("the cluster does not serve after " + patience.toSeconds() + " s: "
                        + wrong.get() + ". The logs are in " + dir.resolve("logs"));
            }
        }
    }

    private static String whyNotServing(MeanderClient client, List<String> names) {
        ClusterStatus status;
        try {
            status = client.control(ControlRequest.newBuilder()
                            .setStatus(StatusRequest.newBuilder().setWithoutRanges(true))
                            .build())
                    .getStatus();
        } catch (MeanderException e) {
            return "no status (" + e.getMessage() + ")";
        }
        List<String> missing = new ArrayList<>(names);
        status.getNodesList().stream()
                .filter(node -> RUNNING_STATES.contains(node.getState()))
                .forEach(node -> missing.remove(node.getName()));
        if (!status.getCurrent() || !status.getServing()) {
            return status.getProblemsCount() == 0
                    ? "some ranges lack replicas or a leader"
                    : status.getProblems(0).getWhat();
        }
        return missing.isEmpty() ? "" : "not up: " + String.join(", ", missing);
    }

    private void end(List<String> names, boolean atOnce) {
        ClusterFile file = read();
        List<String> running =
                names.stream().filter(name -> process(file, name).isPresent()).toList();
        if (!atOnce) {
            running.forEach(name -> process(file, name).ifPresent(ProcessHandle::destroy));
            Starting.poll(
                    CLEAN_STOP,
                    () -> running.stream().allMatch(name -> process(file, name).isEmpty()));
        }
        running.forEach(name -> process(file, name).ifPresent(ProcessHandle::destroyForcibly));
        // A dying process loses its command line first, and its ports and file locks last.
        for (String name : running) {
            if (!Starting.poll(
                    CLEAN_STOP,
                    () -> process(file, name).isEmpty()
                            && ports(file, name).stream().allMatch(Ports::isFree))) {
                throw new LaunchException(name + " was killed, but has not given up " + ports(file, name));
            }
        }
        ClusterFile.update(dir, latest -> {
            for (String name : names) {
                if (process(latest, name).isPresent()) {
                    continue;
                }
                if (name.equals(GATEWAY)) {
                    latest.gatewayPid = null;
                } else {
                    latest.node(name).pid = null;
                }
            }
        });
    }
}
