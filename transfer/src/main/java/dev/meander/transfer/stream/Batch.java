package dev.meander.transfer.stream;

import dev.meander.client.RecordPage;

/**
 * The next changes of a stream. Both times are by the reader's wall clock, in milliseconds since 1970.
 *
 * @param receivedMillis every one of them began before this
 * @param completeUntilMillis with them, the stream has given every change that was acknowledged before this; 0 if that is not known yet
 */
public record Batch(RecordPage page, long receivedMillis, long completeUntilMillis) {}
