package dev.meander.bench.watch;

import com.google.common.collect.Sets;
import dev.meander.bench.world.World;
import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Items that take turns to move about the zones, and the events that each move has caused. */
final class Movers {
    static final String LAYER = "bench-watch-movers";

    private static final int ONE_FAR_MOVE_IN = 20;

    private record Move(Position to, long version, long acknowledgedNanos) {}

    /** The events of one version: a sum of their hashes, and when the last came. */
    private record Told(long hash, int count, long nanos) {}

    private record Mover(List<Move> moves, Map<Long, Told> told) {}

    /** {@code wrong} counts the moves whose events were not exactly those due. The rate is of the timed moves, up to their last event. */
    record Verdict(long events, long wrong, long refused, double movesPerSecond, Histogram delays) {}

    private final Zones zones;
    private final List<Mover> movers;
    private final AtomicLong refused = new AtomicLong();

    Movers(Zones zones, int count) {
        this.zones = zones;
        this.movers = Stream.generate(() -> new Mover(Collections.synchronizedList(new ArrayList<>()), new HashMap<>()))
                .limit(count)
                .toList();
    }

    /** Keeps to its schedule, while fewer writes are under way than there are items. Returns once all have ended, and throws if any is left in doubt. */
    void move(AsyncClient client, World world, double rate, int seconds) {
        RandomGenerator random = new SplittableRandom(~world.seed());
        Zones.Zone[] haunts = new Zones.Zone[movers.size()];
        Queue<CompletableFuture<Void>> writes = new ArrayDeque<>();
        long start = System.nanoTime();
        for (long i = 0; i < rate * seconds; i++) {
            long due = start + (long) (i * 1e9 / rate);
            LockSupport.parkNanos(due - System.nanoTime());
            int id = (int) (i % movers.size());
            if (i == id || random.nextInt(ONE_FAR_MOVE_IN) == 0) {
                haunts[id] = zones.all.get(random.nextInt(zones.all.size()));
            }
            // In half of the cases that is inside.
            double reach = 1.25 * haunts[id].meters();
            Position to = World.offset(
                    haunts[id].centre(), random.nextDouble(-reach, reach), random.nextDouble(-reach, reach));
            writes.add(client.write(Write.put(LAYER, "" + id, to.lat(), to.lon(), world.value(i))
                            .unfolded())
                    .thenAccept(saved -> movers.get(id).moves.add(new Move(to, saved.version(), System.nanoTime())))
                    .exceptionally(this::refused));
            while (!writes.isEmpty() && (writes.element().isDone() || writes.size() > movers.size())) {
                writes.remove().join();
            }
        }
        writes.forEach(CompletableFuture::join);
    }

    private @Nullable Void refused(Throwable thrown) {
        if (!(thrown.getCause() instanceof MeanderException error) || error.code() == ErrorCode.OUTCOME_UNKNOWN) {
            throw new CompletionException(thrown.getCause());
        }
        refused.incrementAndGet();
        return null;
    }

    void told(int id, long version, long hash, long nanos) {
        movers.get(id)
                .told
                .merge(
                        version,
                        new Told(hash, 1, nanos),
                        (old, _) -> new Told(old.hash + hash, old.count + 1, Math.max(old.nanos, nanos)));
    }

    /** Checks every move, and times those that were acknowledged from then on. */
    Verdict judge(boolean withUpdates, long fromNanos) {
        Histogram delays = new Histogram(3);
        long events = 0;
        long wrong = 0;
        long timed = 0;
        long endNanos = fromNanos;
        for (Mover mover : movers) {
            Set<Integer> before = Set.of();
            mover.moves.sort(Comparator.comparingLong(Move::version));
            for (Move move : mover.moves) {
                Set<Integer> after = zones.holding(move.to);
                long due = hash(Sets.difference(after, before), "enter")
                        + hash(Sets.difference(before, after), "leave")
                        + (withUpdates ? hash(Sets.intersection(before, after), "update") : 0);
                Told told = Objects.requireNonNullElse(
                        mover.told.remove(move.version), new Told(0, 0, move.acknowledgedNanos));
                events += told.count;
                wrong += told.hash == due ? 0 : 1;
                timed += move.acknowledgedNanos >= fromNanos ? 1 : 0;
                endNanos = Math.max(endNanos, told.nanos);
                if (told.count > 0 && move.acknowledgedNanos >= fromNanos) {
                    delays.recordValue(Math.max(0, told.nanos - move.acknowledgedNanos));
                }
                before = after;
            }
            wrong += mover.told.size();
        }
        return new Verdict(events, wrong, refused.get(), timed * 1e9 / (endNanos - fromNanos), delays);
    }

    private static long hash(Set<Integer> zones, String type) {
        return zones.stream().mapToLong(zone -> hash(zone, type)).sum();
    }

    static long hash(int zone, String type) {
        return new SplittableRandom((long) zone << Integer.SIZE ^ type.hashCode()).nextLong();
    }
}
