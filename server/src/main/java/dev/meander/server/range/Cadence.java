package dev.meander.server.range;

import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;

/**
 * The intervals, in ticks, that follow from a server's settings.
 *
 * @param beat the longest silence towards a peer that shares a range; three fit in an election and six in a lease
 * @param turn between the turns of an idle replica; four fit in a lease
 */
record Cadence(int election, int beat, int turn) {
    static Cadence of(Settings settings) {
        int election = (int) settings.get(Setting.ELECTION_TICKS);
        long lease = settings.get(Setting.LEASE_MS) / settings.get(Setting.TICK_MS);
        return new Cadence(election, Math.clamp(Math.min(election / 3, lease / 6), 1, 3), Math.clamp(lease / 4, 1, 5));
    }
}
