package dev.meander.server.range.snapshot;

import dev.meander.geo.Span;
import dev.meander.protocol.Loop;
import dev.meander.storage.Disk;
import dev.meander.wire.RangeMeta;

/** Says which copies of ranges fit on this server's disk. */
final class RoomForCopies {
    /** A row's header, and a guess at its name. */
    private static final int ROW_BYTES = 40;

    /** The range whose copy did not fit may have split or shrunk after this long. */
    private static final long REFUSAL_NANOS = 60_000_000_000L;

    private final Disk disk;
    private final Loop loop;
    private long refusedBytes;
    private long refusalEndNanos = Long.MIN_VALUE;

    RoomForCopies(Disk disk, Loop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    /** About what a copy takes, without its kept rows. An offer of 0.5.0 says nothing of that. */
    static long bytesOf(RangeMeta meta) {
        return meta.getBytes() + ROW_BYTES * meta.getItems();
    }

    /** {@code comingBytes} are still to be written, of this copy and of all others. */
    boolean takesNewReplica(long bytes, long comingBytes) {
        boolean fits = comingBytes <= disk.bytesForNewReplicas();
        if (!fits) {
            refusedBytes = Math.max(bytes, comingBytes);
            refusalEndNanos = loop.nanos() + REFUSAL_NANOS;
        }
        return fits && disk.hasRoom();
    }

    /** A disk that is too full to catch up still takes a copy that frees more than it takes: that is how deletes reach it. */
    boolean takesForVoter(Span span, long bytes, long comingBytes) {
        return disk.hasRoomToCatchUp()
                || (!disk.waitsForRoom() && bytes + comingBytes <= disk.freeBytes() && 2 * bytes <= disk.bytesIn(span));
    }

    /** Whether the planner may send it more replicas. */
    boolean isSpare() {
        return disk.hasRoomToSpare() && (loop.nanos() >= refusalEndNanos || refusedBytes <= disk.bytesForNewReplicas());
    }
}
