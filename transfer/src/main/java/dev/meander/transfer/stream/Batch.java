package dev.meander.transfer.stream;

import dev.meander.client.RecordPage;

/**
 * The next changes of a stream. The first two times are by the reader's wall clock, in milliseconds since 1970.
 *
 * @param receivedMillis every one of them began before this
 * @param completeUntilMillis with them, the stream has given every change that was acknowledged before this; 0 if that is not known yet
 * @param clusterMillis the time from which a copy counts its items' time left: see {@link DeadlineClock}
 * @param readNanos by the loop's clock: when that was
 */
public record Batch(
        RecordPage page, long receivedMillis, long completeUntilMillis, long clusterMillis, long readNanos) {
    /** That time, run on to this instant. */
    public long clusterMillisAt(long nanos) {
        return clusterMillis + (nanos - readNanos) / 1_000_000;
    }
}
