package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Versions;
import dev.meander.protocol.Wire;
import dev.meander.server.Node;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.cluster.Host;
import dev.meander.server.cluster.Refusals;
import dev.meander.server.config.NodeConfig;
import dev.meander.server.config.Settings;
import dev.meander.server.recovery.SetAside;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimDisk;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.SimSetAside;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A computer with a disk, and the server that runs on it from time to time. */
public final class Machine {
    private record Running(SimLoop loop, SimDisk disk, Node node) {}

    public final Computer computer;
    public final SimDisk.Drive drive = new SimDisk.Drive();
    /** The id of each disk that it has run on. */
    final Set<Long> disks = new TreeSet<>();

    private final World world;
    private final SimNetwork network;
    private final Supplier<ClusterMap> everKnown;
    private NodeConfig config;
    private @Nullable Running running;
    private int outages = 1;
    private Consumer<Machine> onStart = _ -> {};
    private BiConsumer<Machine, String> onRefusal = (machine, reason) -> {
        throw new Violation("server refuses to run", machine + ": " + reason);
    };
    /** A server may give up its disk only if that has gone back in time, has been drained, or a recovery has run. */
    boolean mayRebuild;
    /** Another disk has had its name, so it may be given up too, but only once no range names it. */
    boolean mayBeWrittenOff;
    /** Its disk has gone back in time. */
    boolean restored;
    /** Likewise, or a disk that it has set aside since. */
    boolean everRestored;
    /** The end of its log has been unreadable, so its replicas may need unanimous elections. */
    boolean torn;

    /** Starts out stopped. */
    Machine(World world, SimNetwork network, Computer computer, NodeConfig config, Supplier<ClusterMap> everKnown) {
        this.everKnown = everKnown;
        this.world = world;
        this.network = network;
        this.computer = computer;
        this.config = config;
    }

    public boolean up() {
        return running != null;
    }

    public String zone() {
        return config.zone();
    }

    public SimLoop loop() {
        return requireNonNull(running).loop;
    }

    public Node node() {
        return requireNonNull(running).node;
    }

    public Host host() {
        return node().host();
    }

    /** None while it is down. */
    public List<Host.LocalRange> ranges() {
        return up() ? host().ranges() : List.of();
    }

    /** Stops nest: the server runs again once each has had its {@link #start}. */
    public void stop(boolean powerLoss) {
        outages++;
        if (running != null) {
            world.trace(() -> computer + (powerLoss ? " loses power" : " is killed"));
            var _ = everKnown.get();
            running.node.counters().forEach(world::count);
            running.disk.fail();
            network.kill(running.loop, powerLoss);
            running = null;
        }
    }

    public void start() {
        if (--outages > 0) {
            return;
        }
        SimLoop loop = new SimLoop(computer);
        SimDisk disk = new SimDisk(loop, drive);
        Node node;
        try {
            node = new Node(config, loop, network.attach(loop), disk, new Owner(loop));
        } catch (ClusterVersion.UnfitBuildException e) {
            network.kill(loop, false);
            outages++;
            onRefusal.accept(this, e.toString());
            start();
            return;
        }
        running = new Running(loop, disk, node);
        node.start();
        disks.add(node.host().self().getId());
        world.trace(() -> computer + " starts as node " + node.host().self().getId());
        configure(config.settings());
        onStart.accept(this);
    }

    /** The cluster versions that it has from its next start. */
    public Versions build() {
        return config.versions();
    }

    /** For its later starts. A server that refuses to run is started again once {@code onRefusal} has been told why. */
    public void install(Versions build, Consumer<Machine> onStart, BiConsumer<Machine, String> onRefusal) {
        this.onStart = onStart;
        this.onRefusal = onRefusal;
        reconfigure(zone(), config.found(), config.settings(), build);
    }

    /** For its later starts, none of which founds a cluster. */
    public void configure(Settings settings) {
        reconfigure(zone(), false, settings, config.versions());
    }

    /** From its next start. */
    public void setZone(String zone) {
        reconfigure(zone, config.found(), config.settings(), config.versions());
    }

    private void reconfigure(String zone, boolean found, Settings settings, Versions build) {
        config = new NodeConfig(
                config.name(), zone, config.listen(), config.advertise(), config.join(), found, settings, build);
    }

    /** Pauses the running process until the result is run. */
    public Runnable pause() {
        SimLoop paused = loop();
        paused.pause();
        return paused::resume;
    }

    /** The process lives on, but its disk finishes nothing more. */
    public void failSync() {
        requireNonNull(running).disk.fail();
    }

    /** Only while it is stopped. */
    public void wipe() {
        drive.image = new DiskImage();
        drive.setAside.clear();
        forgetTheDisksPast();
    }

    /** Only while it is stopped. */
    public void restore(DiskImage copy) {
        drive.image = copy;
        expectRebuild();
    }

    /** It has gone back in time, and so may give up its disk. */
    public void expectRebuild() {
        mayRebuild = true;
        restored = true;
        everRestored = true;
    }

    boolean isDamaged() {
        return drive.image.isDamaged(Span.ALL);
    }

    private void forgetTheDisksPast() {
        mayRebuild = false;
        mayBeWrittenOff = false;
        restored = false;
        torn = false;
    }

    private boolean isNamedByARange() {
        return everKnown.get().routes(Span.ALL).stream()
                .anyMatch(route -> Wire.replicaOn(route.range(), host().self().getId()) != 0);
    }

    @Override
    public String toString() {
        return computer.name();
    }

    private final class Owner implements Node.Owner {
        private final SimLoop loop;

        Owner(SimLoop loop) {
            this.loop = loop;
        }

        @Override
        public void rebuild(String reason) {
            if (!loop.alive()) {
                return;
            }
            if (!mayRebuild && (!mayBeWrittenOff || isNamedByARange())) {
                throw new Violation("sound disk given up", computer + ": " + reason);
            }
            world.count("disk.given-up");
            stop(false);
            drive.setAside();
            forgetTheDisksPast();
            world.after(world.between(10 * MILLIS, 2 * SECONDS), Machine.this::start);
        }

        @Override
        public SetAside setAside() {
            return new SimSetAside(loop, drive);
        }

        @Override
        public void refuse(String reason) {
            if (reason.startsWith(Refusals.DRAINED)) {
                // The operator adds it anew, with an empty folder.
                rebuild(reason);
                return;
            }
            onRefusal.accept(Machine.this, reason);
            if (loop.alive()) {
                stop(false);
                world.after(10 * MILLIS, Machine.this::start);
            }
        }
    }
}
