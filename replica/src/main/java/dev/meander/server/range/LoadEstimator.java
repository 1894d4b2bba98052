package dev.meander.server.range;

import dev.meander.geo.Span;
import dev.meander.placement.Machines;
import dev.meander.placement.Policy;
import dev.meander.placement.Traffic;
import dev.meander.protocol.Failover;
import dev.meander.protocol.RangeKind;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.core.SplitPolicy;
import dev.meander.server.range.memory.Residency;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.transport.Peers;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/**
 * How near this server is to saturation, and from that how much work it can do. The limits of load in the settings
 * suit a fast core. A server with cores to spare raises the limit of searches, and one that proves slower lowers both.
 */
public final class LoadEstimator {
    /** The estimated work, in microseconds a second, that fills a fast core. Estimates leave out the fixed costs. */
    private static final double FULL_WORK = 400_000;
    /** With less work, or with more time to spare, fixed costs would make any server look slow. */
    private static final double LEAST_WORK = 10_000;

    private static final double LEAST_BUSY = 0.5;
    private static final double LEAST_SPEED = 1.0 / 8;
    private static final long PERIOD_NANOS = 500_000_000;
    private static final long LATE_NANOS = 3_000_000;
    private static final double FALL_PER_PERIOD = 0.5;
    private static final double RISE_PER_PERIOD = 0.03;
    private static final double LATE_PER_TICK = 0.1;

    /** A round trip to the usual peer that is this long is on its way to costing leases and leaders. */
    private static final long CHOKED_NANOS = 150_000_000;

    private static final double LEAST_CROWD_SHARE = 0.05;
    private static final double SHARE_KEPT_PER_TICK = 0.85;
    private static final double SHARE_REGAINED_PER_TICK = 0.03;

    private final Services services;
    private final ReplicaTable table;
    private final Peers peers;
    private final Residency residency;

    private final DoubleSupplier meter;
    /** The limits for this server's cores. */
    private Policy configured;
    /** The same at its speed. */
    private Policy policy;

    private long tickNanos;
    private long periodNanos;
    /** Of recent ticks. It shows a loop that waits for its core, which its own processor time does not. */
    private double lateShare;

    private double busy;
    private double speed = 1;
    private double cores = 1;
    private double groundWork;
    private double groundItems;
    private double crowdShare = 1;

    LoadEstimator(Services services, ReplicaTable table, Peers peers, Residency residency) {
        this.services = services;
        this.table = table;
        this.peers = peers;
        this.residency = residency;

        this.meter = services.loop().busyMeter();
        this.configured = services.settings().placement();
        this.policy = configured;
        this.tickNanos = services.loop().nanos();
        this.periodNanos = tickNanos;
    }

    public void setCores(double cores) {
        this.cores = cores;
        configured = services.settings().placement().onCores(cores);
    }

    /** Whether a backlog of writes may come from a failure, or from loading an import's ranges, and so will pass. */
    public boolean isCatchingUp() {
        return peers.isCatchingUp() || residency.isWarming();
    }

    /** Whether it is loading the ranges that an import left on disk, or has only just done so. */
    public boolean isWarming() {
        return residency.isWarming();
    }

    /**
     * The longest wait of a write that does not show its range to be stuck. While an import's ranges are loaded, a write
     * may wait for each replica in turn.
     */
    public long explainedNanos() {
        Failover failover = services.map().failover();
        return residency.isWarming() ? failover.catchUpNanos() : failover.stallNanos();
    }

    /** From 0 to 1. */
    public double busy() {
        return busy;
    }

    /** The work that fills this server, as a share of what fills a fast one. At most 1. */
    public double speed() {
        return speed;
    }

    /** Whether it has far more than its share of this server's work. Load that rises everywhere makes no crowd. */
    public boolean isCrowded(Replica replica) {
        double work = traffic(replica).totalWork();
        double items = (double) replica.state().items();
        // A few idle items are no measure for the rest.
        return groundItems > 2 * items
                && work * (groundItems - items) > SplitPolicy.CROWD_DENSITY * (groundWork - work) * items;
    }

    /**
     * The share of a crowd's searches to serve. It falls while the machine is too busy to carry its peers' messages in
     * time, which the queue of reads does not show if the network takes more of the machine than the loop does.
     */
    public double crowdShare() {
        return crowdShare;
    }

    /** Ground with no crowd on it keeps the configured limits: smaller pieces of it would be no easier to place. */
    private Policy policyFor(Replica replica) {
        return speed < 1 && isCrowded(replica) ? policy : configured;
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
                return policyFor(replica);
            }

            @Override
            public boolean isCrowded() {
                return LoadEstimator.this.isCrowded(replica);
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
        crowdShare = busy > LEAST_BUSY && peers.roundTripNanos() > CHOKED_NANOS
                ? Math.max(LEAST_CROWD_SHARE, crowdShare * SHARE_KEPT_PER_TICK)
                : Math.min(1, crowdShare + SHARE_REGAINED_PER_TICK);
        if (nowNanos - periodNanos >= PERIOD_NANOS) {
            periodNanos = nowNanos;
            busy = Math.max(meter.getAsDouble(), lateShare);
            weigh();
        }
    }

    private void weigh() {
        double work = 0;
        groundWork = 0;
        groundItems = 0;
        for (Replica replica : table.all()) {
            Traffic traffic = traffic(replica);
            // Speed is that of one core, and searches are shared among several.
            work += new Traffic(traffic.writes(), traffic.readMicros() / (1 + Machines.spare(cores))).totalWork();
            if (replica.kind() == RangeKind.GROUND) {
                groundWork += traffic.totalWork();
                groundItems += (double) replica.state().items();
            }
        }
        // Time to spare is no proof of speed, but the work done sets a floor at once, as when a server has warmed up.
        double shown = Math.clamp(work / Math.max(busy, LEAST_BUSY) / FULL_WORK, LEAST_SPEED, 1);
        // Where every server holds every range, smaller pieces relieve nobody.
        boolean telling =
                busy >= LEAST_BUSY && work >= LEAST_WORK && services.map().serverCount() > Policy.COPIES;
        speed = Math.max(shown, speed + (telling ? (shown - speed) * FALL_PER_PERIOD : (1 - speed) * RISE_PER_PERIOD));
        policy = configured.atSpeed(speed);
    }

    /** The writes that a server leads stand for those that it follows too. */
    private static Traffic traffic(Replica replica) {
        double writes = replica.leadership()
                .map(leader -> leader.splitPolicy.writesPerSecond())
                .orElse(0.0);
        return new Traffic(writes, replica.lease.readMicros.perSecond());
    }
}
