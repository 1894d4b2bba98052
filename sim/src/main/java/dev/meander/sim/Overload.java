package dev.meander.sim;

import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multisets;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.sim.OpenLoad.Second;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.World;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Hundreds of clients on servers of one slow core, which pay for every message, search and logged byte. Its scenes offer
 * more than the servers can do, or take them away for a while, and say how much still succeeds and how soon all does again.
 */
final class Overload {
    private static final int RANGES_PER_SERVER = 12;
    private static final int NAMES_PER_ITEM = 20;

    // About ten times a real core's, so that few calls fill a server. A refusal costs half of an answer.
    private static final long MESSAGE_NANOS = 250 * MICROS;
    private static final long SEARCH_NANOS = 500 * MICROS;
    private static final long BYTE_NANOS = 20;
    private static final long LOGGED_BYTE_NANOS = 300;
    private static final long CLIENT_MESSAGE_NANOS = 20 * MICROS;

    private static final double NORMAL_SHARE = 0.65;
    private static final int OVERLOAD_SECONDS = 10;

    /** Of an overload, in which queues still fill. */
    private static final int ONSET_SECONDS = 4;

    private static final int PAUSE_SECONDS = 8;
    private static final int ZONE_SECONDS = 10;
    private static final int AFTER_SECONDS = 15;

    /** Longer than a call's timeout. */
    private static final int DRAIN_SECONDS = 11;

    /** The calls that were made during a scene's trigger, and in each second after it. */
    record Outcome(List<Second> during, List<Second> after) {
        Second total() {
            return Second.sum(during);
        }

        long failedAfter() {
            return Second.sum(after).failed();
        }

        /** Up to the last second in which over 1% failed. */
        int failingSeconds() {
            int seconds = after.size();
            while (seconds > 0
                    && 99 * after.get(seconds - 1).failed()
                            <= after.get(seconds - 1).good()) {
                seconds--;
            }
            return seconds;
        }

        @Override
        public String toString() {
            Second all = total();
            return "offered=%d searches=%d writes=%d search_p99_ms=%d write_p99_ms=%d failed=%d failed_after=%d failing_s=%d"
                    .formatted(
                            (all.good() + all.failed()) / during.size(),
                            all.searches().good() / during.size(),
                            all.writes().good() / during.size(),
                            all.searches().goodMillis.getValueAtPercentile(99),
                            all.writes().goodMillis.getValueAtPercentile(99),
                            all.failed(),
                            failedAfter(),
                            failingSeconds());
        }
    }

    private record Played(Second calls, Map<String, Long> messages) {}

    final SimCluster cluster;
    private final World world;
    private final OpenLoad load;
    private final int capacity;
    private final List<Played> timeline = new ArrayList<>();

    /** {@code capacity} is the calls a second that the servers are taken to carry. */
    Overload(long seed, int servers, int clients, int capacity) {
        this.capacity = capacity;
        world = new World(seed, null);
        Settings settings = new Settings(Map.of(
                Setting.MERGE_MS.key,
                Long.toString(Setting.MERGE_MS.max),
                Setting.RANGE_MAX_ITEMS.key,
                Integer.toString(50 * NAMES_PER_ITEM)));
        cluster = new SimCluster(world, new SimNetwork(world, 4 << 20), settings, 3);
        cluster.startServers(servers);
        world.runFor(20 * SECONDS);
        cluster.await("three replicas", 60, cluster::fullyReplicated);
        List<Town> towns = Stream.generate(() -> new Town(world, Town.onEarth(world), 10_000, 0))
                .limit(servers)
                .toList();
        List<Edit> items = PresetRanges.restartWith(cluster, servers * RANGES_PER_SERVER, towns);
        world.runFor(15 * SECONDS);
        for (int i = 0; i < clients; i++) {
            cluster.addClient(options -> options).computer.processor.setPrices(CLIENT_MESSAGE_NANOS, 0);
        }
        cluster.clients.getFirst().write(items, _ -> {});
        load = new OpenLoad(world, cluster.clients, items, NAMES_PER_ITEM);
        world.runFor(10 * SECONDS);
        play(0.5, 10);
        chargeServers();
        play(0.5, 3);
    }

