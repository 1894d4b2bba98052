package dev.meander.server.range;

import com.google.common.collect.EvictingQueue;
import com.google.common.util.concurrent.AtomicDouble;
import dev.meander.geo.Span;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.placement.Machines;
import dev.meander.placement.Policy;
import dev.meander.placement.Traffic;
import dev.meander.protocol.Failover;
import dev.meander.protocol.Loop;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.core.SplitPolicy;
import dev.meander.server.range.health.SyncMonitor;
import dev.meander.server.range.memory.Residency;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.transport.Peers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/** How near this server is to saturation, which of its ranges hold a crowd, and how far a crowd must give way. */
public final class LoadEstimator {
    /** In a large cluster, the servers form so many groups, each of which sends a crowd's steps through one of them. */
    public static final int GROUPS = 20;

    /** A busy loop works in larger batches, but searches just queue. */
    private static final double FULL_QUERY_THREAD = 0.75;

    /** A server's network is full if its messages queue for this long. No thread of its own need show that. */
    private static final double FULL_QUEUE_NANOS = 20e6;
    /** A round trip that stays long for minutes is put down to distance. */
    private static final double DISTANCE_PER_PERIOD = 0.002;

    /** A straggler often looks well for some seconds between its spells. */
    private static final long UNFIT_NANOS = 20_000_000_000L;

    private static final int LASTING_PERIODS = 4;
    private static final long PERIOD_NANOS = 500_000_000;
    private static final long LATE_NANOS = 3_000_000;
    private static final double LATE_PER_TICK = 0.1;

    /** A queue that is this long is on its way to holding up moves, and then to costing leases and leaders. */
    private static final double CHOKED_NANOS = 60e6;

    private static final double LEAST_CROWD_SHARE = 0.05;
    private static final double SHARE_KEPT_PER_TICK = 0.85;
    private static final double SHARE_REGAINED_PER_TICK = 0.03;

    /** Refusing a crowd's searches relieves a server only if they are at least this share of its work. */
    private static final double LEAST_SHED_WORK = 0.5;

    private static final double LEAST_SHED_MICROS = 10_000;

    /** Under the wait at which homes take a range to be late. */
    private static final long MAX_REST_NANOS = 150_000_000;
    /** Entries that are more frequent than this gather too little to be worth a wait. */
    private static final long LEAST_ENTRY_PERIOD_MILLIS = 8;

    /** A second, in one range. Load that is high everywhere leaves a crowd nowhere to go. */
    private static final double LEAST_CROWD_WRITES = 1000;

    private static final int ENTRIES_PER_REST = 3;

    private final Services services;
    private final ReplicaTable table;
    private final Peers peers;
    private final Residency residency;
    private final SyncMonitor syncs;

    private final DoubleSupplier meter;
    /** The limits for this server's cores. */
    private Policy policy;

    private final List<AtomicDouble> queryThreads = new ArrayList<>();
    private final Queue<Double> periods = EvictingQueue.create(LASTING_PERIODS);

    private final CrowdDelay crowdDelay = new CrowdDelay();
    private long unfitNanos = Long.MIN_VALUE / 2;
    private long tickNanos;
    private long periodNanos;
    /** Of recent ticks. It shows a loop that waits for its core, which its own processor time does not. */
    private double lateShare;

    private double busy;
    /** The round trip to the usual peer, without queues. */
    private double distanceNanos;

    private boolean searchesCrowd;
    private double cores = 1;
    /** Of the ground ranges whose work, for their items, is no more than the server's mean. */
    private double calmWork;

    private double calmItems;
    private double crowdShare = 1;

    LoadEstimator(Services services, ReplicaTable table, Peers peers, Residency residency, SyncMonitor syncs) {
        this.syncs = syncs;
        this.services = services;
        this.table = table;
        this.peers = peers;
        this.residency = residency;

        this.meter = services.loop().busyMeter();
        this.policy = services.settings().placement();
        periods.add(0.0);
        this.tickNanos = services.loop().nanos();
        this.periodNanos = tickNanos;
    }

    public void setCores(double cores) {
        this.cores = cores;
        policy = services.settings().placement().onCores(cores);
    }

