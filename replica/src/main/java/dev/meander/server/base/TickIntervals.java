package dev.meander.server.base;

import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;

/**
 * The intervals, in ticks, that follow from a server's settings.
 *
 * @param beat the longest silence towards a peer that shares a range; three fit in an election and four in a lease
 * @param turn between the turns of an idle replica; two and a half fit in a lease
 */
public record TickIntervals(long tickNanos, int election, int beat, int turn) {
    private static final int SERVERS_PER_CONTROL_TICK = 250;
    private static final int MAX_CONTROL_TICKS = 5;

    /**
     * How many ticks make one of the control range's Raft. Its messages can queue behind a report from every server,
     * and an election only adds reports. No query or write waits for it.
     */
    public static int controlTicks(int servers) {
        return Math.min(MAX_CONTROL_TICKS, 1 + servers / SERVERS_PER_CONTROL_TICK);
    }

    /** Longer than a range with a majority can be without a leader, even after a start. */
    public static long patienceMs(Settings settings) {
        return settings.get(Setting.CONFIRM_MS)
                + 3 * settings.get(Setting.TICK_MS) * settings.get(Setting.ELECTION_TICKS);
    }

    public static TickIntervals of(Settings settings) {
        int election = (int) settings.get(Setting.ELECTION_TICKS);
        long lease = settings.get(Setting.LEASE_MS) / settings.get(Setting.TICK_MS);
        return new TickIntervals(
                settings.nanos(Setting.TICK_MS),
                election,
                Math.clamp(Math.min(election / 3, lease / 4), 1, 3),
                Math.clamp(lease * 2 / 5, 1, 5));
    }
}
