package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multisets;
import dev.meander.protocol.ChangeRecords;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.sim.OpenLoad.Second;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.Processor;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.SimNetwork.Weight;
import dev.meander.sim.world.World;
import dev.meander.wire.MapReply;
import dev.meander.wire.Message;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The brief's peak on {@link RentedMachine}s, through the events that a large cluster must carry.
 *
 * <p>One thread cannot simulate 380,000 calls a second. So one call, one range and one client stand for {@code thinning} of
 * them, and their messages cost so many times more. What a server sends by the second keeps its true price. Servers are then
 * as busy as real ones and each range has its true load, but a call takes longer. A crowd cannot be thinned so, since
 * servers gather its writes and spread its ground by their true rates: see {@link Surge}.
 */
final class Peak {
    private static final int CALLS_PER_SERVER = 950;
    /** The most that a client's machine is charged for, at the peak. */
    private static final int CALLS_PER_CLIENT = 3500;

    private static final int GROUND_RANGES_PER_SERVER = 77;
    private static final int NAMES_PER_ITEM = 5;

    // The shares that hosts take. One machine in so many has the larger.
    private static final double USUALLY_STOLEN = 0.1;
    private static final double HALF_STOLEN = 0.5;
    private static final int ONE_STARVED_IN = 25;

    /** From the start of Java until the server listens. */
    private static final int START_SECONDS = 3;

    private static final long LOAD_NANOS = 50 * MILLIS;

    /** Longer than a call's timeout. */
    private static final int DRAIN_SECONDS = 11;

    private static final List<String> COUNTERS = List.of("elections_won", "readers_dropped", "replica_moves");

    /** The calls of each second of a part of a scene. */
    record Phase(String name, List<Second> seconds) {
        static final String HEADING = "phase             seconds  good/s   failed  in seconds  search p99  write p99";

        long failed() {
            return Second.sum(seconds).failed();
        }

        @Override
        public String toString() {
            Second all = Second.sum(seconds);
            var failing = IntStream.range(0, seconds.size())
                    .filter(i -> seconds.get(i).failed() > 0)
                    .summaryStatistics();
            return "%-17s %7d %7d %8d %11s %11d %10d"
                    .formatted(
                            name,
                            seconds.size(),
                            all.good() / seconds.size(),
                            all.failed(),
                            failing.getCount() == 0 ? "" : failing.getMin() + "-" + failing.getMax(),
                            all.searches().goodMillis.getValueAtPercentile(99),
                            all.writes().goodMillis.getValueAtPercentile(99));
        }
    }

    final SimCluster cluster;
    private final World world;
    private final int thinning;
    private final int peak;
    private final Map<Computer, RentedMachine> rented = new HashMap<>();
    private final List<Phase> phases = new ArrayList<>();
    private final List<Supplier<String>> timeline = new ArrayList<>();
    private final OpenLoad load;
    private boolean detailed;

    Peak(long seed, int servers, int clients, int thinning) {
        this.thinning = thinning;
        peak = servers * CALLS_PER_SERVER / thinning;
        world = new World(seed, null);
        cluster = new SimCluster(world, new SimNetwork(world, 4 << 20), settings(), 3);
        cluster.equip(machine -> machine.computer.hasQueryThread = true);
        cluster.startServers(servers);
        world.runFor(5 * SECONDS);
        cluster.await("three replicas", 60, cluster::fullyReplicated);
        List<Town> towns = Stream.generate(() -> new Town(world, Town.onEarth(world), 10_000, 0))
                .limit(servers)
                .toList();
        List<Edit> items =
                PresetRanges.restartWithEqualHomes(cluster, servers * GROUND_RANGES_PER_SERVER / thinning, towns);
        world.runFor(4 * SECONDS);
        SimClient importer = cluster.addClient(options -> options);
        importer.write(items, _ -> {});
        cluster.await("the items", 60, () -> importer.running() == 0);
        replaceClients(clients);
        List<CompletableFuture<Void>> maps =
                Lists.newArrayList(Lists.transform(cluster.clients, client -> client.client.ready()));
        cluster.await("the clients' maps", 10, () -> maps.stream().allMatch(CompletableFuture::isDone));
        cluster.network.setWeather(new SimNetwork.Weather(MILLIS, 0, 0));
        cluster.network.setWeight(this::weight);
        for (Machine machine : cluster.machines) {
            rent(machine.computer, cluster.machines.indexOf(machine)).serve(thinning);
            machine.drive.readNanos = LOAD_NANOS * thinning;
        }
        load = new OpenLoad(world, cluster.clients, items, NAMES_PER_ITEM);
        play("warming", 0.5, 2);
        play("warming", 1, 2);
    }