    /** Whether a backlog of writes may come from a failure, or from loading an import's ranges, and so will pass. */
    public boolean isCatchingUp() {
        return peers.isCatchingUp() || residency.isWarming();
    }

    /** Whether it is loading the ranges that an import left on disk, or has only just done so. */
    public boolean isWarming() {
        return residency.isWarming();
    }

    /** See {@link Residency#isStarting}. */
    public boolean isStarting() {
        return residency.isStarting();
    }

    /**
     * The longest wait of a write that does not show its range to be stuck. While an import's ranges are loaded, a write
     * may wait for each replica in turn. A stall of this server explains any.
     */
    public long explainedNanos() {
        Failover failover = services.map().failover();
        long now = services.loop().nanos();
        long explained = residency.isWarming() ? failover.catchUpNanos() : failover.stallNanos();
        return now - peers.wokeNanos(now) < explained ? Long.MAX_VALUE : explained;
    }

    /** About what an entry takes with none ahead of it, if other servers' disks are like this one's. A busy loop hears late of its syncs. */
    public long commitNanos() {
        return (long) (2 * (1 - busy) * (double) syncs.recentNanos());
    }

    /** Of the loop, from 0 to 1. */
    public double busy() {
        return busy;
    }

    /** The least that the busiest of its loop, its query threads and its network has had to do in the last two seconds, or more if a crowd's steps wait. See {@link ServerState#busy}. */
    public double lastingBusy() {
        return tickNanos - unfitNanos < UNFIT_NANOS
                ? ServerState.UNFIT
                : Math.max(Collections.min(periods), crowdDelay.busy());
    }

    /** An entry with so many steps has taken so long to be complete. */
    public void stepsCompleted(Replica replica, int steps, long nanos) {
        if (traffic(replica).writes() > LEAST_CROWD_WRITES && !residency.isImporting()) {
            crowdDelay.completed(steps, nanos);
        }
    }

    /** Counts this thread's work from now on. */
    public void watchQueryThread(Loop thread) {
        AtomicDouble reading = new AtomicDouble();
        queryThreads.add(reading);
        thread.execute(() -> keepReading(thread, thread.busyMeter(), reading));
    }

    private static void keepReading(Loop thread, DoubleSupplier meter, AtomicDouble reading) {
        thread.schedule(PERIOD_NANOS, () -> {
            reading.set(meter.getAsDouble());
            keepReading(thread, meter, reading);
        });
    }

    /**
     * For how long each home should gather its steps for a range that is led here, so that all of them together make about
     * one call in a round trip. Every server sends some of a crowd's writes, and in packets of their own they would fill
     * the network that the searches need. A range with fewer steps than that waits for nothing.
     */
    public long restNanos(Replica replica) {
        int senders = combinesSteps() ? GROUPS : services.map().serverCount() - Policy.COPIES;
        long roundTrip = peers.roundTripNanos();
        return traffic(replica).writes() * (double) roundTrip > 1e9 && !residency.isImporting()
                ? Math.clamp(senders * roundTrip, 0, MAX_REST_NANOS)
                : 0;
    }

    /** A combiner's network is as free as this server's, so calls to it need not rest as long as a full leader asks. */
    public long restBeforeCombinerNanos(long restNanos) {
        return Math.min(restNanos, GROUPS * peers.roundTripNanos());
    }

    /**
     * For how long an entry should wait, if its writes rest for much longer anyway. Periods double on the clock that all
     * servers share, so that their entries share packets and syncs.
     */
    public long entryWaitNanos(long restNanos) {
        long millis = Long.highestOneBit(restNanos / ENTRIES_PER_REST / 1_000_000);
        return millis < LEAST_ENTRY_PERIOD_MILLIS
                ? 0
                : 1000 * (1000 * millis - Math.floorMod(services.clock().now(), 1000 * millis));
    }

    /** With fewer servers, one longer rest is quicker than a rest at the home and another at its group's sender. */
    public boolean combinesSteps() {
        return services.map().serverCount() > 2 * GROUPS;
    }

