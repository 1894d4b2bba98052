package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.SECONDS;

import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Once faults have stopped: everything must finish, every client must be served, and the history must be right. */
public final class Aftermath {
    private static final long PATIENCE_SECONDS = 180;
    private static final double LEAST_DEGREES = 1e-6;

    private final SimCluster cluster;
    private final World world;
    private final RoutingCheck routing;

    public Aftermath(SimCluster cluster, RoutingCheck routing) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.routing = routing;
    }

    public void check(List<Town> towns) {
        check(towns, new Feeds(cluster), false, () -> {});
    }

    /** {@code withDetours} adds a {@link DetourCheck} after all others. The finale is outside the history. */
    public void check(List<Town> towns, Feeds feeds, boolean withDetours, Runnable finale) {
        try {
            recover(towns);
            feeds.finish();
            if (withDetours) {
                new DetourCheck(cluster, towns).run();
            }
        } finally {
            // A wrong answer is the better clue, so it takes the place of any failure that may have followed from it.
            world.count("check.items-owed", cluster.history.check());
            world.count("check.changes-owed", cluster.history.checkFeeds());
            world.count("check.visits-owed", cluster.history.checkWatches());
        }
        finale.run();
        cluster.running().forEach(machine -> machine.stop(false));
    }

    private void recover(List<Town> towns) {
        cluster.await(
                "every call to end",
                PATIENCE_SECONDS,
                () -> cluster.clients.stream().allMatch(client -> client.running() == 0));
        LostDisks.recoverIfNeeded(cluster);
        new RestCheck(cluster).awaitRest(PATIENCE_SECONDS);
        routing.start();
        world.runFor(RoutingCheck.STALE_NANOS + SECONDS);
        for (SimClient client : cluster.clients) {
            Town town = world.pick(towns);
            Edit edit = Edit.put(new Name("probes", client.computer.name()), town.place());
            served(client, client.writeNow(edit).error());
            SimClient.Result result = client.readNow(Question.search(town.circle()));
            served(client, result.excused() ? null : result.error());
        }
        checkDisks(cluster);
        cluster.history.rest(world.now());
        cluster.await(
                "every server to count as caught up",
                PATIENCE_SECONDS,
                () -> cluster.running().stream()
                        .allMatch(machine -> machine.host().hasCaughtUp()));

        SimClient client = cluster.addClient(options -> options);
        Area globe = new Area.Circle(new Point(0, 0), 21_000_000);
        Set<Item> found = search(client, globe, new Area.Box(-90, -180, 90, 180));
        Set<Item> exported = items(client, client.readNow(Question.export(List.of())));
        if (!found.equals(exported)) {
            throw new Violation("homes agree with the ground", "a search gave " + found + ", an export " + exported);
        }
    }

    /** Once the cluster has come to rest. */
    static void checkDisks(SimCluster cluster) {
        RestCheck rest = new RestCheck(cluster);
        DiskCheck disks = new DiskCheck(cluster);
        cluster.await(
                "every change to reach all disks",
                PATIENCE_SECONDS,
                () -> disks.ready() && rest.unrest().isEmpty());
        disks.check();
        PieceCheck.check(cluster);
    }

    /** Tiny pages may outlast a short retention. The area's bounds are then searched in halves, which must succeed. */
    private Set<Item> search(SimClient client, Area area, Area.Box bounds) {
        SimClient.Result result = client.readNow(Question.search(area));
        double height = bounds.north() - bounds.south();
        double width = bounds.east() - bounds.west();
        if (!result.excused() || width < LEAST_DEGREES) {
            return items(client, result);
        }
        double lat = bounds.south() + height / 2;
        double lon = bounds.west() + width / 2;
        List<Area.Box> halves = width > height
                ? List.of(
                        new Area.Box(bounds.south(), bounds.west(), bounds.north(), lon),
                        new Area.Box(bounds.south(), lon, bounds.north(), bounds.east()))
                : List.of(
                        new Area.Box(bounds.south(), bounds.west(), lat, bounds.east()),
                        new Area.Box(lat, bounds.west(), bounds.north(), bounds.east()));
        return halves.stream()
                .flatMap(half -> search(client, half, half).stream())
                .collect(Collectors.toSet());
    }

    private Set<Item> items(SimClient client, SimClient.Result result) {
        served(client, result.error());
        // Items that expire may do so between two reads.
        return result.hits().stream()
                .map(hit -> hit.item().withoutGeometry())
                .filter(item -> item.timeLeft() == null)
                .collect(Collectors.toSet());
    }

    private void served(SimClient client, @Nullable MeanderException error) {
        if (error != null) {
            throw new Violation(
                    "liveness", client.computer + " is still not served: " + error.getMessage() + cluster.describe());
        }
    }
}
