package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;

import com.google.common.collect.Maps;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.RangeDescriptor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Ends a run by wiping or damaging any number of disks and setting others back to copies from earlier in the run, so that writes
 * really are lost. After a recovery, every item whose last write is still on some disk must be served.
 */
public final class Disaster {
    private record Stored(ItemName name, long version) {}

    private final SimCluster cluster;
    private final World world;
    private final SpanSet damaged = new SpanSet();
    private final Map<Machine, DiskImage> copies = new HashMap<>();

    public Disaster(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
    }

    /** Copies one disk, or all at the same instant, whatever is going on. */
    public void takeCopies() {
        List<Machine> chosen = world.chance(0.1) ? cluster.machines : List.of(world.pick(cluster.machines));
        chosen.forEach(machine -> copies.put(machine, machine.drive.image.copy()));
    }

    /** No fault is in force, and the history has been checked. */
    public void strike() {
        world.count("disaster.struck");
        Aftermath.checkDisks(cluster);
        SimClient client = cluster.addClient(options -> options);
        Set<Item> before = everything(client);
        List<Machine> machines = cluster.running();
        List<RangeDescriptor> ranges = cluster.ranges(Span.ALL);
        Machine spared = world.pick(machines);
        double share = world.random().nextDouble(0.3, 1);
        boolean blackout = world.chance(0.3);
        List<Machine> stopped = machines.stream()
                .filter(machine -> blackout || (machine != spared && world.chance(share)))
                .toList();
        stopped.forEach(machine -> machine.stop(true));
        stopped.stream()
                .filter(machine -> machine != spared && (!blackout || world.chance(share)))
                .forEach(machine -> spoil(machine, ranges));
        Set<Stored> left = new HashSet<>();
        machines.forEach(machine -> machine.drive.image.rows(Span.GROUND).forEach((row, value) -> {
            if (GroundRows.isItem(row.name)) {
                left.add(new Stored(new ItemName(row.name), Rows.version(value, 0)));
            }
        }));
        machines.forEach(machine -> machine.mayRebuild = true);
        stopped.forEach(Machine::start);
        world.runFor(world.between(SECONDS, 20 * SECONDS));

        Operator operator = new Operator(cluster);
        operator.recover();
        Aftermath.checkDisks(cluster);
        Map<Name, Item> after = Maps.uniqueIndex(everything(client), Name::of);
        for (Item item : before) {
            Item served = after.get(Name.of(item));
            boolean fleeting = item.timeLeft() != null
                    && Details.isFleeting(item.timeLeft().toMillis());
            boolean owed = (!fleeting || served != null)
                    && left.contains(new Stored(Name.of(item).stored(), item.version()));
            world.count(owed ? "disaster.items-owed" : "disaster.items-lost");
            if (owed
                    && !isSame(item, served)
                    && !(served == null && isKeptAsUnsure(item, operator, ranges))
                    && !mayHaveChanged(Name.of(item), served != null)) {
                throw new Violation("copy not used", item + " was on a disk, and is not served" + cluster.describe());
            }
        }
    }

    /** A bad block may have hidden its delete. Unless its home can rule that out, its last row belongs in the file. */
    private boolean isKeptAsUnsure(Item item, Operator operator, List<RangeDescriptor> before) {
        ItemName name = Name.of(item).stored();
        return operator.unsureRows.stream()
                .anyMatch(row -> ItemName.of(row.getName()).equals(name)
                        && row.getVersion() == item.version()
                        && damaged.contains(name.groundKey(row.getCell()))
                        && wasRevived(name.groundKey(row.getCell()), before)
                        && wasRevived(name.homeKey(), before));
    }

    private boolean wasRevived(Key key, List<RangeDescriptor> before) {
        long epoch = Ids.epochOf(cluster.rangeOf(key).getGeneration());
        return before.stream().allMatch(range -> Ids.epochOf(range.getGeneration()) < epoch);
    }

    /** The time left differs from one read to the next. */
    private static boolean isSame(Item item, @Nullable Item served) {
        return item.timeLeft() == null ? item.equals(served) : served != null && served.version() == item.version();
    }

    /**
     * An old copy of a home may hold a write that the cluster had dropped, and whose outcome stayed unknown. Only a delete
     * or a near deadline lets the item be missing.
     */
    private boolean mayHaveChanged(Name name, boolean present) {
        return cluster.history.mayYetHappen(name).stream()
                .anyMatch(change -> present || change.isDelete() || Details.isFleeting(change.details.ttlMillis()));
    }

    private void spoil(Machine machine, List<RangeDescriptor> ranges) {
        DiskImage copy = copies.get(machine);
        if (world.chance(0.2)) {
            Span keys = Wire.span(world.pick(ranges));
            world.trace(() -> "DISASTER damages " + keys + " on " + machine);
            if (!machine.drive.image.rows(keys).isEmpty()) {
                damaged.add(keys);
            }
            machine.drive.damage(keys);
        } else if (copy != null && world.chance(0.6)) {
            world.trace(() -> "DISASTER restores " + machine);
            machine.restore(copy);
        } else {
            world.trace(() -> "DISASTER wipes " + machine);
            machine.wipe();
        }
    }

    private Set<Item> everything(SimClient client) {
        SimClient.Result result = client.readNow(Question.search(new Area.Circle(new Point(0, 0), 21_000_000)));
        if (result.error() != null) {
            throw new Violation("liveness", "no answer: " + result.error() + cluster.describe());
        }
        return result.hits().stream().map(Hit::item).collect(Collectors.toSet());
    }
}
