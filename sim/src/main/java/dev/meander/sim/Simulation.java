package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.client.ClientOptions;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.sim.cluster.Aftermath;
import dev.meander.sim.cluster.Disaster;
import dev.meander.sim.cluster.Fault;
import dev.meander.sim.cluster.Feeds;
import dev.meander.sim.cluster.LaggingSurvivor;
import dev.meander.sim.cluster.LeaseCheck;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Meddler;
import dev.meander.sim.cluster.Nemesis;
import dev.meander.sim.cluster.Rollout;
import dev.meander.sim.cluster.RoutingCheck;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.cluster.SnapshotDrill;
import dev.meander.sim.cluster.StandbyDrill;
import dev.meander.sim.load.Workload;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed's run: form a cluster, load it while faults and rebalancing go on, heal it, and check everything. */
public final class Simulation {
    private static final long MAX_EVENTS = 20_000_000;

    /** Of the runs with faults, one in so many mixes two builds. */
    private static final int ONE_UPGRADE_IN = 8;

    /** One run in so many drops layers. */
    private static final int ONE_DROPPING_IN = 5;

    /** Of the runs with faults, one in so many takes snapshots of all disks within a barrier, and ends by restoring them. */
    private static final int ONE_DRILL_IN = 7;

    /** One run in so many has consumers of the change feed. */
    private static final int ONE_FOLLOWED_IN = 3;

    /** One run in so many has an archive. None of them mixes two builds. */
    private static final int ONE_ARCHIVED_IN = 12;

    /** One run in so many has a standby. Likewise. */
    private static final int ONE_MIRRORED_IN = 12;

    /** One run in so many has request keys. None of them mixes two builds. */
    private static final int ONE_KEYED_IN = 4;

    /** One run in so many is followed by a {@link HistoryChurn}, in a cluster of its own. */
    private static final int ONE_CHURN_IN = 23;

    /** Seeds from here on have a load that is heavy on filters, unless they mix two builds. */
    static final long FIRST_FILTERING = 1_000_000_000_000L;

    /** Seeds from here on have shapes instead, with the same exception. */
    static final long FIRST_SHAPING = 2 * FIRST_FILTERING;

    /** Seeds from here on also have searches with an order or a route. */
    static final long FIRST_RANKING = 4 * FIRST_FILTERING;

    /** Seeds from here on have indexes by field, with that exception, and one in four has shapes too. */
    static final long FIRST_INDEXING = 5 * FIRST_FILTERING;

    /** The failure is null when every check passed. */
    public record Result(
            long seed,
            long fingerprint,
            NavigableMap<String, Long> counts,
            @Nullable Throwable failure) {}

    private final World world;
    private final Profile profile;
    private final SimCluster cluster;

    private Simulation(World world) {
        this.world = world;
        this.profile = Profile.draw(world);
        SimNetwork network = new SimNetwork(world, profile.linkBufferBytes());
        network.setWeather(new SimNetwork.Weather(profile.latencyNanos(), 0, 0));
        this.cluster = new SimCluster(world, network, new Settings(profile.settings()), profile.zones());
    }

    public static Result run(long seed, @Nullable PrintStream trace) {
        World world = new World(seed, trace);
        world.limitEvents(MAX_EVENTS);
        Throwable failure = null;
        try {
            new Simulation(world)
                    .run(
                            seed % ONE_UPGRADE_IN == 0,
                            seed % ONE_DROPPING_IN == 3,
                            seed % ONE_DRILL_IN == 2,
                            seed % ONE_FOLLOWED_IN == 1,
                            seed % ONE_KEYED_IN == 2,
                            seed % ONE_ARCHIVED_IN == 5,
                            seed % ONE_MIRRORED_IN == 11,
                            seed >= FIRST_FILTERING && seed < FIRST_SHAPING,
                            seed >= FIRST_SHAPING && (seed < FIRST_INDEXING || seed % 4 == 3),
                            seed >= FIRST_RANKING,
                            seed >= FIRST_INDEXING);
            if (seed % ONE_CHURN_IN == 11) {
                world.count("run.history-churn");
                new HistoryChurn(seed).run();
            }
        } catch (AssertionError | RuntimeException e) {
            failure = e;
        }
        world.count("run.events", world.events());
        world.count("run.seconds", world.now() / SECONDS);
        return new Result(seed, world.fingerprint(), world.counts(), failure);
    }