    private static Settings settings() {
        return new Settings(Map.of(
                Setting.MERGE_MS.key,
                Long.toString(Setting.MERGE_MS.max),
                Setting.RANGE_MAX_ITEMS.key,
                "10000",
                Setting.THREADS.key,
                "3"));
    }

    /** A search, with its answer's packets, costs three times as much as its witness's ping. */
    private Weight weight(Message message) {
        // A home probes the ground when a write wants it, but only so often, so this lies between a cost by the call
        // and by the second.
        Weight probe = new Weight(0.5 * Math.sqrt(thinning), 1);
        return switch (message.getBodyCase()) {
            case PING -> new Weight(0.5 * thinning, thinning);
            case STEP -> ChangeRecords.isEmpty(message.getStep()) ? probe : new Weight(thinning, thinning);

            case QUERY, QUERY_REPLY -> new Weight(1.5 * thinning, thinning);
            case PEER ->
                new Weight(message.getPeer().getFrame().isEmpty() ? 1 : thinning, isOfServers(message) ? 1 : thinning);
            case MAP_REPLY -> {
                MapReply map = message.getMapReply();
                double routes =
                        (double) map.getRangesCount() / Math.max(1, map.getRangesCount() + map.getServersCount());
                yield new Weight(1, 1 + routes * (thinning - 1));
            }
            case CONTROL -> new Weight(1, thinning);
            case MAP, CONTROL_REPLY, RECOVERY, RECOVERY_REPLY, UPTIME, UPTIME_REPLY -> Weight.ONE;
            default -> new Weight(thinning, thinning);
        };
    }

    private static boolean isOfServers(Message batch) {
        return batch.getPeer().hasPairReport() || batch.getPeer().hasTestimony();
    }

    private RentedMachine rent(Computer computer, int number) {
        double stolen = number % ONE_STARVED_IN == ONE_STARVED_IN / 2 ? HALF_STOLEN : USUALLY_STOLEN;
        return rented.computeIfAbsent(computer, _ -> new RentedMachine(world, computer, stolen));
    }

    private void replaceClients(int count) {
        cluster.clients.forEach(client -> cluster.network.kill(client.loop, false));
        cluster.clients.clear();
        for (int i = 0; i < count; i++) {
            rent(cluster.addClient(options -> options).computer, i)
                    .call(Math.min(1, (double) CALLS_PER_CLIENT * count / peak / thinning));
        }
    }

    /** From now on its host takes about this share of its time. */
    void starve(Machine machine, double share) {
        starve(machine.computer, share);
    }

    void starve(Computer computer, double share) {
        requireNonNull(rented.get(computer)).starve(share);
    }

    /** Returns its phases, once all their calls have ended. */
    List<Phase> play(String scene) {
        phases.clear();
        timeline.clear();
        switch (scene) {
            case "calm" -> play("calm", 1, 5);
            case "cold" -> startCold();
            case "pause" -> pause();
            case "machine" -> loseMachine();
            case "cut" -> cutOffZone();
            case "zone" -> restartZone();
            case "steps" -> List.of(1.5, 2.0, 2.5, 3.0).forEach(times -> play(times + " times", times, 5));
            case "past" -> {
                play("8 times", 8, 8);
                play("back at 1", 1, 10);
            }
            default -> throw new IllegalArgumentException(scene);
        }
        world.runUntil(() -> load.running() == 0, DRAIN_SECONDS * SECONDS);
        return List.copyOf(phases);
    }

    private void startCold() {
        cluster.machines.forEach(machine -> machine.stop(false));
        replaceClients(cluster.clients.size());
        world.forgetTheDead();
        cluster.clients.forEach(client -> cool(client.computer));
        cluster.machines.forEach(this::start);
        play("cold start", 1, 30);
        play("from 30 s on", 1, 10);
    }

    private void pause() {
        List<Runnable> resumes = cluster.machines.stream().map(Machine::pause).toList();
        play("all paused", 1, 8);
        resumes.forEach(Runnable::run);
        play("resumed", 1, 5);
        play("from 5 s on", 1, 7);
    }

    private void loseMachine() {
        Machine lost = cluster.machines.get(cluster.machines.size() / 2);
        lost.stop(true);
        play("machine lost", 1, 8);
        start(lost);
        play("it is back", 1, 12);
    }

