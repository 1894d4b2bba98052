package dev.meander.bench.check;

import dev.meander.bench.traffic.Operation;
import dev.meander.bench.traffic.State;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Every write that one client sent, and its outcome. It is kept in large arrays of numbers, which the collector never
 * copies, so a long record does not lengthen the pauses that would show up as latency.
 */
public final class WriteLog {
    private static final int ITEM = 0;
    private static final int LAT = 1;
    private static final int LON = 2;
    private static final int CHECKSUM = 3;
    private static final int SENT = 4;
    private static final int SAVED = 5;
    private static final int FIELDS = 6;
    // Just under 16 MiB, which fills whole regions of the heap.
    private static final int CHUNK = 349_000 * FIELDS;
    private static final long DELETED = Long.MIN_VALUE;
    private static final long REFUSED = Long.MIN_VALUE;

    /** A write whose outcome stays unknown unless one of these is called. */
    public static final class Pending {
        private final long[] chunk;
        private final int at;

        private Pending(long[] chunk, int at) {
            this.chunk = chunk;
            this.at = at;
        }

        public void saved(long nanos) {
            chunk[at + SAVED] = nanos;
        }

        public void refused() {
            chunk[at + SAVED] = REFUSED;
        }
    }

    private final List<long[]> chunks = new ArrayList<>(List.of(new long[CHUNK]));
    private int used;

    /** Called by one thread, before it sends the write. */
    public Pending add(Operation.Change change, long sentNanos) {
        if (used == CHUNK) {
            chunks.add(new long[CHUNK]);
            used = 0;
        }
        long[] chunk = chunks.getLast();
        State result = change.result();
        chunk[used + ITEM] = change.item();
        chunk[used + CHECKSUM] = result == null ? DELETED : result.checksum();
        if (result != null) {
            chunk[used + LAT] = Double.doubleToRawLongBits(result.lat());
            chunk[used + LON] = Double.doubleToRawLongBits(result.lon());
        }
        chunk[used + SENT] = sentNanos;
        chunk[used + SAVED] = Version.NEVER;
        used += FIELDS;
        return new Pending(chunk, used - FIELDS);
    }

    /** Visits the writes that were not refused, with their items, in the order sent. */
    void forEach(ObjLongConsumer<Version> visitor) {
        for (int i = 0; i < chunks.size(); i++) {
            long[] chunk = chunks.get(i);
            for (int at = 0; at < (i == chunks.size() - 1 ? used : CHUNK); at += FIELDS) {
                if (chunk[at + SAVED] != REFUSED) {
                    State state = chunk[at + CHECKSUM] == DELETED
                            ? null
                            : new State(
                                    Double.longBitsToDouble(chunk[at + LAT]),
                                    Double.longBitsToDouble(chunk[at + LON]),
                                    (int) chunk[at + CHECKSUM]);
                    visitor.accept(new Version(state, chunk[at + SENT], chunk[at + SAVED]), chunk[at + ITEM]);
                }
            }
        }
    }
}
