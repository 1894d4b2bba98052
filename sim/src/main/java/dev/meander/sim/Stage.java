package dev.meander.sim;

import static com.google.common.base.Verify.verify;

import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Versions;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Aftermath;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.RestCheck;
import dev.meander.sim.cluster.RoutingCheck;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DrainRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A formed cluster in three zones, with one client and one town, for a scripted scenario. */
final class Stage {
    final World world;
    final SimCluster cluster;
    final SimClient client;
    final Town town;

    Stage(long seed, int servers, Map<String, String> settings) {
        this(seed, servers, new Settings(settings));
    }

    Stage(long seed, int servers, Settings settings) {
        this(seed, servers, settings, _ -> {});
    }

    /** {@code equip} is given each machine before it first starts. */
    Stage(long seed, int servers, Settings settings, Consumer<Machine> equip) {
        world = new World(seed, null);
        cluster = new SimCluster(world, new SimNetwork(world, 4 << 20), settings, 3);
        cluster.equip(equip);
        cluster.startServers(servers);
        rest();
        client = cluster.addClient(options -> options.withPageBytes(200));
        town = new Town(world, new Point(48.85, 2.35), 2000, 0.1);
    }

    /** Its servers have no newer cluster version than this. */
    static Stage atVersion(int version, long seed, int servers, Map<String, String> settings) {
        return new Stage(
                seed,
                servers,
                new Settings(settings),
                machine -> machine.install(new Versions(version, version), _ -> {}, (_, _) -> {}));
    }

    /** With one letter for each server's zone. */
    static Stage inZones(long seed, String zones) {
        Iterator<String> next = List.of(zones.split("")).iterator();
        return new Stage(seed, zones.length(), new Settings(Map.of()), machine -> machine.setZone(next.next()));
    }

    static Name bike(int number) {
        return new Name("bikes", "b" + number);
    }

    static Key key(Name name, Point place) {
        return name.stored().groundKey(place.cell());
    }

    /** Has clients take a lease on its holder's word, so that no witness hides the loss of another rule. */
    static Message withoutWitnesses(Message message) {
        return message.toBuilder().clearLease().clearNewLease().build();
    }

    void rest() {
        new RestCheck(cluster).awaitRest(180);
    }

    void put(Name name, Point place) {
        save(Edit.put(name, place));
    }

    void save(Edit edit) {
        MeanderException error = client.writeNow(edit).error();
        if (error != null) {
            throw new Violation("liveness", "a write failed: " + error);
        }
    }

    void populate(int bikes) {
        IntStream.range(0, bikes).forEach(number -> put(bike(number), town.place()));
    }

    Machine leader(Key key) {
        return cluster.running().stream()
                .filter(machine -> machine.ranges().stream()
                        .anyMatch(local -> local.leading()
                                && Wire.span(local.hint().getRange()).contains(key)))
                .findAny()
                .orElseThrow();
    }

    /** The planner is free to change it again. */
    void lead(Key key, Machine leader) {
        long range = cluster.rangeOf(key).getId();
        cluster.await(leader + " to lead", 10, () -> {
            cluster.order(Order.newBuilder()
                    .setRange(range)
                    .setLead(leader.host().self().getId()));
            return leader.ranges().stream()
                    .anyMatch(
                            local -> local.leading() && local.hint().getRange().getId() == range);
        });
        world.runFor(500 * World.MILLIS);
    }

    void split(Key key) {
        cluster.await("a split", 30, () -> {
            RangeDescriptor range = cluster.rangeOf(key);
            Order.Split.Builder split = Order.Split.newBuilder().addKeys(Wire.of(key));
            cluster.order(Order.newBuilder().setRange(range.getId()).setSplit(split));
            return Wire.span(range).start().equals(key);
        });
    }

