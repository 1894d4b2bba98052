package dev.meander.transfer.archive;

import dev.meander.client.RecordPage;
import dev.meander.protocol.HistoryRecord;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot of the feed, and the changes that lead on from it.
 *
 * @param startTime the causal time of the snapshot
 * @param changesFrom the place in the changes from which they are needed
 * @param cursor where the snapshot goes on; null once it has all been read
 * @param endTime then: no item that it has left out has a later first change
 * @param changesPassed the place at which the changes had passed that time; 0 until they have
 * @param fromMillis then: the first wall time that it serves
 * @param fromClusterMillis the same moment in the cluster time, by which it ages, so that no wrong wall clock prunes it
 * @param untilMillis the last one, if a gap has ended its changes; otherwise 0
 */
public record Base(
        long number,
        long startTime,
        long changesFrom,
        long items,
        long bytes,
        @Nullable String cursor,
        long endTime,
        long changesPassed,
        long fromMillis,
        long fromClusterMillis,
        long untilMillis) {
    static final String PREFIX = "base-";

    static Base begun(long number, RecordPage opening, long changesFrom) {
        return new Base(number, opening.time(), changesFrom, 0, 0, opening.cursor(), 0, 0, 0, 0, 0);
    }

    public String series() {
        return PREFIX + number;
    }

    boolean serves() {
        return changesPassed != 0;
    }

    /** Whether it has lost all its times. Its files stay until it is as old as any that is pruned. */
    boolean isGivenUp() {
        return untilMillis != 0 && untilMillis < fromMillis;
    }

    Base extended(Frame rows, RecordPage page) {
        return new Base(
                number,
                startTime,
                changesFrom,
                items + rows.records().stream().filter(HistoryRecord::isOfItem).count(),
                bytes + rows.bytes(),
                page.newest() == 0 ? page.cursor() : null,
                page.newest(),
                0,
                0,
                0,
                0);
    }

    Base passed(long place, long millis, long clusterMillis) {
        return new Base(number, startTime, changesFrom, items, bytes, null, endTime, place, millis, clusterMillis, 0);
    }

    Base ended(long millis) {
        return new Base(
                number,
                startTime,
                changesFrom,
                items,
                bytes,
                null,
                endTime,
                changesPassed,
                fromMillis,
                fromClusterMillis,
                Math.max(1, millis));
    }
}
