package dev.meander.server.ground;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows that fast movers have lately left behind on this server, for readers who came a round trip too late. They are
 * only in memory, and a reader that finds none asks again. For any thread.
 *
 * <p>They lie in a ring, where the newest overwrite the oldest. An entry is the place of the one before it with the same
 * hash (8 bytes), its cell (8), the lengths of the name and the row (4 each), and those two. A table leads from a hash of the key
 * to the last entry that had that hash. So a row is found for as long as the ring has it.
 */
public final class Departures {
    /** In versions. An item that stays for longer can be read where it is. */
    private static final long BRIEF_STAY = 2_000_000;

    private static final int HEADER_BYTES = 24;

    /** A few of the largest rows. */
    private static final int MIN_BYTES = 4 << 20;

    private static final int MAX_BYTES = 16 << 20;

    /** A full ring has about five rows of the usual size for each slot. */
    private static final int SLOT_BITS = 14;

    private final int maxBytes;

    /** It grows until it has {@link #maxBytes}, and only then wraps around. */
    private ByteBuffer ring = ByteBuffer.allocate(0);

    /** Each is 0, or where an entry starts plus 1. Places count on from round to round. */
    private long[] slots = {};

    private long end;

    /** @param memoryBytes what the server's ranges may take */
    public Departures(long memoryBytes) {
        maxBytes = Math.clamp(memoryBytes / 32, MIN_BYTES, MAX_BYTES);
    }

    /** The change with this version has taken the row from its key. */
    void add(long cell, ItemName name, byte[] row, long version) {
        if (version - Rows.version(row, 0) < BRIEF_STAY) {
            add(cell, name, row);
        }
    }

    private synchronized void add(long cell, ItemName name, byte[] row) {
        int size = HEADER_BYTES + name.bytes().length + row.length;
        int at = (int) (end % maxBytes);
        if (at + size > maxBytes) {
            end += maxBytes - at;
            at = 0;
        }
        if (at + size > ring.capacity()) {
            ring = ByteBuffer.wrap(Arrays.copyOf(ring.array(), Math.min(maxBytes, 2 * (at + size))));
            slots = slots.length == 0 ? new long[1 << SLOT_BITS] : slots;
        }
        int slot = slot(cell, name);
        ring.position(at)
                .putLong(slots[slot])
                .putLong(cell)
                .putInt(name.bytes().length)
                .putInt(row.length);
        ring.put(name.bytes()).put(row);
        slots[slot] = end + 1;
        end += size;
    }

    synchronized byte @Nullable [] get(long cell, ItemName name) {
        long start = end == 0 ? -1 : slots[slot(cell, name)] - 1;
        while (start >= 0 && end - start <= maxBytes) {
            ring.position((int) (start % maxBytes));
            start = ring.getLong() - 1;
            long itsCell = ring.getLong();
            int nameBytes = ring.getInt();
            int rowBytes = ring.getInt();
            int rowAt = ring.position() + nameBytes;
            if (itsCell == cell
                    && Arrays.equals(ring.array(), ring.position(), rowAt, name.bytes(), 0, name.bytes().length)) {
                return Arrays.copyOfRange(ring.array(), rowAt, rowAt + rowBytes);
            }
        }
        return null;
    }

    private static int slot(long cell, ItemName name) {
        return (int) (NoteIndex.hash(cell, name.hash()) >>> (Long.SIZE - SLOT_BITS));
    }
}
