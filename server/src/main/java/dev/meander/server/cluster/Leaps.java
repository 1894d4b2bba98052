package dev.meander.server.cluster;

import dev.meander.server.base.WallClock.Bounds;
import dev.meander.wire.ClockLead;
import dev.meander.wire.Command;
import org.jspecify.annotations.Nullable;

/**
 * Keeps leaps of the wall clocks out of the time by which items expire. That time is the wall clocks' less their
 * <em>lead</em>, which the control range logs. A leap either way that most servers' monotonic clocks contradict goes into
 * the lead.
 *
 * <p>When most servers have started anew, their wall clocks may have been set right meanwhile. So the time is then taken
 * to be no later than these say, and no earlier than when it was last logged.
 */
final class Leaps {
    /** The cluster version that has {@link ClockLead}. */
    private static final int SINCE = 2;

    /** A smaller leap makes no expiry early, since that waits out twice as much. */
    private static final long LEAST_MILLIS = 1000;

    /** A start with wall clocks that are behind sets the time back by no more than this. */
    private static final long RELOG_NANOS = 300 * Timing.SECOND;

    private final Host host;
    private boolean logging;
    private long loggedNanos;

    /** This leader has settled the lead, or has seen that it holds. */
    private boolean settled;

    Leaps(Host host) {
        this.host = host;
        this.loggedNanos = host.loop().nanos();
    }

    /**
     * The time, or null until a leap is logged.
     *
     * @param kept the time as most servers have kept it, unless too many have started anew
     */
    @Nullable
    Bounds without(Bounds wall, @Nullable Bounds kept) {
        ClockLead logged = host.clockLead();
        long lead = logged.getLeadMs();
        Bounds time = new Bounds(wall.earliest() - lead, wall.latest() - lead, wall.nanos());
        if (host.version().current() < SINCE) {
            return time;
        }
        Bounds expected = kept != null ? kept : settled ? time : afterStart(wall, logged);
        if (time.earliest() > expected.latest() + LEAST_MILLIS || time.latest() < expected.earliest() - LEAST_MILLIS) {
            log(wall.earliest() - expected.earliest(), expected.earliest());
            return null;
        }
        settled = true;
        if (wall.nanos() - loggedNanos > RELOG_NANOS) {
            log(lead, time.earliest());
        }
        return time;
    }

    private static Bounds afterStart(Bounds wall, ClockLead logged) {
        long lead = Math.max(0, logged.getLeadMs());
        return new Bounds(
                Math.max(logged.getTimeMs(), wall.earliest() - lead),
                Math.max(logged.getTimeMs(), wall.latest() - lead),
                wall.nanos());
    }

    private void log(long leadMillis, long timeMillis) {
        if (!logging) {
            logging = true;
            loggedNanos = host.loop().nanos();
            ClockLead.Builder lead =
                    ClockLead.newBuilder().setLeadMs(leadMillis).setTimeMs(timeMillis);
            host.propose(Command.newBuilder().setClockLead(lead), applied -> {
                logging = false;
                settled |= applied;
            });
        }
    }
}