    private void chargeServers() {
        for (Machine machine : cluster.machines) {
            machine.computer.processor.setPrices(MESSAGE_NANOS, BYTE_NANOS);
            machine.computer.processor.setLogPrice(LOGGED_BYTE_NANOS);
        }
        var _ = cluster.network.tap((from, _, message) -> {
            if (message.getQueryReply().getAnsweredCount() > 0) {
                from.processor.spend(SEARCH_NANOS);
            }
        });
    }

    /** So many times the capacity, and then half of it. */
    Outcome load(double times) {
        timeline.clear();
        play(times, ONSET_SECONDS);
        return finish(play(times, OVERLOAD_SECONDS - ONSET_SECONDS), 0.5);
    }

    /** All servers stand still for so long. */
    Outcome pause(int seconds) {
        begin(NORMAL_SHARE);
        List<Runnable> resumes = cluster.machines.stream().map(Machine::pause).toList();
        List<Second> during = play(NORMAL_SHARE, seconds);
        resumes.forEach(Runnable::run);
        return finish(during, NORMAL_SHARE);
    }

    /** All servers are killed, and started a second later. */
    Outcome restart() {
        return killAndStart(cluster.machines, NORMAL_SHARE, 1);
    }

    /** A zone is killed at half of the capacity, and returns. */
    Outcome zone() {
        String zone = cluster.machines.getLast().zone();
        return killAndStart(
                cluster.machines.stream()
                        .filter(machine -> machine.zone().equals(zone))
                        .toList(),
                0.5,
                ZONE_SECONDS);
    }

    private Outcome killAndStart(List<Machine> victims, double share, int seconds) {
        begin(share);
        victims.forEach(machine -> machine.stop(false));
        List<Second> during = play(share, seconds);
        victims.forEach(Machine::start);
        return finish(during, share);
    }

    private void begin(double share) {
        timeline.clear();
        play(share, 2);
    }

    private Outcome finish(List<Second> during, double share) {
        List<Second> after = play(share, AFTER_SECONDS);
        world.runFor(DRAIN_SECONDS * SECONDS);
        return new Outcome(during, after);
    }

    private List<Second> play(double share, int seconds) {
        List<Second> played = new ArrayList<>();
        for (int i = 0; i < seconds; i++) {
            MessageCounts counts = new MessageCounts(cluster);
            played.add(load.offer((int) (share * capacity)));
            world.runFor(SECONDS);
            timeline.add(new Played(
                    played.getLast(), Maps.transformValues(counts.finish(), LongSummaryStatistics::getCount)));
        }
        return played;
    }

    /** Plays the scenes of the command line, and prints a line for each. With {@code timeline}, later ones show each second. */
    void run(List<String> scenes, PrintStream out) {
        boolean detailed = false;
        for (String scene : scenes) {
            if (scene.equals("timeline")) {
                detailed = true;
                continue;
            }
            Outcome outcome = switch (scene) {
                case "pause" -> pause(PAUSE_SECONDS);
                case "blip" -> pause(2);
                case "restart" -> restart();
                case "zone" -> zone();
                default -> load(Double.parseDouble(scene.substring("load:".length())));
            };
            if (detailed) {
                printTimeline(out);
            }
            out.println(scene + ": " + outcome);
        }
    }

    private void printTimeline(PrintStream out) {
        out.println("searches failed p99 ms  writes failed p99 ms  messages");
        for (Played second : timeline) {
            for (OpenLoad.Tally tally : List.of(second.calls.searches(), second.calls.writes())) {
                out.printf("%8d %6d %6d", tally.good(), tally.failed, tally.goodMillis.getValueAtPercentile(99));
            }
            out.println("  " + second.messages);
        }
        Multisets.copyHighestCountFirst(
                        Second.sum(Lists.transform(timeline, Played::calls)).errors())
                .entrySet()
                .stream()
                .limit(5)
                .forEach(error -> out.println(error.getCount() + " times: " + error.getElement()));
    }
}
