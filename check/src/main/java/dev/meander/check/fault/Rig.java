package dev.meander.check.fault;

import dev.meander.check.history.Event.BrokenLink;
import dev.meander.check.load.Tasks;
import dev.meander.launch.LaunchException;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The check's own cluster, behind proxies, and what can be done to its processes. */
public final class Rig implements AutoCloseable {
    /** Ranges so small and restless that a few thousand items keep them splitting, moving and merging. */
    private static final Map<String, String> SETTINGS =
            Map.of("range.max-items", "120", "range.hot-writes", "150", "merge.after-ms", "2000");

    private static final String MEMORY = "memory.mb";
    private static final int HEAP_MEGABYTES = 512;
    private static final List<String> HEAP = List.of("-Xmx" + HEAP_MEGABYTES + "m");

    /**
     * The check's own process is the clients, the network and the stopwatch. Servers that are short of processor time must not take its
     * share, or a call is late for a reason that is not being tested.
     */
    private static final List<String> BELOW_THE_CHECK = List.of("nice", "-n", "4");

    /** How far the proxies' ports are above the cluster's. */
    private static final int PROXY_PORTS = 100;

    private static final int STANDBY_PORTS = 185;
    private static final int SPARE_PORTS = 190;
    private static final int STRAY_PORTS = 195;

    public final LocalCluster cluster;
    private final List<LocalCluster> clusters = new CopyOnWriteArrayList<>();
    private final Switchboard switchboard = new Switchboard();
    private final List<String> servers = new ArrayList<>();
    private final Thread onExit;
    private final int port;
    private final long memoryMegabytes;
    private final @Nullable Clocks clocks;

