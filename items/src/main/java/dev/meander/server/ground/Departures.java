package dev.meander.server.ground;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The rows that fast movers have lately left behind on this server, for readers who came a round trip too late. They are
 * only in memory, and a reader that finds none asks again. For any thread.
 */
public final class Departures {
    /** In versions. An item that stays for longer can be read where it is. */
    private static final long BRIEF_STAY = 2_000_000;

    private static final int ENTRY_BYTES = 160;

    /** A few of the largest rows. */
    private static final long MIN_BYTES = 4 << 20;

    private static final long MAX_BYTES = 32 << 20;

    private record Origin(long cell, ItemName name) {}

    private final Cache<Origin, byte[]> rows;

    /** @param memoryBytes what the server's ranges may take */
    public Departures(long memoryBytes) {
        rows = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(Math.clamp(memoryBytes / 32, MIN_BYTES, MAX_BYTES))
                .weigher((Origin origin, byte[] row) -> ENTRY_BYTES + origin.name.bytes().length + row.length)
                .build();
    }

    /** The change with this version has taken the row from its key. */
    void add(long cell, ItemName name, byte[] row, long version) {
        if (version - Rows.version(row, 0) < BRIEF_STAY) {
            rows.put(new Origin(cell, name), row);
        }
    }

    byte @Nullable [] get(long cell, ItemName name) {
        return rows.getIfPresent(new Origin(cell, name));
    }
}
