package dev.meander.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Futures;
import dev.meander.bench.check.History;
import dev.meander.bench.check.Sampler;
import dev.meander.bench.check.Sighting;
import dev.meander.bench.report.CpuMeter;
import dev.meander.bench.report.Result;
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

    /** The warm-up begins at {@code start}, or at once if that is null. */
    public Run run(Workload workload, @Nullable Instant start) throws InterruptedException {
        return run(workload, start, ClusterWatch.NONE);
    }

    Run run(Workload workload, @Nullable Instant start, ClusterWatch watch) throws InterruptedException {
        int seconds = (int) Math.ceilDiv(workload.durationNanos(), SECOND);
        Sampler sampler = new Sampler(workload, checksPerSecond);
        List<Lane> lanes = new ArrayList<>();
        List<Iterator<Operation>> operations = new ArrayList<>();
        for (MeanderClient client : clients) {
            Futures.getUnchecked(client.async().ready());
            operations.add(workload.operations(lanes.size(), clients.size()));
            lanes.add(new Lane(client.async(), timeout, sampler, watch, seconds));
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
            timeline = follow(lanes, driving, watch, origin, seconds);
            driving.forEach(Futures::getUnchecked);
        } finally {
            threads.shutdownNow();
        }
        for (int second = 0; second < seconds; second++) {
            timeline.get(second).add(sum(lanes, second));
        }
        History history =
                new History(workload, lanes.stream().map(lane -> lane.writes).toList());
        List<Sighting> sightings = sampler.finish();
        if (timeline.stream().allMatch(tally -> tally.count(Count.QUERIES) == 0)) {
            sightings = probe(workload, history, origin);
        }
        return judge(workload, lanes, history, sightings, timeline);
    }

    /** Returns each second's CPU time and gauges. */
    private List<Tally> follow(List<Lane> lanes, List<Future<?>> driving, ClusterWatch watch, long origin, int seconds)
            throws InterruptedException {
        CpuMeter ownCpu = new CpuMeter(() -> List.of(ProcessHandle.current()));
        CpuMeter serverCpu = new CpuMeter(servers);
        List<Tally> timeline = new ArrayList<>();
        for (int second = -1; second < seconds; second++) {
            TimeUnit.NANOSECONDS.sleep(origin + (second + 1) * SECOND - System.nanoTime());
            driving.stream().filter(Future::isDone).forEach(Futures::getUnchecked);
            Tally readings = new Tally();
            readings.add(Count.CLIENT_CPU_MICROS, ownCpu.microsSinceLastCall());
            readings.add(Count.SERVER_CPU_MICROS, serverCpu.microsSinceLastCall());
            watch.gauges().accept(readings);
            if (second >= 0) {
                timeline.add(readings);
                Thread.sleep(STRAGGLER_MILLIS);
                onSecond.accept(sum(lanes, second), second);
            }
        }
        return timeline;
    }

    private static Tally sum(List<Lane> lanes, int second) {
        Tally sum = new Tally();
        lanes.forEach(lane -> lane.addSecondTo(second, sum));
        return sum;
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
            Workload workload, List<Lane> lanes, History history, List<Sighting> sightings, List<Tally> timeline) {
        List<String> wrong = sightings.parallelStream()
                .flatMap(sighting -> sighting.judge(workload, history).stream())
                .toList();
        Tally untimed = new Tally();
        untimed.add(Count.CHECKED, sightings.size());
        untimed.add(Count.WRONG, wrong.size());
        untimed.add(
                Count.WARM_UP_ERRORS,
                lanes.stream().mapToLong(Lane::warmUpErrors).sum());
        List<String> problems = Stream.concat(
                        wrong.stream().limit(Result.MAX_PROBLEMS).map(what -> "wrong: " + what),
                        lanes.stream()
                                .flatMap(lane -> lane.errors().stream())
                                .distinct()
                                .limit(Result.MAX_PROBLEMS))
                .toList();
        return new Run(workload, new Result(workload.durationNanos() / 1e9, timeline, untimed, problems), history);
    }
}
