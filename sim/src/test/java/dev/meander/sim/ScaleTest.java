package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.geo.Key;
import dev.meander.server.rollback.DiskPeers;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Computer;
import dev.meander.wire.Members;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScaleTest {
    @Test
    void nothingCostsAFifthMoreAmong400ServersThanAmong24() {
        Map<String, Double> small = new Costs(24).measure();
        Map<String, Double> large = new Costs(400).measure();

        assertThat(large)
                .allSatisfy((what, cost) -> assertThat(cost)
                        .as(what)
                        .isPositive()
                        .isLessThan((what.equals(Costs.LINKS) ? 2 : 1.2) * requireNonNull(small.get(what))));
    }

    /** Each run also starts clients, loses a zone and a server under load, checks its history and holds a barrier. */
    @Test
    void threeTimesTheServersDoNotCostEachMuchMore() {
        List<Meter.Reading> small = run(24);
        List<Meter.Reading> large = run(72);

        String first = "after the restart";
        assertThat(in(large, first).ranges()).isGreaterThan(2 * in(small, first).ranges());
        assertThat(in(large, first).meanLinks()).isLessThan(2 * in(small, first).meanLinks());
        // In that phase the planner is still spreading the preset ranges, which takes a larger cluster longer.
        for (String phase : List.of("under load", "after its return", "after the barrier")) {
            assertThat(in(large, phase).meanMessages())
                    .as(phase)
                    .isLessThan(1.2 * in(small, phase).meanMessages());
        }
    }

    private static List<Meter.Reading> run(int servers) {
        return Scale.run(servers, 5 * servers, 10, new PrintStream(OutputStream.nullOutputStream()));
    }

    private static Meter.Reading in(List<Meter.Reading> readings, String phase) {
        return readings.stream()
                .filter(reading -> reading.phase().equals(phase))
                .findAny()
                .orElseThrow();
    }

    @Test
    void homesThatNeverAskedARangeRefuseItsWritesFiveSecondsAfterItsMajorityIsLost() {
        Stage stage = new Stage(1, 24, PresetRanges.SETTINGS);
        List<Edit> items = fill(stage);
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        Edit item = items.stream()
                .filter(each -> Stream.of(ground(stage, each), home(stage, each), control)
                                .flatMap(List::stream)
                                .distinct()
                                .count()
                        == 9)
                .findFirst()
                .orElseThrow();
        Machine leader = stage.leader(Stage.key(item.name(), requireNonNull(item.place())));
        ground(stage, item).stream().filter(machine -> machine != leader).forEach(machine -> machine.stop(true));
        stage.world.runFor(5 * SECONDS);

        assertThat(stage.client.writeNow(item).error())
                .isNotNull()
                .extracting(error -> error.code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private static List<Machine> ground(Stage stage, Edit item) {
        return stage.cluster.holders(stage.cluster.rangeOf(Stage.key(item.name(), requireNonNull(item.place()))));
    }

    private static List<Machine> home(Stage stage, Edit item) {
        return stage.cluster.holders(stage.cluster.rangeOf(item.name().stored().homeKey()));
    }

    /** Five ground ranges and a home for each server. Returns their items. */
    static List<Edit> fill(Stage stage) {
        int servers = stage.cluster.machines.size();
        List<Town> towns = Stream.generate(() -> new Town(stage.world, Town.onEarth(stage.world), 10_000, 0))
                .limit(servers)
                .toList();
        List<Edit> items = PresetRanges.restartWith(stage.cluster, 5 * servers, towns);
        stage.rest();
        stage.client.write(items, outcomes -> assertThat(outcomes).allMatch(outcome -> outcome.error() == null));
        stage.cluster.await("the items", 30, () -> stage.client.running() == 0);
        stage.world.runFor(5 * SECONDS);
        stage.rest();
        return items;
    }

    /** Messages that leave for one computer in the same turn share a packet. */
    private record Traffic(long messages, long packets, long bytes) {}

    /** Each server has the same ranges and load, whatever their number. */
    private static final class Costs {
        /** Among few servers, peers that are chosen for different jobs are often the same. */
        static final String LINKS = "links that an idle server uses";

        private static final int CALLS_PER_SERVER = 5;
        private static final int MEASURED_SECONDS = 3;
        private static final int RESTARTS = 2;

        private final Map<String, Double> costs = new TreeMap<>();
        private final SimCluster cluster;
        private final SteadyLoad load;
        private final int servers;

        Costs(int servers) {
            Stage stage = new Stage(1, servers, PresetRanges.SETTINGS);
            this.servers = servers;
            this.cluster = stage.cluster;
            this.load = new SteadyLoad(stage.world, stage.client, fill(stage));
        }

        Map<String, Double> measure() {
            Traffic idle = traffic(0, 0);
            costs.put("messages of an idle server", (double) idle.messages / servers / MEASURED_SECONDS);
            note("a move", traffic(CALLS_PER_SERVER, 0), idle);
            note("a search", traffic(0, CALLS_PER_SERVER), idle);
            assertThat(load.takeFailures()).isEmpty();

            load.run(0, 0);
            awaitSteadyTokens();
            List<Machine> control = cluster.holders(cluster.rangeOf(Key.CONTROL));
            cluster.machines.reversed().stream()
                    .filter(machine -> !control.contains(machine))
                    .limit(RESTARTS)
                    .forEach(this::restart);
            return costs;
        }

        private Traffic traffic(int moves, int searches) {
            load.run(moves * servers, searches * servers);
            cluster.world.runFor(SECONDS);
            MessageCounts counts = new MessageCounts(cluster);
            Set<List<Computer>> links = new HashSet<>();
            Set<List<Object>> packets = new HashSet<>();
            Runnable stop = cluster.network.tap((from, to, message) -> {
                links.add(List.of(from, to));
                if (!message.hasMapReply()) {
                    packets.add(List.of(from, to, cluster.world.now()));
                }
            });
            cluster.world.runFor(MEASURED_SECONDS * SECONDS);
            stop.run();
            costs.putIfAbsent(LINKS, (double) links.size() / servers);
            LongSummaryStatistics all = new LongSummaryStatistics();
            Map<String, LongSummaryStatistics> byKind = counts.finish();
            // Its size follows the planner's moves, of which every server hears, and not the calls.
            byKind.remove("map_reply");
            byKind.values().forEach(all::combine);

            return new Traffic(all.getCount(), packets.size(), all.getSum());
        }

        private void note(String call, Traffic loaded, Traffic idle) {
            double calls = (double) CALLS_PER_SERVER * servers * MEASURED_SECONDS;
            costs.put("messages of " + call, (double) (loaded.messages - idle.messages) / calls);
            costs.put("packets of " + call, (double) (loaded.packets - idle.packets) / calls);
            costs.put("bytes of " + call, (double) (loaded.bytes - idle.bytes) / calls);
        }

        /** A server also changes its witness token when a move gives it a new peer, and the load has set off moves. */
        private void awaitSteadyTokens() {
            Map<Computer, Long> tokens = new HashMap<>();
            long[] changedNanos = {cluster.world.now()};
            Runnable stop = cluster.network.tap((from, _, message) -> {
                long token = message.getPeer().getStartsMet();
                if (message.hasPeer() && requireNonNullElse(tokens.put(from, token), token) != token) {
                    changedNanos[0] = cluster.world.now();
                }
            });
            cluster.await("the moves to end", 60, () -> cluster.world.now() - changedNanos[0] > 3 * SECONDS);
            stop.run();
        }

        /** A server is disturbed if it is asked about the disk, or changes its witness token. */
        private void restart(Machine machine) {
            Map<Computer, Long> tokens = new HashMap<>();
            Set<Computer> disturbed = new HashSet<>();
            Runnable stop = cluster.network.tap((from, to, message) -> {
                long token = message.getPeer().getStartsMet();
                if (message.hasPeer() && tokens.computeIfAbsent(from, _ -> token) != token) {
                    disturbed.add(from);
                }
                if (from == machine.computer && message.getPeer().getHello()) {
                    disturbed.add(to);
                }
            });
            machine.stop(true);
            cluster.world.runFor(SECONDS);
            machine.start();
            cluster.await("it to catch up", 30, () -> machine.host().hasCaughtUp());
            cluster.world.runFor(SECONDS);
            stop.run();
            // Scaled to the mean server, since the few that are restarted may have more peers or fewer.
            double meanPeers =
                    cluster.machines.stream().mapToInt(Costs::peers).average().orElseThrow();
            costs.merge(
                    "servers disturbed by a restart",
                    disturbed.size() * meanPeers / peers(machine) / RESTARTS,
                    Double::sum);
        }

        private static int peers(Machine machine) {
            List<Members> groups = machine.ranges().stream()
                    .map(local -> local.hint().getRange().getMembers())
                    .toList();
            DiskPeers peers = DiskPeers.of(
                    machine.host().self().getId(), groups, machine.host().map());
            return peers.voters().size() + peers.watchers().size();
        }
    }
}
