package dev.meander.server.cluster;

import dev.meander.server.base.WallClock;
import dev.meander.server.base.WallClock.Bounds;
import dev.meander.wire.ClockLead;
import dev.meander.wire.Command;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps leaps of the wall clocks out of the time by which items expire. That time is the wall clocks' less their
 * <em>lead</em>, which the control range logs. A leap either way that most servers' monotonic clocks contradict goes into
 * the lead, also if those servers have restarted in between.
 *
 * <p>When most machines have booted anew, their wall clocks may have been set meanwhile. So the time is then taken to be
 * no later than these say, nor than the clocks of the other machines allow, and no earlier than when it was last logged,
 * or last saved by most servers.
 */
final class Leaps {
    /** The cluster version that has {@link ClockLead}. */
    static final int SINCE = 2;

    /** A smaller leap makes no expiry early, since that waits out twice as much. */
    private static final long LEAST_MILLIS = 1000;

    /** A start with wall clocks that are behind sets the time back by no more than this, whatever the servers have saved. */
    private static final long RELOG_MILLIS = 300_000;

    private final Host host;
    private boolean logging;

    /** This leader has settled the lead, or has seen that it holds. */
    private boolean settled;

    Leaps(Host host) {
        this.host = host;
    }

    /**
     * The time, or null until a leap is logged.
     *
     * @param kept the time as most servers have kept it, unless too many machines have booted anew
     * @param survivors the time by each machine that has not
     * @param saved the leads that the servers have saved
     * @param reachedMillis how far the time had got by what most servers have saved, or 0
     */
    @Nullable
    Bounds without(
            Bounds wall,
            @Nullable Bounds kept,
            List<Bounds> survivors,
            Collection<ClockLead> saved,
            long reachedMillis) {
        ClockLead logged = host.clockLead();
        Bounds time = less(wall, logged.getLeadMs());
        if (host.version().current() < SINCE) {
            return time;
        }
        if (logged.getTimeMs() == 0 && saved.stream().anyMatch(lead -> lead.getTimeMs() != 0)) {
            // A recovery has founded the control range again.
            log(Collections.max(saved, Comparator.comparingLong(ClockLead::getTimeMs)), false);
            return null;
        }
        Bounds expected = kept != null
                ? narrowed(kept, time, survivors, reachedMillis)
                : afterBoot(time, settled ? time : byWallClocks(wall, logged, reachedMillis), survivors);
        if (!agree(time, expected)) {
            log(leap(logged, wall.earliest() - expected.earliest(), expected.earliest()), true);
            return null;
        }
        settled = true;
        if (time.earliest() - logged.getTimeMs() > RELOG_MILLIS) {
            log(logged.toBuilder().setTimeMs(time.earliest()).build(), true);
        }
        return time;
    }

    /**
     * A machine that boots while the wall clocks disagree keeps bounds that take them all in, and a leap within those would
     * pass for the time. So the rules for a boot still hold within wide bounds.
     */
    private static Bounds narrowed(Bounds kept, Bounds time, List<Bounds> survivors, long reachedMillis) {
        if (kept.width() <= WallClock.TOLERANCE_MILLIS || !agree(time, kept)) {
            return kept;
        }
        Bounds guess = afterBoot(time, noEarlierThan(reachedMillis, time), survivors);
        return agree(guess, kept) ? guess : kept;
    }

    /** The survivors are a minority, so they can bear the wall clocks out or hold the time back, but not advance it. */
    private static Bounds afterBoot(Bounds time, Bounds guess, List<Bounds> survivors) {
        if (survivors.stream().anyMatch(survivor -> agree(time, survivor))) {
            return time;
        }
        // The others may have stood still.
        return survivors.stream()
                .max(Comparator.comparingLong(Bounds::latest))
                .filter(survivor -> survivor.latest() < guess.earliest())
                .orElse(guess);
    }

    /** A lead below zero is dropped if the clocks have gone on far enough to hide the undoing of a leap back. */
    private static Bounds byWallClocks(Bounds wall, ClockLead logged, long reachedMillis) {
        long last = Math.max(logged.getTimeMs(), reachedMillis);
        long goneOn = wall.latest() - logged.getLeadMs() - last;
        boolean holds = logged.getLeadMs() >= 0 || goneOn + LEAST_MILLIS < logged.getLeastSetbackMs();
        return noEarlierThan(last, less(wall, holds ? logged.getLeadMs() : 0));
    }

    private static Bounds noEarlierThan(long millis, Bounds time) {
        return new Bounds(Math.max(millis, time.earliest()), Math.max(millis, time.latest()), time.nanos());
    }

    private static ClockLead leap(ClockLead before, long leadMillis, long timeMillis) {
        long setback = before.getLeadMs() - leadMillis;
        long least = before.getLeastSetbackMs();
        if (setback > 0 && (least == 0 || setback < least)) {
            least = setback;
        }
        return ClockLead.newBuilder()
                .setLeadMs(leadMillis)
                .setTimeMs(timeMillis)
                .setLeastSetbackMs(leadMillis < 0 ? least : 0)
                .build();
    }

    private static Bounds less(Bounds wall, long leadMillis) {
        return new Bounds(wall.earliest() - leadMillis, wall.latest() - leadMillis, wall.nanos());
    }

    static boolean agree(Bounds one, Bounds other) {
        return one.earliest() <= other.latest() + LEAST_MILLIS && one.latest() >= other.earliest() - LEAST_MILLIS;
    }

    private void log(ClockLead lead, boolean settles) {
        if (!logging) {
            logging = true;
            host.propose(Command.newBuilder().setClockLead(lead), applied -> {
                logging = false;
                settled |= applied && settles;
            });
        }
    }
}
