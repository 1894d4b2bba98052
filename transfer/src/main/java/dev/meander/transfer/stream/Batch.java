package dev.meander.transfer.stream;

import dev.meander.client.RecordPage;

/**
 * The next changes of a stream. The first two times are by the reader's wall clock, in milliseconds since 1970.
 *
 * @param receivedMillis every one of them began before this
 * @param completeUntilMillis with them, the stream has given every change that was acknowledged before this; 0 if that is not known yet
 * @param readNanos by the loop's clock: when the page had its {@code clusterMillis}
 */
public record Batch(RecordPage page, long receivedMillis, long completeUntilMillis, long readNanos) {}
