package dev.meander.server.home.write;

import dev.meander.protocol.Wire;
import dev.meander.protocol.WriteRecord;
import dev.meander.server.base.ClusterTime;
import dev.meander.server.home.state.Skew;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.HomeTime;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the time by which one home's items expire, for its leader. The home logs a <em>clock</em> for each voter: its
 * machine's uptime in one boot, plus an offset. The leader reads them in <em>rounds</em>, one round at a time.
 *
 * <ol>
 *   <li>A deadline counts from the latest of a majority of the clocks, read after its write came.
 *   <li>An item goes once a majority of the clocks have passed its deadline.
 *   <li>When voters change, reboot or drift apart, a majority's clocks are set to a time that a majority had passed
 *       before they were read, and the slowest clock too. That may be a wall clock.
 * </ol>
 *
 * By rule 1, most clocks are no later than a write's starting time plus the true time since, for an uptime may stop but
 * never leaps. Rule 3 keeps that so. Rule 2 meets one of those clocks, so no item goes early, whatever has stood still or
 * rebooted and whatever wall clocks say. The clocks are in the log, so a new leader, a split or a restart loses no time.
 *
 * <p>Fast clocks cannot be told from right ones beside a slow one. So the time keeps pace with the slowest, and one clock that is
 * not fast is enough.
 */
final class ExpiryClock {
    /** Items stay so much longer, which covers what the clocks gain before they are set. */
    private static final long MARGIN_MILLIS = 2000;

    /** Between the rounds of an idle home, and between its entries. A reboot of most voters loses the time since the last. */
    private static final long IDLE_MILLIS = 10_000;

    /** Between the rounds while some item is due. */
    private static final long DUE_MILLIS = 250;

    /** Between the rounds while some voter is new or silent, so that it soon has a clock. */
    private static final long LACKING_MILLIS = 1000;

    /** A client waits for a whole stall, and would be in doubt if the refusal came later. */
    private static final long REPLY_MILLIS = 500;

    private record Waiter(long since, Runnable ready, Consumer<Failure> refused) {}

    /** The time when the round began, and by how much most clocks had run ahead of it. */
    private record Target(long millis, long gainedMillis) {}

    private final HomeLeader home;
    private final Uptimes uptimes;
    private final ClusterTime cluster;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    /** As the next entry leaves it, but that {@code reached_ms} is always the latest that a majority has passed. */
    private HomeTime time = HomeTime.getDefaultInstance();

    private HomeTime proposed = time;
    private @Nullable Round round;

    /** What the last round has found for rule 1, as of its end. */
    private long latest;

    private long endedAt = Long.MIN_VALUE / 2;
    private long allAskedAt = Long.MIN_VALUE / 2;
    private long setAt = Long.MIN_VALUE / 2;

    /** The voters that have answered the last round. If some has not, a round that waits for all comes sooner. */
    private Set<Long> lastHeard = Set.of();

    ExpiryClock(HomeLeader home, Uptimes uptimes, ClusterTime cluster) {
        this.home = home;
        this.uptimes = uptimes;
        this.cluster = cluster;
    }

    /** Once the home has applied all that earlier leaders have logged, and before any write. */
    void resume() {
        time = home.state().hasExpiring()
                ? home.state().time()
                : home.state().time().toBuilder()
                        .clearHorizonMs()
                        .clearShortfallUntilMs()
                        .build();
        proposed = time;
    }

    /** Runs one of the two, once a write that has just come can be given a deadline, or has waited too long for that. */
    void await(Runnable ready, Consumer<Failure> refused) {
        waiters.add(new Waiter(now(), ready, refused));
        proceed();
    }

    void tick() {
        long patience = home.services.map().failover().stallNanos() / 1_000_000 - REPLY_MILLIS;
        while (round == null && !waiters.isEmpty() && now() - waiters.element().since > patience) {
            waiters.remove()
                    .refused
                    .accept(Wire.failure(
                            Failure.Code.UNAVAILABLE,
                            "a time to live needs the clocks of most of its home's servers, and in a new"
                                    + " cluster the control range"));
        }
        if (round != null) {
            round.endIfEnough();
        } else {
            proceed();
        }
    }

    /** Deadlines up to this have passed. */
    long expiredMillis() {
        return Math.max(0, time.getReachedMs() - MARGIN_MILLIS);
    }

    /** About what a round would now make of {@link #expiredMillis}, by this machine's clock alone. */
    long expectedMillis() {
        return latest == 0 ? expiredMillis() : latestMillis() - MARGIN_MILLIS;
    }

    /** See {@code LocateReply.time_ms}. Empty until a round has ended. */
    OptionalLong exportMillis() {
        return latest == 0
                ? OptionalLong.empty()
                : OptionalLong.of(latestMillis() + Skew.least(time) - Skew.allowance(time));
    }

    private long latestMillis() {
        return latest == 0 ? cluster.millis() : latest + now() - endedAt;
    }

