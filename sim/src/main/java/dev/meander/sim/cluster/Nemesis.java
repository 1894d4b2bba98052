package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.Node;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.SimNetwork.Weather;
import dev.meander.sim.world.World;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DrainRequest;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Injects faults, which overlap freely. Most that lose a disk wait until every range has three sound replicas; the rest
 * go through {@link DiskLosses}.
 */
public final class Nemesis {
    private static final long HOUR = 3600 * SECONDS;
    private static final int MAX_SERVERS = 9;
    /** Long enough for every server's peers to have recorded, on their own disks, how far it has got. */
    private static final long WITNESS_NANOS = 5 * SECONDS;

    private final SimCluster cluster;
    private final World world;
    private final SimNetwork network;
    private final Meddler meddler;
    private final Suspensions suspensions;
    private final List<Town> towns;
    private final long longestNanos;
    private final DiskLosses disks;
    private final List<Runnable> repairs = new ArrayList<>();
    /** Few, so that one run meets the same step in many ways. */
    private final List<Predicate<Message>> moments;

    private boolean storm;
    /** A second loss for good could leave a zone, or the whole cluster, without a server to rebuild on. */
    private boolean shrunk;

    public Nemesis(SimCluster cluster, Meddler meddler, List<Town> towns, long longestNanos) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.network = cluster.network;
        this.meddler = meddler;
        this.suspensions = new Suspensions(cluster);
        this.towns = towns;
        this.longestNanos = longestNanos;
        this.disks = new DiskLosses(cluster, this::later);
        this.moments = Stream.generate(() -> world.pick(Ambush.MOMENTS))
                .limit(world.between(1, 5))
                .toList();
    }

    /** Does nothing if the fault is not allowed now. Some faults run the world for a while. */
    public void inject(Fault fault) {
        if (cluster.running().isEmpty() || !allowed(fault)) {
            return;
        }
        Machine victim = world.pick(cluster.running());
        world.count(fault.label());
        world.trace(() -> "FAULT " + fault + " " + victim);
        switch (fault) {
            case KILL -> stop(victim, false);
            case CLEAN_STOP -> cleanStop(victim);
            case POWER_LOSS -> stop(victim, true);
            case BLACKOUT -> {
                cluster.running().forEach(machine -> stop(machine, true));
                leap(world.chance(0.5) ? cluster.computers() : List.of());
            }
            case SITE_OUTAGE -> siteOutage();
            case PAUSE -> pause(anyProcess(victim));
            case SUSPEND ->
                later(suspensions.suspend(world.chance(0.3) ? world.pick(cluster.clients).computer : victim.computer));
            case STUMBLE -> stumble(anyProcess(victim));
            case SLOW_WORK -> later(victim.loop().dawdle());
            case ISOLATION -> later(isolate(victim, world.chance(0.3)));
            case AMBUSH -> ambush();
            case BROKEN_PAIR ->
                later(network.separate(List.of(victim.computer), List.of(world.pick(cluster.machines).computer)));
            case PARTITION, ONE_WAY_PARTITION -> partition(fault == Fault.PARTITION, victim);
            case FRAYED_LINKS -> fray(victim);
            case LAG -> lag(world.pick(cluster.computers()), world.between(2 * MILLIS, 500 * MILLIS));
            case RESETS -> network.resetLinks(world.random().nextDouble());
            case BAD_WEATHER -> storm();
            case CLOCK_JUMP -> leap(world.chance(0.3) ? cluster.computers() : List.of(world.pick(cluster.computers())));
            case SLOW_DISK -> (world.chance(0.3) ? cluster.running() : List.of(victim)).forEach(this::slowDisk);
            case FULL_DISK -> fillDisk(victim, world.chance(0.5) ? 1 : 0);
            case FAILED_SYNC -> failSync(victim);
            case WIPED_DISK -> {
                stop(victim, world.chance(0.5));
                victim.wipe();
            }
            case RECENT_DISK -> recentDisk(victim);
            case OLD_DISK -> oldDisk();
            case WIPE_WHEN_DEGRADED -> {
                degrade(victim);
                disks.wipe(victim);
            }
            case RESTORE_WHEN_DEGRADED -> restoreWhenDegraded(victim);
            case UNMOUNTED_VOLUME -> {
                disks.unmount(victim);
                peerOf(victim).filter(peer -> world.chance(0.7)).ifPresent(disks::unmount);
            }
            case BAD_BLOCK -> {
                degrade(victim);
                disks.damage(victim, someKeys());
            }
            case TORN_LOG -> tearLogs(victim);
            case DEATH -> {
                var _ = disks.doom(victim);
                shrunk = true;
                victim.stop(world.chance(0.5));
            }
            case NEW_SERVER -> cluster.startServers(1);
            case DRAIN -> drain(victim);
            case LOST_MAJORITY -> lostMajority();
        }
    }

    /** Ends every fault that can be ended. */
    public void repairAll() {
        List.copyOf(repairs).forEach(this::repair);
    }

    private boolean allowed(Fault fault) {
        return switch (fault) {
            case FAILED_SYNC, WIPED_DISK, RECENT_DISK, OLD_DISK, LOST_MAJORITY, SITE_OUTAGE -> sound();
            case DEATH, DRAIN -> !shrunk && cluster.machines.size() >= 2 * SimCluster.REPLICAS && sound();
            case NEW_SERVER -> cluster.machines.size() < MAX_SERVERS;
            case BAD_WEATHER -> !storm;
            default -> true;
        };
    }

    private boolean sound() {
        return !disks.anyUnsound() && cluster.fullyReplicated();
    }

    private void later(Runnable repair) {
        repairs.add(repair);
        world.after(world.between(10 * MILLIS, longestNanos), () -> repair(repair));
    }

    private void repair(Runnable repair) {
        if (repairs.remove(repair)) {
            repair.run();
        }
    }

    private void stop(Machine machine, boolean powerLoss) {
        machine.stop(powerLoss);
        later(machine::start);
    }

    /** However far it has got, the server is stopped and started again when the fault ends. */
    private void cleanStop(Machine victim) {
        SimLoop loop = victim.loop();
        Node node = victim.node();
        AtomicBoolean stopped = new AtomicBoolean();
        Runnable stop = () -> {
            if (loop.alive() && stopped.compareAndSet(false, true)) {
                victim.stop(false);
            }
        };
        loop.execute(() -> node.handOver(stop));
        later(() -> {
            stop.run();
            if (stopped.get()) {
                victim.start();
            }
        });
    }

    private SimLoop anyProcess(Machine victim) {
        return world.chance(0.25) ? world.pick(cluster.clients).loop : victim.loop();
    }

    private void pause(SimLoop loop) {
        loop.pause();
        later(loop::resume);
    }

    /** An idle client may not read its clock for many seconds, and must not stumble after the faults have ended. */
    private void stumble(SimLoop loop) {
        loop.stumble(world.between(MILLIS, longestNanos));
        repairs.add(() -> loop.stumble(0));
    }

    /** All by the same amount, as under one bad time server. */
    private void leap(List<Computer> computers) {
        long nanos = world.between(SECONDS, 100 * HOUR) * (world.chance(0.5) ? 1 : -1);
        computers.forEach(computer -> computer.jumpWallClock(nanos));
    }

    private void ambush() {
        later(Ambush.lay(cluster, world.pick(moments), machine -> {
            world.count("fault.ambush-sprung");
            world.trace(() -> "FAULT ambush of " + machine);
            switch (world.random().nextInt(3)) {
                case 0 -> stop(machine, true);
                case 1 -> pause(machine.loop());
                default -> later(isolate(machine, false));
            }
        }));
    }

    private Runnable isolate(Machine victim, boolean fromClients) {
        List<Computer> others = fromClients
                ? cluster.computers()
                : cluster.machines.stream().map(machine -> machine.computer).toList();
        return network.separate(List.of(victim.computer), others);
    }

    /** The two sides need not be everyone, so a third party may still reach both. */
    private void partition(boolean bothWays, Machine victim) {
        List<Computer> some = new ArrayList<>(List.of(victim.computer));
        List<Computer> others = new ArrayList<>();
        double share = world.random().nextDouble(0.5);
        for (Computer computer : cluster.computers()) {
            if (world.chance(0.8)) {
                (world.chance(share) ? some : others).add(computer);
            }
        }
        world.trace(() -> "between " + some + " and " + others);
        if (bothWays) {
            later(network.separate(some, others));
        } else {
            later(world.chance(0.5) ? network.cut(some, others) : network.cut(others, some));
        }
    }

    private void fray(Machine victim) {
        double share = world.random().nextDouble(0.6);
        for (Computer other : cluster.computers()) {
            if (world.chance(share)) {
                later(DetourCheck.breakLink(cluster, victim.computer, other));
            }
        }
    }

    private void lag(Computer computer, long nanos) {
        network.lag(computer, nanos);
        later(() -> network.lag(computer, -nanos));
    }

    private void storm() {
        Weather usual = network.weather();
        storm = true;
        network.setWeather(new Weather(
                usual.latency(), world.random().nextDouble(0.05), world.random().nextDouble(0.3)));
        later(() -> {
            storm = false;
            network.setWeather(usual);
        });
    }

    private void slowDisk(Machine machine) {
        long extra = world.between(5 * MILLIS, 800 * MILLIS);
        machine.drive.syncNanos += extra;
        later(() -> machine.drive.syncNanos -= extra);
    }

    private void fillDisk(Machine machine, int completely) {
        machine.drive.nearlyFull++;
        machine.drive.full += completely;
        later(() -> {
            machine.drive.nearlyFull--;
            machine.drive.full -= completely;
        });
    }

    /** The server runs on for a while, and must acknowledge nothing; then its disk is set aside. */
    private void failSync(Machine victim) {
        Runnable spare = disks.doom(victim);
        victim.failSync();
        later(() -> {
            spare.run();
            victim.stop(false);
            victim.wipe();
            victim.start();
        });
    }

    private void recentDisk(Machine victim) {
        calm();
        DiskImage copy = victim.drive.image.copy();
        world.runFor(world.between(MILLIS, 3 * SECONDS));
        victim.stop(true);
        victim.restore(copy);
        world.runFor(world.between(MILLIS, 3 * SECONDS));
        victim.start();
        calm();
    }

    /** Two replicas take writes alone; then one forgets them, and could elect the third while the other is cut off. */
    private void oldDisk() {
        calm();
        meddler.stop();
        List<Machine> group = cluster.holders(world.pick(cluster.ranges(Span.ALL)));
        Machine forgetful = world.pick(group);
        List<Machine> others =
                group.stream().filter(machine -> machine != forgetful).toList();
        Machine behind = world.pick(others);
        Machine ahead =
                world.pick(others.stream().filter(machine -> machine != behind).toList());
        DiskImage copy = forgetful.drive.image.copy();
        if (!forgetful.up() || world.chance(0.5)) {
            world.runFor(WITNESS_NANOS);
        }
        Runnable reconnect = isolate(behind, true);
        world.runFor(world.between(SECONDS, 5 * SECONDS));
        forgetful.stop(true);
        forgetful.restore(copy);
        Runnable last = isolate(ahead, true);
        network.resetLinks(1);
        reconnect.run();
        forgetful.start();
        world.runFor(world.between(SECONDS, 8 * SECONDS));
        last.run();
        meddler.start();
    }

    /** Any other running server that is listed in a range with this one. */
    private Optional<Machine> peerOf(Machine machine) {
        List<Machine> peers = cluster.ranges(Span.ALL).stream()
                .map(cluster::holders)
                .filter(holders -> holders.contains(machine)
                        || !machine.up()
                        || machine.ranges().isEmpty())
                .flatMap(List::stream)
                .filter(peer -> peer != machine)
                .toList();
        return peers.isEmpty() ? Optional.empty() : Optional.of(world.pick(peers));
    }

    /** Takes one of the machine's peers away in some way, and lets the others go on for a while. */
    private void degrade(Machine machine) {
        peerOf(machine).ifPresent(peer -> {
            switch (world.random().nextInt(5)) {
                case 0 -> stop(peer, world.chance(0.5));
                case 1 -> pause(peer.loop());
                case 2 -> later(isolate(peer, world.chance(0.3)));
                case 3 -> disks.wipe(peer);
                default -> {}
            }
        });
        world.runFor(world.between(MILLIS, longestNanos));
    }

    private void restoreWhenDegraded(Machine victim) {
        degrade(victim);
        disks.restore(victim, () -> {
            world.runFor(world.between(SECONDS, 6 * SECONDS));
            degrade(victim);
        });
    }

    /** Everything, or from some town's ground or some home on. */
    private Span someKeys() {
        Key start = world.chance(0.6)
                ? new Key(world.pick(towns).place().cell(), 0)
                : Key.home(world.random().nextLong(Long.MAX_VALUE));
        Key end = new Key(start.cell() + (1L << world.random().nextInt(58)), 0);
        return world.chance(0.2) ? Span.ALL : new Span(start, end).intersect(Span.ALL);
    }

    /** What is torn was never synced, but for the victim's last batch now and then, while nothing else is wrong. */
    private void tearLogs(Machine victim) {
        boolean synced = world.chance(0.3) && sound();
        if (synced) {
            calm();
        }
        List<Machine> stopped = world.chance(0.4) ? cluster.running() : List.of(victim);
        stopped.forEach(machine -> machine.stop(true));
        for (Machine machine : stopped) {
            machine.drive.image.tearLogTail(synced && machine == victim);
            machine.torn = true;
        }
        if (synced) {
            victim.mayRebuild = true;
            stopped.forEach(Machine::start);
            calm();
        } else {
            stopped.forEach(machine -> later(machine::start));
        }
    }

    private void drain(Machine victim) {
        shrunk = true;
        awaitDrained(victim);
        SimClient client = world.pick(cluster.clients);
        ControlRequest request = ControlRequest.newBuilder()
                .setDrain(DrainRequest.newBuilder().setName(victim.toString()))
                .build();
        client.loop.execute(() -> {
            var _ = client.client.control(request);
        });
    }

    /** Until no range counts on it, a draining server must keep its disk like any other. */
    private void awaitDrained(Machine victim) {
        if (victim.up()
                && cluster.ranges(Span.ALL).stream()
                        .noneMatch(range -> cluster.holders(range).contains(victim))) {
            victim.mayRebuild = true;
        } else {
            world.after(100 * MILLIS, () -> awaitDrained(victim));
        }
    }

    private void lostMajority() {
        calm();
        meddler.stop();
        new MajorityCheck(cluster, world.pick(towns).place()).run();
        meddler.start();
    }

    private void siteOutage() {
        calm();
        meddler.stop();
        new SiteOutage(cluster).run();
        meddler.start();
    }

    private void calm() {
        meddler.stop();
        repairAll();
        // A pause inside a task, or a slow sync, may have only just begun.
        world.runFor(3 * SECONDS);
        LostDisks.recoverIfNeeded(cluster);
        cluster.await("full replication", 120, cluster::fullyReplicated);
        meddler.start();
    }
}