    private void run(
            boolean upgrading,
            boolean dropping,
            boolean drilling,
            boolean followed,
            boolean keyed,
            boolean archived,
            boolean mirrored,
            boolean filtering,
            boolean shaping,
            boolean ranking,
            boolean indexing) {
        world.trace(profile::toString);
        RoutingCheck routing = new RoutingCheck(cluster);
        Rollout rollout = upgrading && !profile.faults().isEmpty() ? new Rollout(cluster) : null;
        cluster.startServers(profile.servers());
        cluster.machines.forEach(machine -> machine.drive.syncNanos = profile.syncNanos());
        if (profile.settings().containsKey(Setting.MEMORY_MB.key)) {
            for (Machine machine : cluster.machines) {
                // From all of the megabyte down to a few rows' worth.
                machine.drive.indexBytes = world.pick(List.of(0L, 500_000L, 900_000L, 1_000_000L, 2_000_000L));
                machine.drive.blockRows = (int) world.between(1, 8);
            }
        }
        boolean calm = profile.faults().isEmpty();
        if (profile.formFirst() || calm) {
            cluster.await("the cluster to form", 60, cluster::fullyReplicated);
        }
        // The founder must get its first write onto its disk, for nobody will tell it to found the cluster again.
        world.runFor(SECONDS);
        for (int i = 0; i < profile.clients(); i++) {
            cluster.addClient(options -> bend(options, calm), world.chance(0.2) ? world.pick(cluster.machines) : null);
        }
        if (calm) {
            forbidFailures();
            routing.start();
        }
        Workload workload = new Workload(
                world,
                List.copyOf(cluster.clients),
                profile.restNanos(),
                profile.settings().containsKey(Setting.MEMORY_MB.key));
        Meddler meddler = new Meddler(cluster, profile.orders(), workload::groundKey, profile.orderGapNanos());
        Nemesis nemesis = new Nemesis(cluster, meddler, workload.towns(), profile.longestFaultNanos());
        LeaseCheck leases = new LeaseCheck(cluster);
        boolean frayed = !calm && world.chance(0.3);
        Disaster disaster = new Disaster(cluster);
        boolean disastrous = !calm && world.chance(0.15);
        leases.start();
        if (shaping && rollout == null) {
            workload.startShapes();
        }
        if (ranking && rollout == null) {
            workload.startRanking();
        }
        if (indexing && rollout == null) {
            workload.startIndexes();
        }
        workload.start();
        if (keyed) {
            workload.startKeys();
        }
        if (dropping) {
            workload.startFairs();
            if (rollout == null) {
                cluster.history.demandOneCut();
            }
        }
        Feeds feeds = new Feeds(cluster);
        if (filtering && rollout == null) {
            workload.startFiltering();
            feeds.filterBy(Stream.generate(() -> workload.filter(2)).limit(8));
        }
        if (followed) {
            feeds.start(workload.towns(), profile.durationNanos() / 2, calm);
        }
        if (archived) {
            feeds.startArchive(profile.durationNanos() / 2);
        }
        StandbyDrill standby = mirrored ? new StandbyDrill(cluster, workload, profile.longestFaultNanos()) : null;
        meddler.start();
        for (long end = world.now() + profile.durationNanos(); world.now() < end; ) {
            world.runFor(world.random().nextLong(2 * profile.faultGapNanos()));
            if (!calm) {
                nemesis.inject(world.pick(profile.faults()));
            }
            if (rollout != null) {
                rollout.step();
            }
            if (standby != null) {
                standby.step();
            }
            if (disastrous) {
                disaster.takeCopies();
            }
            if (frayed && world.chance(0.3)) {
                nemesis.inject(Fault.FRAYED_LINKS);
            }
        }
        if (standby != null && world.chance(0.5)) {
            standby.finish(false);
        } else if (standby != null) {
            feeds.alsoAtTheEnd(() -> standby.finish(true));
        }
        SnapshotDrill drill = new SnapshotDrill(cluster);
        if (drilling && !calm && !disastrous) {
            drill.takeCopies(nemesis);
        }
        world.runFor(world.between(MILLIS, profile.faultGapNanos()));
        workload.stop();
        feeds.stop();
        meddler.stop();
        nemesis.repairAll();
        leases.stop();
        world.trace(() -> "FAULTS END");
        new Aftermath(cluster, routing).check(workload.towns(), feeds, frayed, () -> {
            routing.stop();
            if (disastrous) {
                disaster.strike();
            } else if (!calm && !drilling && world.chance(0.2)) {
                new LaggingSurvivor(cluster, workload.towns()).strike();
            }
            drill.restore();
        });
    }

    private ClientOptions bend(ClientOptions options, boolean calm) {
        return options.withHedging(world.chance(0.7))
                .withPageBytes(world.chance(0.3) ? options.pageBytes() : (int) world.between(50, 5000))
                .withTimeout(
                        calm || world.chance(0.6) ? options.timeout() : Duration.ofMillis(world.between(200, 20_000)));
    }

    /** Rebalancing alone may delay a call, but never fail it. */
    private void forbidFailures() {
        world.count("run.without-faults");
        cluster.clients.forEach(client -> client.onFailure(error -> {
            throw new Violation(
                    "failure without a fault", error.code() + ": " + error.getMessage() + cluster.describe());
        }));
    }
}