    /** Moves the key's range onto exactly these three servers. The planner is free to move it off again. */
    void place(Key key, List<Machine> targets) {
        List<Long> wanted =
                targets.stream().map(machine -> machine.host().self().getId()).toList();
        cluster.await("a move to " + targets, 60, () -> {
            RangeDescriptor range = cluster.rangeOf(key);
            List<Long> held =
                    Wire.replicas(range.getMembers()).stream().map(Ids::nodeOf).toList();
            List<Long> missing =
                    wanted.stream().filter(node -> !held.contains(node)).toList();
            List<Long> extra =
                    held.stream().filter(node -> !wanted.contains(node)).toList();
            if (!missing.isEmpty()) {
                Order.Move.Builder move =
                        Order.Move.newBuilder().setAdd(missing.getFirst()).setRemove(extra.getFirst());
                cluster.order(Order.newBuilder().setRange(range.getId()).setMove(move));
            }
            return extra.isEmpty();
        });
    }

    /**
     * Losing the planner's orders does not stop those for the ranges that its own server leads. So this hands those ranges to other
     * servers.
     */
    void leadNothingBesideThePlanner() {
        Machine planner = leader(Key.CONTROL);
        long self = planner.host().self().getId();
        cluster.await("the planner's server to lead nothing else", 60, () -> {
            List<RangeDescriptor> led = planner.ranges().stream()
                    .filter(local -> local.leading())
                    .map(local -> local.hint().getRange())
                    .filter(range -> !Wire.span(range).contains(Key.CONTROL))
                    .toList();
            for (RangeDescriptor range : led) {
                long other = range.getMembers().getVotersList().stream()
                        .map(Ids::nodeOf)
                        .filter(node -> node != self)
                        .findFirst()
                        .orElseThrow();
                cluster.order(Order.newBuilder().setRange(range.getId()).setLead(other));
            }
            return led.isEmpty();
        });
    }

    /** Likewise for every home. One may split, or finish an earlier move, meanwhile. */
    void placeHomes(List<Machine> targets) {
        int rounds = 0;
        do {
            verify(++rounds < 100, "too many rounds of placing the homes");
            cluster.ranges(Span.HOMES).forEach(home -> place(Wire.span(home).start(), targets));
            world.runFor(2 * World.SECONDS);
        } while (!cluster.ranges(Span.HOMES).stream().allMatch(home -> targets.containsAll(cluster.holders(home))));
    }

    /** Moves the key's range onto servers that hold none of it now. */
    void moveAway(Key key) {
        List<Machine> holders = cluster.holders(cluster.rangeOf(key));
        place(
                key,
                cluster.running().stream()
                        .filter(machine -> !holders.contains(machine))
                        .limit(3)
                        .toList());
    }

    void drainAndStop(Machine machine) {
        long end = world.now() + 600 * World.SECONDS;
        do {
            world.runFor(100 * World.MILLIS);
            verify(world.now() < end, "the drain of %s never ends", machine);
        } while (!isDrained(machine));
        machine.stop(true);
    }

    /** Also asks for that. */
    boolean isDrained(Machine machine) {
        return await(client.client.control(ControlRequest.newBuilder()
                        .setDrain(DrainRequest.newBuilder().setName(machine.toString()))
                        .build()))
                .getDrain()
                .getDone();
    }

    /** Stops within a tenth of a millisecond of the condition, for a moment that the usual wait would run past. */
    void runExactlyUntil(String what, long seconds, BooleanSupplier condition) {
        for (long end = world.now() + seconds * World.SECONDS;
                !condition.getAsBoolean();
                world.runFor(World.MILLIS / 10)) {
            verify(world.now() < end, "waited %s s for %s", seconds, what);
        }
    }

    <T> T await(CompletableFuture<T> call) {
        cluster.await("an answer", 30, call::isDone);
        return call.join();
    }

    /** What `status` says is wrong. */
    List<String> problems() {
        CompletableFuture<ClusterStatus> status = client.client.status();
        cluster.await("a status", 11, status::isDone);
        return status.join().getProblemsList().stream()
                .map(ClusterStatus.Problem::getWhat)
                .toList();
    }

    /** The checks that end every run. Returns the run's counts. */
    Map<String, Long> finish() {
        new Aftermath(cluster, new RoutingCheck(cluster)).check(List.of(town));
        return world.counts();
    }
}
