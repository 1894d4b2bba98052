package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.server.recovery.coordinator.RecoveryException;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies every disk within a barrier, amid the run's load and faults, and ends the run by restoring those copies. The
 * cluster must then have exactly the items that a search found within the barrier, without a salvage.
 */
public final class SnapshotDrill {
    /** Those that lose no disk, and do not wait for writes or repairs. */
    private static final List<Fault> FAULTS = List.of(
            Fault.KILL,
            Fault.CLEAN_STOP,
            Fault.POWER_LOSS,
            Fault.BLACKOUT,
            Fault.PAUSE,
            Fault.SUSPEND,
            Fault.ISOLATION,
            Fault.PARTITION,
            Fault.BAD_WEATHER,
            Fault.CLOCK_JUMP,
            Fault.SLOW_DISK,
            Fault.NEW_SERVER);

    private final SimCluster cluster;
    private final World world;
    private final Map<Machine, DiskImage> copies = new HashMap<>();

    /** Null unless the barrier has held, and a search within it has been answered. */
    private @Nullable Set<Item> owed;

    public SnapshotDrill(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
    }

    /** The barrier may be left in force, to lapse. */
    public void takeCopies(Nemesis nemesis) {
        BarrierCommands script = new BarrierCommands(cluster);
        SimClient client = cluster.addClient(options -> options);
        try {
            long id = script.begin(world.between(5, 120));
            Set<Item> first = lasting(client);
            List<Machine> order = new ArrayList<>(cluster.machines);
            Collections.shuffle(order, world.random());
            long longestGap = world.pick(List.of(MILLIS, 300 * MILLIS, 5 * SECONDS));
            for (Machine machine : order) {
                if (world.chance(0.3)) {
                    nemesis.inject(world.pick(FAULTS));
                }
                world.runFor(world.between(0, longestGap));
                copies.put(machine, machine.drive.image.copy());
            }
            if (world.chance(0.1)) {
                world.count("snapshots.script-died");
                return;
            }
            Set<Item> last = lasting(client);
            script.end(id);
            if (first != null && last != null && !first.equals(last)) {
                throw new Violation("barrier", "these changed within it: " + Sets.symmetricDifference(first, last));
            }
            owed = first != null ? first : last;
        } catch (RecoveryException e) {
            world.count("snapshots.refused");
        }
    }

    /** No fault is in force, and the history has been checked. */
    public void restore() {
        if (owed == null) {
            return;
        }
        world.count("snapshots.restored");
        String cursor = cursorOf(Feed.ofAllLayers());
        List<Machine> machines = cluster.running();
        machines.forEach(machine -> machine.stop(true));
        // No message of a real connection outlives both its ends.
        world.runFor(SimNetwork.LATEST_NANOS);
        for (Machine machine : machines) {
            machine.wipe();
            if (copies.containsKey(machine)) {
                machine.restore(copies.get(machine));
            }
            machine.mayRebuild = true;
        }
        machines.forEach(Machine::start);
        world.runFor(world.between(SECONDS, world.pick(List.of(10 * SECONDS, 150 * SECONDS))));

        Operator operator = new Operator(cluster);
        operator.salvages = false;
        Findings findings = operator.recover();
        Aftermath.checkDisks(cluster);
        Set<Item> served = lasting(cluster.addClient(options -> options));
        if (served == null) {
            throw new Violation("liveness", "no answer after the restore" + cluster.describe());
        }
        if (!served.equals(owed) || findings.gone().count() + findings.setBack().count() > 0) {
            throw new Violation(
                    "snapshots restored", "these differ: " + Sets.symmetricDifference(owed, served) + "; " + findings);
        }
        if (cursor != null && cursorOf(Feed.ofAllLayers().after(cursor)) != null) {
            throw new Violation("snapshots restored", "a cursor from after the barrier goes on");
        }
    }

    /** Null if the call fails. */
    private @Nullable String cursorOf(Feed feed) {
        CompletableFuture<ChangePage> page =
                cluster.addClient(options -> options).client.changes(feed);
        cluster.await("a page of the feed", 60, page::isDone);
        return page.isCompletedExceptionally() ? null : page.join().cursor();
    }

    /** All items that never expire. Null if the search fails. */
    private static @Nullable Set<Item> lasting(SimClient client) {
        SimClient.Result result = client.readNow(Question.search(new Area.Circle(new Point(0, 0), 21_000_000)));
        return result.error() != null
                ? null
                : result.hits().stream()
                        .map(Hit::item)
                        .filter(item -> item.timeLeft() == null)
                        .collect(toSet());
    }
}
