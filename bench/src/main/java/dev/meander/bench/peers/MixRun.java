package dev.meander.bench.peers;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.bench.check.History;
import dev.meander.bench.check.Sighting;
import dev.meander.bench.check.WriteLog;
import dev.meander.bench.report.CpuMeter;
import dev.meander.bench.traffic.Generated;
import dev.meander.bench.traffic.Mix;
import dev.meander.bench.traffic.Operation;
import dev.meander.bench.traffic.Operation.Change;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.traffic.Pace;
import dev.meander.bench.traffic.Stadium;
import dev.meander.bench.traffic.State;
import dev.meander.bench.world.Shard;
import dev.meander.bench.world.World;
import dev.meander.client.Item;
import dev.meander.geo.Position;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Plays the peak mix against a store at one rate, in an open loop. It checks a sample of the answers, and then undoes its writes. */
final class MixRun {
    static final double WARM_UP_SECONDS = 1;

    private static final long SAMPLE_GAP_NANOS = 5_000_000;
    private static final int LANE_RATE = 100_000;
    private static final int UNDONE_AT_ONCE = 2048;
    private static final long PATIENCE_SECONDS = 60;

    /** @param keptUp false if a call failed, or half a second's calls were unanswered at once, which ends the run */
    record Figures(
            double rate,
            boolean keptUp,
            Histogram queryMicros,
            Histogram writeMicros,
            double serverMicros,
            int checked,
            List<String> wrong) {}

    private record Sample(Query query, long beganNanos, long endedNanos, List<Item> found) {}

    private final MixStore store;
    private final World world;
    private final double rate;
    private final Generated traffic;
    private final int room;
    private final Semaphore inFlight;
    private final Recorder queryMicros = new Recorder(2);
    private final Recorder writeMicros = new Recorder(2);
    private final LongAdder succeeded = new LongAdder();
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private volatile boolean keptUp = true;
    private long origin;

    MixRun(MixStore store, World world, double rate, double seconds) {
        this.store = store;
        this.world = world;
        this.rate = rate;
        this.traffic = traffic(world, rate, seconds);
        this.room = (int) Math.max(500, rate / 2);
        this.inFlight = new Semaphore(room);
    }

    static Generated traffic(World world, double rate, double seconds) {
        Pace pace = Pace.steady(rate, WARM_UP_SECONDS, seconds);
        return new Generated(world, new Mix(), new Stadium(), pace, Shard.WHOLE, true);
    }

    Figures run() throws InterruptedException, SQLException {
        int count = (int) Math.ceil(rate / LANE_RATE);
        List<Lane> lanes = new ArrayList<>();
        while (lanes.size() < count) {
            lanes.add(new Lane(lanes.size(), count));
        }
        List<ProcessHandle> servers = store.processes();
        CpuMeter cpu = new CpuMeter(() -> servers);
        origin = System.nanoTime() + traffic.warmUpNanos();
        List<Thread> threads = lanes.stream()
                .map(lane -> Thread.ofPlatform().start(lane::drive))
                .toList();
        TimeUnit.NANOSECONDS.sleep(-now());
        cpu.microsSinceLastCall();
        succeeded.reset();
        for (Thread thread : threads) {
            thread.join();
        }
        double serverMicros = (double) cpu.microsSinceLastCall() / Math.max(1, succeeded.sum());
        checkState(inFlight.tryAcquire(room, PATIENCE_SECONDS, TimeUnit.SECONDS), "calls were left unanswered");

        History history =
                new History(traffic, lanes.stream().map(lane -> lane.writes).toList());
        List<String> wrong = List.copyOf(samples).parallelStream()
                .flatMap(sample -> judge(sample, history).stream())
                .toList();
        undo(new ArrayList<>(history.changedItems().boxed().toList()));
        store.settle();
        return new Figures(
                rate,
                keptUp,
                queryMicros.getIntervalHistogram(),
                writeMicros.getIntervalHistogram(),
                serverMicros,
                samples.size(),
                wrong);
    }

