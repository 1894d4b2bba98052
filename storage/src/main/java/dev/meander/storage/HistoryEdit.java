package dev.meander.storage;

import java.nio.ByteBuffer;

/** A change to the history file: bytes that are added at its end and deleted from its start, and never moved. */
public sealed interface HistoryEdit {
    /** The bytes must not change afterwards. They replace any that a checkpoint wrote there and never committed. */
    record Append(long offset, ByteBuffer bytes) implements HistoryEdit {}

    /** Nothing before the offset will be read again. */
    record Trim(long offset) implements HistoryEdit {}
}
