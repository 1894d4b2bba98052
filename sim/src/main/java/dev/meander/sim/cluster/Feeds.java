package dev.meander.sim.cluster;

import com.google.common.collect.Sets;
import dev.meander.client.ErrorCode;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.server.config.Setting;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Clause;
import dev.meander.sim.check.Following;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Read;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.check.Watching;
import dev.meander.sim.load.Archivist;
import dev.meander.sim.load.Follower;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.Town;
import dev.meander.sim.load.Watcher;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.transfer.archive.Archiver;
import dev.meander.wire.Server;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Random consumers of the change feed and callers of watches, and what must hold of them once the faults have ended. */
public final class Feeds {
    private final SimCluster cluster;
    private final World world;
    private final List<Follower> followers = new ArrayList<>();
    private final List<Watcher> watchers = new ArrayList<>();

    private @Nullable Archivist archive;
    private Runnable other = () -> {};
    private List<List<Clause>> conditions =
            List.of(List.of(), List.of(new Clause("n", ">", 1.0)), List.of(new Clause("s", Clause.IS_NULL, "")));

    public Feeds(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
    }

    /** They begin at any time within so long. */
    public void start(List<Town> towns, long withinNanos, boolean calm) {
        cluster.history.unfoldMostWrites();
        for (long i = world.between(2, 5); i > 0; i--) {
            Town town = world.pick(towns);
            Area area = world.chance(0.6) ? null : world.chance(0.7) ? town.circle() : town.box();
            List<String> layers =
                    world.pick(List.of(List.of(), List.of(), List.of("bikes"), List.of("fair0", "shops")));
            int slices = world.pick(List.of(1, 1, 2, 3));
            Following.Terms terms =
                    new Following.Terms(layers, area, world.random().nextInt(slices), slices, world.chance(0.5));
            Follower follower = new Follower(world, cluster.history, List.copyOf(cluster.clients), terms);
            followers.add(follower);
            world.after(world.between(1, withinNanos), () -> follower.follow(calm));
            for (long k = world.between(1, 4); k > 0; k--) {
                Watcher watcher =
                        new Watcher(world, cluster.history, List.copyOf(cluster.clients), watchOf(towns, layers));
                double quitting = world.pick(List.of(0.0, 0.002, 0.05));
                watchers.add(watcher);
                world.after(world.between(1, withinNanos), () -> watcher.follow(calm, quitting));
            }
        }
    }

    /** An archive of the cluster, through these clients, that has yet to be started. */
    public static Archivist archivist(
            SimCluster cluster, List<SimClient> clients, int shares, Archiver.Schedule schedule) {
        Supplier<LongStream> clocks = () -> Stream.concat(
                        cluster.machines.stream().map(machine -> machine.computer),
                        clients.stream().map(client -> client.computer))
                .mapToLong(Computer::wallMicros);
        return new Archivist(cluster.world, cluster.history, clients, clocks, shares, schedule);
    }

    /** It begins at any time within so long. */
    public void startArchive(long withinNanos) {
        Archiver.Schedule schedule = new Archiver.Schedule(
                Duration.ofSeconds(world.pick(List.of(1, 5, 3600))), Duration.ofSeconds(world.pick(List.of(10, 3600))));
        archive = archivist(cluster, List.copyOf(cluster.clients), world.pick(List.of(1, 1, 2)), schedule);
        archive.crashWith(world.pick(List.of(0.0, 0.01, 0.1)));
        world.after(world.between(1, withinNanos), archive::start);
    }

    private Watching.Terms watchOf(List<Town> towns, List<String> layers) {
        List<Area> areas = Stream.generate(() -> world.pick(towns))
                .map(town -> world.chance(0.6) ? town.circle() : town.shape())
                .limit(world.between(1, 8))
                .toList();
        Question search = new Question(Read.Kind.SEARCH, areas.getFirst(), layers, null, 0, false, true);
        if (world.chance(0.4)) {
            return new Watching.Terms(
                    search,
                    areas.stream().filter(area -> !(area instanceof Area.Box)).toList());
        }
        List<Clause> where = world.pick(conditions);
        return new Watching.Terms(search.with(new Read.Terms(where, null, null)), List.of());
    }

    /** Each watch of a search that starts from now on has one of these filters. */
    public void filterBy(Stream<Clause> filters) {
        conditions = filters.map(List::of).toList();
    }

    /** Has another reader of the changes catch up and be judged, along with these. */
    public void alsoAtTheEnd(Runnable finish) {
        other = finish;
    }

    public void stop() {
        followers.forEach(Follower::stop);
        watchers.forEach(Watcher::stop);
    }

    /** Each must get the rest of its changes, and those must leave the items that an export gives. */
    public void finish() {
        other.run();
        if (archive != null) {
            archive.catchUp();
            archive.kill();
            archive.judge(12);
            for (String note : archive.notes()) {
                if (note.startsWith("The changes have a gap") && !isExplained(note)) {
                    throw new Violation("liveness", "the archive says: " + note + cluster.describe());
                }
            }
        }
        for (Follower follower : followers) {
            MeanderException error = follower.catchUp();
            if (error == null) {
                compareWithExport(follower.given());
            }
            excuse("a feed", error);
        }
        for (Watcher watcher : watchers) {
            excuse("a watch", watcher.catchUp());
        }
    }

    private void excuse(String caller, @Nullable MeanderException error) {
        if (error != null
                && (error.code() != ErrorCode.CURSOR_EXPIRED || !isExplained(String.valueOf(error.getMessage())))) {
            throw new Violation("liveness", caller + " cannot go on: " + error.getMessage() + cluster.describe());
        }
    }

    /** Each cause of an expiry needs an event that explains it. */
    private boolean isExplained(String expiry) {
        Set<String> events = world.counts().keySet();
        if (events.contains("recovery.runs") || cluster.settings.nanos(Setting.HISTORY_RETENTION_MS) < world.now()) {
            return true;
        }
        boolean droppedAmidUpgrade =
                events.contains("upgrade.switched") && cluster.history.names().contains(new Name("fair0", "f0"));
        boolean lostADisk = events.contains("disk.restored")
                || cluster.map().servers().stream().anyMatch(server -> server.getState() != Server.State.ACTIVE);
        return (expiry.contains("has a gap") && droppedAmidUpgrade) || (expiry.contains("no server has") && lostADisk);
    }

    private void compareWithExport(Following feed) {
        if (feed.terms.area() != null) {
            return;
        }
        world.count("feed.compared");
        SimClient.Result export = cluster.clients.getLast().readNow(Question.export(feed.terms.layers()));
        Set<Item> stored =
                lasting(export.hits().stream().map(Hit::item).filter(item -> feed.terms.wants(Name.of(item))));
        Set<Item> replayed = lasting(feed.replay().values().stream());
        Set<Item> wrong =
                feed.terms.snapshot() ? Sets.symmetricDifference(replayed, stored) : Sets.difference(replayed, stored);
        if (!wrong.isEmpty()) {
            throw new Violation("feed: leaves the items", feed + " and an export differ in " + wrong);
        }
    }

    /** The others may expire between two reads. */
    private static Set<Item> lasting(Stream<Item> items) {
        return items.filter(item -> item.timeLeft() == null).collect(Collectors.toSet());
    }
}