    /** With a tolerance, an answer is held only to the ground that lies so far inside its edge. */
    private Optional<String> judge(Sample sample, History history) {
        Query query = sample.query;
        List<Item> items = sample.found;
        if (store.toleranceMeters() > 0) {
            boolean full = query.limit() > 0 && items.size() == query.limit();
            double edge = (full ? Application.meters(query, items.getLast()) : query.radiusMeters())
                    - store.toleranceMeters();
            query = new Query(0, query.centre(), edge, query.layer(), 0, false);
            items = Application.finish(query, edge, items);
        }
        return new Sighting(traffic, query, sample.beganNanos, sample.endedNanos, items).judge(traffic, history);
    }

    /** A store may refuse some of a burst, so they are tried until none is left. */
    private void undo(List<Long> changed) throws InterruptedException {
        Semaphore turns = new Semaphore(UNDONE_AT_ONCE);
        long deadline = now() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
        for (List<Long> left = changed; !left.isEmpty(); ) {
            checkState(now() < deadline, "could not undo the writes");
            Queue<Long> failed = new ConcurrentLinkedQueue<>();
            for (long number : left) {
                MixStore.Put put = number < world.items()
                        ? MixStore.Put.of(number, world.item(number))
                        : new MixStore.Put(number, traffic.layer(number), traffic.id(number), null);
                turns.acquire();
                var _ = store.write(put).whenComplete((_, failure) -> {
                    if (failure != null) {
                        failed.add(number);
                    }
                    turns.release();
                });
            }
            turns.acquire(UNDONE_AT_ONCE);
            turns.release(UNDONE_AT_ONCE);
            left = List.copyOf(failed);
        }
    }

    private long now() {
        return System.nanoTime() - origin;
    }

    /** One thread's share of the calls. */
    private final class Lane {
        final WriteLog writes = new WriteLog();

        private final Iterator<Operation> operations;
        private final SplittableRandom random;
        private final long sampleGapNanos;
        private long nextSampleNanos = Long.MIN_VALUE;

        Lane(int number, int lanes) {
            operations = traffic.operations(number, lanes);
            random = new SplittableRandom(number);
            sampleGapNanos = SAMPLE_GAP_NANOS * lanes;
        }

        void drive() {
            while (keptUp && operations.hasNext()) {
                Operation operation = operations.next();
                while (now() < operation.atNanos()) {
                    LockSupport.parkNanos(operation.atNanos() - now());
                }
                if (!inFlight.tryAcquire()) {
                    keptUp = false;
                } else if (operation instanceof Query query) {
                    ask(query, now());
                } else {
                    write((Change) operation, now());
                }
            }
        }

        private void ask(Query query, long sent) {
            boolean sampled = sent >= nextSampleNanos;
            nextSampleNanos = sampled ? sent + sampleGapNanos : nextSampleNanos;
            time(query, store.ask(query), queryMicros, found -> {
                if (sampled) {
                    samples.add(new Sample(query, sent, now(), found));
                }
            });
        }

        /** A generated write does not show its value, so each is given another of the same kind. */
        private void write(Change change, long sent) {
            String layer = change.write().layer();
            String id = change.write().id();
            State to = change.result();
            Item item = to == null ? null : new Item(layer, id, to.lat(), to.lon(), world.value(random.nextLong()), 0);
            State result = item == null ? null : State.of(new Position(item.lat(), item.lon()), item.value());
            WriteLog.Pending pending =
                    writes.add(new Change(change.atNanos(), change.item(), change.write(), result), sent);
            time(
                    change,
                    store.write(new MixStore.Put(change.item(), layer, id, item)),
                    writeMicros,
                    _ -> pending.saved(now()));
        }

        private <T> void time(Operation operation, CompletableFuture<T> call, Recorder micros, Consumer<T> onSuccess) {
            var _ = call.handle((result, failure) -> {
                if (failure != null) {
                    keptUp = false;
                } else {
                    onSuccess.accept(result);
                    succeeded.increment();
                    if (operation.atNanos() >= 0) {
                        micros.recordValue((now() - operation.atNanos()) / 1000);
                    }
                }
                inFlight.release();
                return null;
            });
        }
    }
}
