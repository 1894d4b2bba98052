package dev.meander.storage;

import java.nio.ByteBuffer;

/**
 * The log's unit, which most disks write wholly or not at all: a CRC32C of the rest (4 bytes), the sector's position in
 * the log (8), its index in its group (4), payload. Every sector of a segment is valid at all times, so a write that
 * never finished shows as valid <em>old</em> sectors, and damage cannot be mistaken for it.
 */
final class Sector {
    static final int BYTES = 512;
    static final int HEADER_BYTES = 16;
    static final int PAYLOAD_BYTES = BYTES - HEADER_BYTES;

    /** What the kernel writes at a time. A loss of power may spoil all of a page that was being written. */
    static final int PAGE_BYTES = 4096;

    private static final long BLANK = -1;

    enum State {
        CURRENT,
        OLD,
        DAMAGED
    }

    private Sector() {}

    /** How many sectors hold this much payload. */
    static long count(long payloadBytes) {
        return Math.ceilDiv(payloadBytes, PAYLOAD_BYTES);
    }

    static long wholePages(long bytes) {
        return Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
    }

    /** Completes the sector at this offset, whose payload is in place. */
    static void seal(ByteBuffer sectors, int at, long position, int index) {
        sectors.putLong(at + 4, position).putInt(at + 12, index).putInt(at, checksum(sectors, at));
    }

    static ByteBuffer blanks(int count) {
        ByteBuffer sectors = ByteBuffer.allocate(count * BYTES);
        for (int at = 0; at < sectors.capacity(); at += BYTES) {
            seal(sectors, at, BLANK, 0);
        }
        return sectors;
    }

    static State state(ByteBuffer sector, long expectedPosition) {
        long position = position(sector);
        if (sector.getInt(0) != checksum(sector, 0) || position > expectedPosition) {
            return State.DAMAGED;
        }
        return position == expectedPosition ? State.CURRENT : State.OLD;
    }

    static long position(ByteBuffer sector) {
        return sector.getLong(4);
    }

    /** The position of the first sector of this one's group. */
    static long groupStart(ByteBuffer sector) {
        return position(sector) - sector.getInt(12);
    }

    private static int checksum(ByteBuffer sectors, int at) {
        return Checksum.of(sectors.slice(at + 4, BYTES - 4));
    }
}