    private void cutOffZone() {
        List<Computer> inside = Lists.transform(zone(), machine -> machine.computer);
        List<Computer> outside = new ArrayList<>(cluster.computers());
        outside.removeAll(inside);
        Runnable heal = cluster.network.separate(inside, outside);
        play("zone cut off", 1, 12);
        heal.run();
        play("zone is back", 1, 12);
    }

    private void restartZone() {
        zone().forEach(machine -> machine.stop(false));
        world.forgetTheDead();
        play("zone killed", 1, 5);
        zone().forEach(this::start);
        play("zone starts", 1, 25);
    }

    private List<Machine> zone() {
        return cluster.machines.stream()
                .filter(machine -> machine.zone().equals("z2"))
                .toList();
    }

    private void start(Machine machine) {
        world.after(world.random().nextLong(START_SECONDS * SECONDS / 2, START_SECONDS * SECONDS), () -> {
            cool(machine.computer);
            machine.start();
        });
    }

    private void cool(Computer computer) {
        requireNonNull(rented.get(computer)).cool();
    }

    private void play(String phase, double times, int seconds) {
        phases.add(new Phase(
                phase,
                Stream.generate(() -> observe(phase, load.offer((int) (times * peak))))
                        .limit(seconds)
                        .toList()));
    }

    /** Runs the second whose calls have just been offered. */
    private Second observe(String phase, Second calls) {
        if (!detailed) {
            world.runFor(SECONDS);
            return calls;
        }
        MessageCounts counts = new MessageCounts(cluster);
        List<Supplier<String>> meters = Stream.<Function<Computer, Processor>>of(
                        computer -> computer.processor,
                        computer -> computer.queryProcessor,
                        computer -> computer.tunnel)
                .map(this::meter)
                .toList();
        Map<String, Long> before = Maps.toMap(COUNTERS, this::total);
        world.runFor(SECONDS);
        String state = "%s %s %s"
                .formatted(
                        Lists.transform(meters, Supplier::get),
                        COUNTERS.stream()
                                .map(name -> total(name) - before.getOrDefault(name, 0L))
                                .toList(),
                        Maps.transformValues(counts.finish(), LongSummaryStatistics::getCount));
        timeline.add(() -> "%-15s %6d %5d %6d %5d  %s"
                .formatted(
                        phase,
                        calls.searches().failed,
                        calls.searches().goodMillis.getValueAtPercentile(99),
                        calls.writes().failed,
                        calls.writes().goodMillis.getValueAtPercentile(99),
                        state));
        return calls;
    }

    private long total(String counter) {
        return cluster.total(counter) + world.counts().getOrDefault(counter, 0L);
    }

    /** A second later, it gives the percentage for which that thread of the mean and of the busiest server has worked. */
    private Supplier<String> meter(Function<Computer, Processor> thread) {
        List<Processor> threads = Lists.transform(cluster.machines, machine -> thread.apply(machine.computer));
        long[] percentages = threads.stream().mapToLong(Processor::spentNanos).toArray();
        return () -> {
            Arrays.setAll(percentages, i -> 100 * (threads.get(i).spentNanos() - percentages[i]) / SECONDS);
            LongSummaryStatistics busy = Arrays.stream(percentages).summaryStatistics();
            return "%.0f/%d".formatted(busy.getAverage(), busy.getMax());
        };
    }

    /** Plays each scene of the command line on a cluster and a thread of its own. {@code timeline} shows each second too. */
    static void run(long seed, int servers, int clients, int thinning, List<String> words, PrintStream out) {
        out.printf("Each call stands for %d. Times are in ms.%n%s%n", thinning, Phase.HEADING);
        words.parallelStream().filter(word -> !word.equals("timeline")).forEach(scene -> {
            Peak peak = new Peak(seed, servers, clients, thinning);
            peak.detailed = words.contains("timeline");
            out.print(peak.describe(peak.play(scene)));
        });
    }

    private String describe(List<Phase> played) {
        List<String> lines = new ArrayList<>(Lists.transform(played, Phase::toString));
        if (detailed) {
            lines.add("Searches' and writes' failures and p99; mean/most busy % of loops, query threads and tunnels; "
                    + COUNTERS + "; messages");
            timeline.forEach(line -> lines.add(line.get()));
        }
        List<Second> all =
                played.stream().flatMap(phase -> phase.seconds.stream()).toList();
        Multisets.copyHighestCountFirst(Second.sum(all).errors()).entrySet().stream()
                .limit(8)
                .forEach(error -> lines.add("    " + error.getCount() + " times: " + error.getElement()));
        return String.join("\n", lines) + "\n";
    }
}