    /** Whether it has far more than its share of this server's work. Load that rises everywhere makes no crowd. */
    public boolean isCrowded(Replica replica) {
        double work = traffic(replica).totalWork();
        double items = (double) replica.state().items();
        // A few idle items are no measure for the rest.
        return calmItems > items && work * calmItems > SplitPolicy.CROWD_DENSITY * calmWork * items;
    }

    /**
     * The share of a crowd's searches to serve. It falls while the machine is too busy to carry its peers' messages in
     * time, which the queue of reads does not show if the network takes more of the machine than the loop does. The searches
     * of a crowd that mostly writes are all served.
     */
    public double crowdShare() {
        return crowdShare;
    }

    SplitPolicy.Range viewOf(Replica replica) {
        return new SplitPolicy.Range() {
            @Override
            public Span span() {
                return replica.span();
            }

            @Override
            public RangeState state() {
                return replica.state();
            }

            @Override
            public boolean knowsQuantiles() {
                return replica.knowsQuantiles();
            }

            @Override
            public Policy policy() {
                return policy;
            }

            @Override
            public boolean isImporting() {
                return residency.isImporting();
            }

            @Override
            public Stream<SplitPolicy> othersLedHere() {
                return table.overlapping(Span.GROUND).stream()
                        .filter(other -> other.id() != replica.id())
                        .flatMap(other -> other.leadership().stream())
                        .map(leader -> leader.splitPolicy);
            }
        };
    }

    void tick(long nowNanos) {
        boolean late = nowNanos - tickNanos > services.settings().nanos(Setting.TICK_MS) + LATE_NANOS;
        lateShare += ((late ? 1 : 0) - lateShare) * LATE_PER_TICK;
        tickNanos = nowNanos;
        unfitNanos = peers.isStraggling() ? nowNanos : unfitNanos;
        crowdShare = searchesCrowd && queueNanos() > CHOKED_NANOS
                ? Math.max(LEAST_CROWD_SHARE, crowdShare * SHARE_KEPT_PER_TICK)
                : Math.min(1, crowdShare + SHARE_REGAINED_PER_TICK);
        if (nowNanos - periodNanos >= PERIOD_NANOS) {
            crowdDelay.endPeriod(nowNanos - periodNanos, 2 * distanceNanos);
            periodNanos = nowNanos;
            busy = Math.max(meter.getAsDouble(), lateShare);
            double queued = queueNanos();
            distanceNanos += queued < 0 ? queued : queued * DISTANCE_PER_PERIOD;
            periods.add(crowdShare < 1 ? 1 : Math.clamp(Math.max(searching(), queued / FULL_QUEUE_NANOS), busy, 1));
            weigh();
        }
    }

    private double searching() {
        double threads = queryThreads.stream().mapToDouble(AtomicDouble::get).sum();
        return threads / FULL_QUERY_THREAD / Math.max(1, Machines.spare(cores));
    }

    private double queueNanos() {
        return (double) peers.roundTripNanos() - distanceNanos;
    }

    private void weigh() {
        Collection<Replica> ground = table.overlapping(Span.GROUND);
        double density = work(ground) / Math.max(1, items(ground));
        List<Replica> calm = ground.stream()
                .filter(replica -> traffic(replica).totalWork()
                        <= density * (double) replica.state().items())
                .toList();
        calmWork = work(calm);
        calmItems = items(calm);
        double crowdSearches = ground.stream()
                .filter(this::isCrowded)
                .mapToDouble(replica -> traffic(replica).readMicros())
                .sum();
        searchesCrowd = crowdSearches / crowdShare > Math.max(LEAST_SHED_MICROS, LEAST_SHED_WORK * work(table.all()));
    }

    private static double work(Collection<Replica> replicas) {
        return replicas.stream()
                .mapToDouble(replica -> traffic(replica).totalWork())
                .sum();
    }

    private static double items(Collection<Replica> replicas) {
        return (double)
                replicas.stream().mapToLong(replica -> replica.state().items()).sum();
    }

    /** The writes that a server leads stand for those that it follows too. */
    private static Traffic traffic(Replica replica) {
        double writes = replica.leadership()
                .map(leader -> leader.splitPolicy.writesPerSecond())
                .orElse(0.0);
        return new Traffic(writes, replica.lease.readMicros.perSecond());
    }
}