    public Rig(Path dir, int nodes, int port, Map<String, String> settings, List<FaultKind> faults) throws IOException {
        Map<String, String> all = new HashMap<>(SETTINGS);
        if (faults.contains(FaultKind.TOO_MUCH_DATA)) {
            all.put(MEMORY, "32");
        }
        all.putAll(settings);
        this.port = port;
        cluster = LocalCluster.create(dir, nodes, port, all, true);
        cluster.jvmFlags(HEAP);
        cluster.keepInStartersSession();
        clusters.add(cluster);
        long memory = Long.parseLong(all.getOrDefault(MEMORY, "0"));
        memoryMegabytes = memory == 0 ? HEAP_MEGABYTES / 2 : memory;
        clocks = faults.stream().anyMatch(FaultKind::needsCompiler) ? new Clocks(dir.resolve("clocks")) : null;
        onExit = new Thread(() -> {
            clusters.forEach(LocalCluster::kill);
            // The commands that it runs, of which an archive would never end.
            ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
        });
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    public void open() {
        cluster.names().forEach(this::putBehindProxy);
        cluster.start();
    }

    private void putBehindProxy(String server) {
        int proxy = port == 0 ? 0 : port + PROXY_PORTS + cluster.names().indexOf(server);
        cluster.advertise(server, switchboard.front(server, cluster.listenAddress(server), proxy));
        servers.add(server);
        List<String> prefix = new ArrayList<>(BELOW_THE_CHECK);
        if (clocks != null) {
            prefix.addAll(clocks.prefix(server));
        }
        cluster.prefix(server, prefix);
    }

    Clocks clocks() {
        return Objects.requireNonNull(clocks);
    }

    /** So much data gives each server three times its {@code memory.mb}, with three copies of it. */
    public long megabytesBeyondMemory() {
        return memoryMegabytes * servers.size();
    }

    /** Those in service. */
    List<String> servers() {
        return List.copyOf(servers);
    }

    List<String> zoneOf(String server) {
        String zone = cluster.zone(server);
        return servers.stream()
                .filter(other -> cluster.zone(other).equals(zone))
                .toList();
    }

    /** A new server joins, and then comes back at another address: its proxy's. */
    String add() {
        String server = cluster.add(1).getFirst();
        cluster.stopNode(server);
        putBehindProxy(server);
        cluster.startNode(server);
        return server;
    }

    void retire(String server) {
        cluster.stopNode(server);
        servers.remove(server);
    }

    void kill(List<String> victims) {
        victims.forEach(server -> cluster.process(server).ifPresent(ProcessHandle::destroyForcibly));
        victims.forEach(cluster::killNode);
    }

    void start(List<String> stopped) {
        Tasks.atOnce(stopped, cluster::startNode);
    }

    /** Kills the server and deletes its folder. */
    void wipe(String server) {
        kill(List.of(server));
        Folders.delete(cluster.folder(server));
    }

    /** Of a server that is not running, for {@link #restoreDisk}. */
    void copyDisk(String server) {
        Folders.copy(cluster.folder(server), copyOf(server));
    }

    /** Copies a running server's disk as it is at one instant. */
    void snapshot(String server) {
        freeze(List.of(server));
        // Its threads finish the system calls that they are in.
        Tasks.sleep(Duration.ofMillis(150));
        copyDisk(server);
        thaw(List.of(server));
    }

    /** Kills the server and puts the copy in place of its folder. */
    void restoreDisk(String server) {
        wipe(server);
        Folders.move(copyOf(server), cluster.folder(server));
    }

    private Path copyOf(String server) {
        return cluster.folder(server).resolveSibling(server + ".copy");
    }

    /** A second cluster, of one server, to which no fault is done. */
    LocalCluster startSpare() {
        LocalCluster spare = createOther("spare", SPARE_PORTS);
        spare.start();
        return spare;
    }

    /** Likewise, but only while this runs. */
    void withStandby(Consumer<LocalCluster> action) {
        runOther(createOther("standby", STANDBY_PORTS), action);
    }

    /** While this runs, an empty cluster of one server has the address of a server that is down. */
    void withStrayAt(String server, Consumer<LocalCluster> action) {
        LocalCluster stray = createOther("stray", STRAY_PORTS);
        String name = stray.names().getFirst();
        stray.advertise(name, cluster.addresses().get(cluster.names().indexOf(server)));
        switchboard.divert(server, stray.listenAddress(name));
        runOther(stray, action);
        switchboard.divert(server, cluster.listenAddress(server));
    }

    private void runOther(LocalCluster other, Consumer<LocalCluster> action) {
        other.start();
        action.accept(other);
        other.kill();
        clusters.remove(other);
        Folders.delete(other.dir());
    }

    private LocalCluster createOther(String folder, int ports) {
        LocalCluster other = LocalCluster.create(
                cluster.dir().resolveSibling(folder), 1, port == 0 ? 0 : port + ports, Map.of(), false);
        clusters.add(other);
        other.jvmFlags(HEAP);
        other.keepInStartersSession();
        return other;
    }

    void freeze(List<String> victims) {
        signal("-STOP", victims);
    }

    void thaw(List<String> victims) {
        signal("-CONT", victims);
    }

    private void signal(String signal, List<String> victims) {
        // The shell's own kill is there even where no such program is installed.
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill \"$@\"", "sh", signal));
        victims.forEach(server -> command.add(Long.toString(cluster.pid(server))));
        try {
            if (!victims.isEmpty()
                    && new ProcessBuilder(command).start().onExit().join().exitValue() != 0) {
                throw new LaunchException("could not send " + signal + " to " + victims);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Replaces any earlier cut. Clients can still reach a server that has lost its peers, which is when it could give a
     * stale answer.
     */
    void cut(BiPredicate<String, String> blocks) {
        cutAny((from, to) ->
                !from.equals(BrokenLink.CLIENTS) && !to.equals(BrokenLink.CLIENTS) && blocks.test(from, to));
    }

    /** Also asks about {@link BrokenLink#CLIENTS}. */
    void cutAny(BiPredicate<String, String> blocks) {
        Map<String, Long> pids = new HashMap<>();
        servers.forEach(server -> pids.put(server, cluster.pid(server)));
        switchboard.cut(pids, blocks);
    }

    void heal(boolean drop) {
        switchboard.heal(drop);
    }

    @Override
    public void close() {
        try (switchboard) {
            clusters.forEach(LocalCluster::kill);
            Runtime.getRuntime().removeShutdownHook(onExit);
        }
    }
}
