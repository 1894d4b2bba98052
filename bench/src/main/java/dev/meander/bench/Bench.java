package dev.meander.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Futures;
import dev.meander.bench.check.History;
import dev.meander.bench.check.Sampler;
import dev.meander.bench.check.Sighting;
import dev.meander.bench.report.CpuMeter;
import dev.meander.bench.report.Result;
import dev.meander.bench.report.StageMeter;
import dev.meander.bench.report.Tally;
import dev.meander.bench.report.Tally.Count;
import dev.meander.bench.traffic.Operation;
import dev.meander.bench.traffic.Workload;
import dev.meander.bench.world.Stock;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.transfer.Row;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plays workloads through a set of clients, and checks a sample of the answers afterwards.
 *
 * @param timeout the clients' own
 * @param servers the processes whose CPU time is counted as the servers'
 * @param onSecond hears of each second shortly after it ends, without the operations that are still unanswered
 */
public record Bench(
        List<MeanderClient> clients,
        Duration timeout,
        double checksPerSecond,
        Supplier<List<ProcessHandle>> servers,
        ObjIntConsumer<Tally> onSecond) {
    private static final long SECOND = 1_000_000_000;
    /** What one thread generates with time to spare. Fewer lanes make larger bursts, for which clients wake less often. */
    private static final int LANE_RATE = 100_000;

    private static final int PROBES = 500;
    private static final long STRAGGLER_MILLIS = 300;

    /** A finished run. */
    public record Run(Workload workload, Result result, History history) {
        /** The writes that take a generated world back to how it was, for {@link Stock#endChanges}. */
        public Stream<Row> undo(Stock stock) {
            return history.changedItems()
                    .mapToObj(item -> workload.initial(item) == null
                            ? Stock.delete(workload.layer(item), workload.id(item))
                            : stock.put(item));
        }
    }

    /** How many threads generate this many operations a second. */
    public static int lanesFor(double rate) {
        return Math.clamp(
                (long) Math.ceil(rate / LANE_RATE), 1, Runtime.getRuntime().availableProcessors());
    }

    /** The warm-up begins at {@code start}, or at once if that is null. */
    public Run run(Workload workload, @Nullable Instant start) throws InterruptedException {
        return run(workload, start, ClusterWatch.NONE);
    }

    Run run(Workload workload, @Nullable Instant start, ClusterWatch watch) throws InterruptedException {
        int seconds = (int) Math.ceilDiv(workload.durationNanos(), SECOND);
        Sampler sampler = new Sampler(workload, checksPerSecond);
        Scores scores = new Scores(timeout, watch, seconds);
        List<Lane> lanes = new ArrayList<>();
        List<Iterator<Operation>> operations = new ArrayList<>();
        int lanesEach = lanesFor(workload.peakRate() / clients.size());
        while (lanes.size() < lanesEach * clients.size()) {
            MeanderClient client = clients.get(lanes.size() % clients.size());
            Futures.getUnchecked(client.async().ready());
            operations.add(workload.operations(lanes.size(), lanesEach * clients.size()));
            lanes.add(new Lane(client.async(), timeout, sampler, scores));
        }
        // What loading or an earlier run left on the heap would otherwise be collected in this run's time.
        System.gc();
        Duration wait = start == null ? Duration.ofMillis(50) : Duration.between(Instant.now(), start);
        checkArgument(wait.isPositive(), "--start-at had passed by %s s when this shard was ready", -wait.toSeconds());
        long origin = System.nanoTime() + wait.toNanos() + workload.warmUpNanos();

        List<Tally> timeline;
        ExecutorService threads = Executors.newCachedThreadPool(
                Thread.ofPlatform().name("bench-lane-", 0).factory());
        try {
            List<Future<?>> driving = new ArrayList<>();
            for (Lane lane : lanes) {
                Iterator<Operation> own = operations.get(driving.size());
                driving.add(threads.submit(() -> {
                    lane.drive(own, origin);
                    return null;
                }));
            }
            timeline = follow(scores, driving, watch, origin, seconds);
            driving.forEach(Futures::getUnchecked);
        } finally {
            threads.shutdownNow();
        }
        for (int second = 0; second < seconds; second++) {
            timeline.get(second).add(scores.second(second));
        }
        History history =
                new History(workload, lanes.stream().map(lane -> lane.writes).toList());
        List<Sighting> sightings = sampler.finish();
        if (timeline.stream().allMatch(tally -> tally.count(Count.QUERIES) == 0)) {
            sightings = probe(workload, history, origin);
        }
        return judge(workload, scores, history, sightings, timeline);
    }

    /** Returns each second's CPU time and gauges. */
    private List<Tally> follow(Scores scores, List<Future<?>> driving, ClusterWatch watch, long origin, int seconds)
            throws InterruptedException {
        CpuMeter ownCpu = new CpuMeter(() -> List.of(ProcessHandle.current()));
        CpuMeter serverCpu = new CpuMeter(servers);
        StageMeter stages = new StageMeter(clients);
        List<Tally> timeline = new ArrayList<>();
        for (int second = -1; second < seconds; second++) {
            TimeUnit.NANOSECONDS.sleep(origin + (second + 1) * SECOND - System.nanoTime());
            driving.stream().filter(Future::isDone).forEach(Futures::getUnchecked);
            Tally readings = new Tally();
            readings.add(Count.CLIENT_CPU_MICROS, ownCpu.microsSinceLastCall());
            readings.add(Count.SERVER_CPU_MICROS, serverCpu.microsSinceLastCall());
            stages.addSinceLastCall(readings);
            watch.gauges().accept(readings);
            if (second >= 0) {
                timeline.add(readings);
                Thread.sleep(STRAGGLER_MILLIS);
                onSecond.accept(scores.second(second), second);
            }
        }
        return timeline;
    }

    /** A run of writes alone has no answers to check, so it asks for some once the timing is over. */
    private List<Sighting> probe(Workload workload, History history, long origin) {
        List<Sighting> sightings = new ArrayList<>();
        for (Operation.Query query : history.probes(PROBES)) {
            long began = System.nanoTime() - origin;
            List<Item> answer = clients.getFirst().search(query.search()).items();
            sightings.add(new Sighting(workload, query, began, System.nanoTime() - origin, answer));
        }
        return sightings;
    }

    private static Run judge(
            Workload workload, Scores scores, History history, List<Sighting> sightings, List<Tally> timeline) {
        List<String> wrong = sightings.parallelStream()
                .flatMap(sighting -> sighting.judge(workload, history).stream())
                .toList();
        Tally untimed = new Tally();
        untimed.add(Count.CHECKED, sightings.size());
        untimed.add(Count.WRONG, wrong.size());
        untimed.add(Count.WARM_UP_ERRORS, scores.warmUpErrors());
        List<String> problems = Stream.concat(
                        wrong.stream().limit(Result.MAX_PROBLEMS).map(what -> "wrong: " + what),
                        scores.errors().limit(Result.MAX_PROBLEMS))
                .toList();
        return new Run(workload, new Result(workload.durationNanos() / 1e9, timeline, untimed, problems), history);
    }
}