    /** Whether there is reason for an entry even without writes. */
    boolean hasNews() {
        long unlogged = time.getReachedMs() - proposed.getReachedMs();
        return (home.state().hasExpiring() && unlogged >= IDLE_MILLIS / 2)
                || (!time.equals(proposed)
                        && !time.toBuilder()
                                .setReachedMs(proposed.getReachedMs())
                                .build()
                                .equals(proposed));
    }

    /** Completes an entry that has these writes. All must pass here, so that no time is logged before the clocks that gave it. */
    void addTo(HomeBatch.Builder batch, List<WriteRecord> writes) {
        long longest = 0;
        for (WriteRecord write : writes) {
            longest = Math.max(longest, write.ttlMillis());
            if (write.client() == 0) {
                batch.setExpiredMs(expiredMillis());
            }
        }
        if (longest > 0) {
            batch.setLatestMs(latestMillis());
            time = latest == 0 ? time : Skew.covering(time, batch.getLatestMs() + longest);
        }
        if (hasNews()) {
            batch.setTime(time);
            proposed = time;
        }
    }

    private void proceed() {
        if (round != null || !home.isCurrent()) {
            return;
        }
        boolean expiring = home.state().hasExpiring();
        if (waiters.isEmpty() && !expiring) {
            return;
        }
        boolean all = now() - allAskedAt >= (lastHeard.equals(home.voters()) ? IDLE_MILLIS : LACKING_MILLIS);
        if (all
                || !waiters.isEmpty()
                || (now() - endedAt >= DUE_MILLIS && home.state().mayBeDue(expectedMillis()))) {
            new Round(all, null, now()).begin();
        }
    }

    private void release(int count) {
        List<Waiter> ready = waiters.stream().limit(count).toList();
        ready.forEach(_ -> waiters.remove());
        ready.forEach(waiter -> waiter.ready.run());
    }

    private long now() {
        return cluster.machine.millis();
    }

    private final class Round {
        final Set<Long> voters = home.voters();
        final Set<Long> awaited = new LinkedHashSet<>(voters);
        final UptimeReadings readings;

        /** How many writes had come when it began. */
        final int served = waiters.size();

        /** Whether it waits even for slow servers, once a majority of the clocks agree. */
        final boolean all;

        /** Null unless the round sets the clocks. */
        final @Nullable Target target;

        Round(boolean all, @Nullable Target target, long began) {
            this.all = all;
            this.target = target;
            this.readings = new UptimeReadings(voters, began);
            allAskedAt = all ? began : allAskedAt;
        }

        void begin() {
            round = this;
            time.getClocksList().forEach(clock -> awaited.add(clock.getNode()));
            for (long node : awaited) {
                uptimes.read(node, reply -> {
                    awaited.remove(node);
                    if (reply != null) {
                        readings.add(node, reply, now());
                    }
                    endIfEnough();
                });
            }
        }

        void endIfEnough() {
            if (!this.equals(round) || !home.isCurrent()) {
                return;
            }
            long now = now();
            if (!all && awaited.stream().noneMatch(uptimes::isQuick) && readings.agree(time, now)) {
                end(now);
            } else if (readings.heardVoters().size() <= voters.size() / 2) {
                round = awaited.isEmpty() ? null : this;
            } else if (awaited.stream().anyMatch(uptimes::isPrompt)) {
                return;
            } else if (target != null) {
                time = Skew.afterSetBack(readings.set(time, target.millis), target.gainedMillis);
                end(now);
            } else if (readings.agree(time, now) && readings.fit(time)) {
                end(now);
            } else {
                reset(now);
            }
        }

        /** The time to go on from, or 0 if it cannot be told yet. */
        long restartMillis(long now) {
            if (time.getReachedMs() == 0 && !home.state().hasExpiring()) {
                return readings.clusterMillis(now);
            }
            if (time.getReachedMs() != 0 && !time.getMended()) {
                return readings.proven(time, now);
            }
            // It has deadlines that were counted in the cluster time: by 0.4.0, or before a recovery.
            if (!cluster.isCurrent()) {
                return 0;
            }
            return time.getMended()
                    ? Math.min(readings.passed(time, now), Skew.afterMend(time, cluster.millis()))
                    : cluster.millis();
        }

        void reset(long now) {
            long passed = restartMillis(now);
            round = null;
            if (passed != 0) {
                // Or a wall clock that stands still would stop the time, in steps that each look like drift.
                long gained =
                        Math.min(passed - readings.slowest(time, passed, now), UptimeReadings.mostGain(now - setAt));
                new Round(true, new Target(passed - gained, gained), now).begin();
            }
        }

        void end(long now) {
            round = null;
            endedAt = now;
            lastHeard = readings.heardVoters();
            latest = readings.latest(time, now);
            time = readings.withUnbroken(time, now).toBuilder()
                    .setReachedMs(readings.passed(time, now))
                    .build();
            long clusterMillis = readings.clusterMillis(now);
            time = clusterMillis == 0 ? time : Skew.measured(time, clusterMillis - latest);
            if (target != null) {
                setAt = allAskedAt;
                home.log.flushSoon();
            }
            release(served);
            proceed();
        }
    }
}
