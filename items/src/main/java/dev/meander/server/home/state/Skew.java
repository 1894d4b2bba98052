package dev.meander.server.home.state;

import dev.meander.wire.HomeTime;

/**
 * How a home's time relates to the cluster time, in which the ground has its deadlines. When the home has lost time, as
 * in a reboot of most of its voters, the skew rises. Its items then have more time left than the ground shows. That is
 * wrong for those that were written before the home knew of the loss, and nothing tells them from the others. So whatever
 * turns the ground's deadlines into new ones, as a backup or a recovery does, goes by the {@link #least} skew.
 */
public final class Skew {
    /** A change that is smaller is not logged. */
    private static final long GRAIN_MILLIS = 20;

    /** A change that is smaller is drift, and neither time is the truer for it. */
    private static final long LEAP_MILLIS = 1000;

    /** So that the horizon is seldom logged. */
    private static final long HORIZON_STEP_MILLIS = 10_000;

    private Skew() {}

    /** No deadline that the home still has was given a smaller one. */
    public static long least(HomeTime time) {
        return time.getSkewMs() - time.getShortfallMs();
    }

    /** With the skew that has just been measured. */
    public static HomeTime measured(HomeTime time, long skew) {
        long rise = skew - time.getSkewMs();
        HomeTime.Builder next = time.toBuilder();
        if (time.getReachedMs() >= time.getShortfallUntilMs()) {
            next.clearShortfallMs().clearShortfallUntilMs();
        }
        if (rise > LEAP_MILLIS && time.getReachedMs() < time.getHorizonMs()) {
            next.setShortfallMs(next.getShortfallMs() + rise).setShortfallUntilMs(time.getHorizonMs());
        } else if (rise < -LEAP_MILLIS) {
            next.setShortfallMs(Math.max(0, next.getShortfallMs() + rise));
        }
        return (Math.abs(rise) > GRAIN_MILLIS ? next.setSkewMs(skew) : next).build();
    }

    /** For clocks that are set back because they ran fast. The cluster time has gained as much. */
    public static HomeTime afterSetBack(HomeTime time, long millis) {
        return millis <= GRAIN_MILLIS || time.getReachedMs() >= time.getHorizonMs()
                ? time
                : time.toBuilder()
                        .setSkewMs(time.getSkewMs() + millis)
                        .setShortfallMs(time.getShortfallMs() + millis)
                        .setShortfallUntilMs(time.getHorizonMs())
                        .build();
    }

    /** For a revived home that is about to take deadlines from the ground, which it converts by the {@link #least} skew. */
    static HomeTime beforeMend(HomeTime time, boolean hasDeadlines) {
        return hasDeadlines && time.getReachedMs() != 0
                ? time.toBuilder().setMended(true).build()
                : allowing(HomeTime.getDefaultInstance(), allowance(time), time.getAllowanceUntilMs());
    }

    /** With a deadline from the ground that a recovery has made so much later. */
    static HomeTime allowing(HomeTime time, long millis, long deadline) {
        return millis == 0
                ? time
                : time.toBuilder()
                        .setAllowanceMs(Math.max(millis, allowance(time)))
                        .setAllowanceUntilMs(Math.max(deadline, time.getAllowanceUntilMs()))
                        .build();
    }

    /** The most that a recovery has added to any deadline that is yet to come. */
    public static long allowance(HomeTime time) {
        return time.getReachedMs() < time.getAllowanceUntilMs() ? time.getAllowanceMs() : 0;
    }

    /** The latest time that a mended home may go on from. The cluster time may have lost more than the clocks of its copy. */
    public static long afterMend(HomeTime time, long clusterMillis) {
        return Math.max(time.getReachedMs(), clusterMillis - least(time));
    }

    /** With a deadline that is about to be given the present skew. */
    public static HomeTime covering(HomeTime time, long deadline) {
        return deadline <= time.getHorizonMs()
                ? time
                : time.toBuilder().setHorizonMs(deadline + HORIZON_STEP_MILLIS).build();
    }
}
