package dev.meander.storage;

import java.nio.ByteBuffer;

/** A change to the history file: bytes that are added at its end and deleted anywhere, and never moved. */
public sealed interface HistoryEdit {
    /** Space is freed only in aligned pieces of this size. Offsets that are skipped at the end of one take none. */
    int SEGMENT_BYTES = 4 << 20;

    /** The bytes must not change afterwards. They replace any that a checkpoint wrote there and never committed. */
    record Append(long offset, ByteBuffer bytes) implements HistoryEdit {}

    /** Nothing from the start up to the end will be read again. */
    record Delete(long start, long end) implements HistoryEdit {}
}
