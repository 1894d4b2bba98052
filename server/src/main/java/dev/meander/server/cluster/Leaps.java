package dev.meander.server.cluster;

import dev.meander.server.base.WallClock.Bounds;
import dev.meander.wire.ClockLead;
import dev.meander.wire.Command;
import org.jspecify.annotations.Nullable;

/**
 * Keeps leaps of the wall clocks out of the time by which items expire. That time is the wall clocks' less their
 * <em>lead</em>, which the control range logs. A leap ahead that most servers' monotonic clocks contradict adds to the
 * lead, and a leap back takes from it. The lead is never below 0, since wall clocks that are set right while the cluster
 * is down would then make every item go early.
 */
final class Leaps {
    /** The cluster version that has {@link ClockLead}. */
    private static final int SINCE = 2;

    /** A smaller leap makes no expiry early, since that waits out twice as much. */
    private static final long LEAST_MILLIS = 1000;

    private final Host host;
    private boolean logging;

    Leaps(Host host) {
        this.host = host;
    }

    /**
     * The time, or null until a leap is logged.
     *
     * @param kept the time as most servers have kept it, unless too many have started anew
     */
    @Nullable
    Bounds without(Bounds wall, @Nullable Bounds kept) {
        ClockLead logged = host.clockLead();
        Bounds time =
                new Bounds(wall.earliest() - logged.getLeadMs(), wall.latest() - logged.getLeadMs(), wall.nanos());
        long earliest = kept == null ? logged.getTimeMs() : kept.earliest();
        boolean ahead = kept != null && time.earliest() > kept.latest() + LEAST_MILLIS;
        boolean back = logged.getLeadMs() > 0 && time.latest() < earliest - LEAST_MILLIS;
        if (host.version().current() < SINCE || !(ahead || back)) {
            return time;
        }
        if (!logging) {
            logging = true;
            ClockLead.Builder lead = ClockLead.newBuilder()
                    .setLeadMs(Math.max(0, wall.earliest() - earliest))
                    .setTimeMs(earliest);
            host.propose(Command.newBuilder().setClockLead(lead), _ -> logging = false);
        }
        return null;
    }
}
