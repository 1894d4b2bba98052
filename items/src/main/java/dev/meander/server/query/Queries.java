package dev.meander.server.query;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Span;
import dev.meander.protocol.BackgroundQueue;
import dev.meander.protocol.Loop;
import dev.meander.server.base.Countdown;
import dev.meander.server.base.Services;
import dev.meander.server.base.WitnessTokens;
import dev.meander.server.gate.Gate;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.LoadEstimator;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RangeState;
import dev.meander.wire.Failure;
import dev.meander.wire.Ping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The loop's side of reading: it makes each thread's {@link QueryService}, and does for reads what only it may do. */
public final class Queries {
    private final Services services;
    private final Replicas replicas;
    private final List<ReadLog> logs = new ArrayList<>();
    private final List<ReadQueue> queues = new ArrayList<>();

    /** What to run when any lease has been renewed. */
    private final Set<Runnable> sleepers = new LinkedHashSet<>();

    /** One object, so that a lease has one waiter for all searches. */
    private final Runnable wakeAll = this::wakeAll;
    /** What to run when all the rows of a range have been read. */
    private final Map<Replica, List<Runnable>> awaitingLoad = new LinkedHashMap<>();

    /** The share of a range's reads to serve, for those where it is below 1; see {@link LoadEstimator#crowdShare}. */
    private volatile Map<Long, Double> shares = Map.of();

    /** By range; see {@link #outageOf}. */
    private volatile Map<Long, String> outages = Map.of();

    private volatile boolean confirmed;
    private volatile int unloaded;

    public Queries(Services services, Replicas replicas) {
        this.services = services;
        this.replicas = replicas;
        replicas.onLoaded(this::endLoads);
    }

    /**
     * Makes the service of one thread, which may be the loop itself.
     *
     * @param otherWork the share of that thread's time, 0 to 1, that reads cannot have
     */
    public QueryService serviceOn(Loop thread, Gate gate, DoubleSupplier otherWork) {
        if (!thread.equals(services.loop())) {
            replicas.loadEstimator.watchQueryThread(thread);
        }
        ReadLog log = new ReadLog(thread.random());
        logs.add(log);
        ReadQueue queue = new ReadQueue(
                thread,
                gate,
                services.counters(),
                otherWork,
                range -> shares.isEmpty() || thread.random().nextDouble() < shares.getOrDefault(range, 1.0));
        queues.add(queue);
        Runnable wake = () -> thread.execute(queue::unpark);
        BackgroundQueue polygons = new BackgroundQueue(thread);
        return new QueryService(services, replicas, queue, polygons, log, new QueryService.Help() {
            @Override
            public Ping testimony() {
                return Ping.newBuilder()
                        .setWitness(confirmed ? services.node() : 0)
                        .setUnloaded(unloaded)
                        .setToken(WitnessTokens.token(
                                replicas.rollback.boot(), services.tokens().startsMet()))
                        .build();
            }

            @Override
            public boolean shedsCrowd() {
                return !shares.isEmpty();
            }

            @Override
            public @Nullable String whyUnleased(@Nullable Replica replica) {
                return replica == null ? null : outages.get(replica.id());
            }

            @Override
            public void renew(List<Replica> ranges, long afterNanos) {
                services.loop().execute(() -> prepare(ranges, afterNanos, wake));
            }

            @Override
            public void fetch(List<HeldRanges.Wanted> wanted, Read read) {
                services.loop().execute(() -> {
                    if (!read(wanted, () -> thread.execute(() -> queue.resume(read)))) {
                        thread.execute(() -> queue.turnAway(read));
                    }
                });
            }
        });
    }

    public void tick() {
        confirmed = replicas.rollback.confirmed();
        unloaded = replicas.unloaded();
        logs.forEach(ReadLog::collect);
        // A load may also be given up.
        endLoads();
        if (replicas.loadEstimator.isWarming()) {
            warming();
        }
        noteOutages();
        double share = replicas.loadEstimator.isCatchingUp() ? 1 : replicas.loadEstimator.crowdShare();
        shares = share >= 1
                ? Map.of()
                : replicas.overlapping(Span.GROUND).stream()
                        .filter(replicas.loadEstimator::isCrowded)
                        .collect(Collectors.toUnmodifiableMap(Replica::id, _ -> share));
    }

    /** For people: why the replica has no lease, if that is for want of a majority. */
    static @Nullable String outageOf(Replica replica) {
        Failure failure = replica.raft().leader() == 0 ? replica.notLeader() : null;
        return failure != null && failure.getCode() == Failure.Code.UNAVAILABLE ? failure.getMessage() : null;
    }

    private void noteOutages() {
        Map<Long, String> reasons = new HashMap<>();
        for (Replica replica : replicas.all()) {
            String why = outageOf(replica);
            if (why != null) {
                reasons.put(replica.id(), why);
            }
        }
        outages = reasons;
    }

    private void prepare(List<Replica> ranges, long afterNanos, Runnable wake) {
        boolean ready = true;
        for (Replica replica : ranges) {
            ready &= replica.ensureLeaseAfter(afterNanos, wakeAll);
        }
        if (ready) {
            wake.run();
        } else {
            sleepers.add(wake);
        }
    }

    /** False, and the task never runs, if the disk is too far behind. */
    private boolean read(List<HeldRanges.Wanted> wanted, Runnable then) {
        Map<Replica, List<Span>> byRange = new LinkedHashMap<>();
        wanted.forEach(each ->
                byRange.computeIfAbsent(each.replica(), _ -> new ArrayList<>()).add(each.keys()));
        Countdown all = new Countdown(then);
        for (Map.Entry<Replica, List<Span>> range : byRange.entrySet()) {
            if (replicas.loadsWholeForSearch(range.getKey())) {
                warming();
                awaitingLoad
                        .computeIfAbsent(range.getKey(), _ -> new ArrayList<>())
                        .add(all.add());
                continue;
            }
            RangeState.Reads reads = replicas.readsForSearch(range.getKey());
            if (reads == null) {
                return false;
            }
            ((GroundState) range.getKey().state()).fetch(range.getValue(), reads, all.add());
        }
        all.seal();
        return true;
    }

    private void warming() {
        queues.forEach(queue -> queue.warming(services.loop().nanos()));
    }

    private void endLoads() {
        for (Replica replica : List.copyOf(awaitingLoad.keySet())) {
            if (!replicas.isAwaited(replica)) {
                requireNonNull(awaitingLoad.remove(replica)).forEach(Runnable::run);
            }
        }
    }

    private void wakeAll() {
        sleepers.forEach(Runnable::run);
        sleepers.clear();
    }
}
