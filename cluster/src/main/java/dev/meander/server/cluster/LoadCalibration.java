package dev.meander.server.cluster;

import dev.meander.wire.RangeLoad;
import dev.meander.wire.Report;

/** Corrects the planner's estimates of work by how busy the servers say that they really are. */
final class LoadCalibration {
    private static final double SATURATED = 0.85;
    /** Moving a crowd helps only if the other servers have more to spare. */
    private static final double ABOVE_MEAN = 0.1;

    private static final double MOST_CROWD_COST = 2;
    private static final double RISE_PER_SECOND = 0.4;
    private static final double FALL_PER_SECOND = 0.01;
    private static final double MEAN_PER_REPORT = 0.02;

    private double slowest = 1;
    private long slowestNanos;
    private double meanBusy;
    private double crowdCost = 1;
    private long saturatedUntilNanos;
    private long reportNanos;

    void record(Report report, long nowNanos) {
        if (report.getSpeed() > 0 && (report.getSpeed() <= slowest || nowNanos - slowestNanos > 3 * Timing.SECOND)) {
            slowest = report.getSpeed();
            slowestNanos = nowNanos;
        }
        double seconds = Math.min(1, (double) (nowNanos - reportNanos) / Timing.SECOND);
        reportNanos = nowNanos;
        double change = nowNanos < saturatedUntilNanos ? RISE_PER_SECOND : -FALL_PER_SECOND;
        crowdCost = Math.clamp(crowdCost + change * seconds, 1, MOST_CROWD_COST);
        meanBusy += (report.getBusy() - meanBusy) * MEAN_PER_REPORT;
        if (report.getBusy() > Math.max(SATURATED, meanBusy + ABOVE_MEAN)
                && report.getLoadsList().stream().anyMatch(RangeLoad::getCrowded)) {
            saturatedUntilNanos = nowNanos + Timing.REPORT;
        }
    }

    /** The lowest speed that a server has reported lately. */
    double slowest() {
        return slowest;
    }

    /**
     * What a crowd's traffic costs, as a multiple of the estimate. It rises while a crowd saturates some server: in a
     * large cluster each write comes from another home, and so in a packet of its own.
     */
    double crowdCost() {
        return crowdCost;
    }
}
