package dev.meander.gateway.common;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Starts one loop's reads. All its callers share its links to the servers, on which a small answer waits for the large
 * ones ahead of it. So while several grants read, those whose results are large share a narrow window. For the loop only.
 */
public final class ReadTurns {
    private static final long LARGE_BYTES = 32 << 10;

    /** With one, a flood lost a third of its pace. */
    static final int FEW_READS = 3;

    private final ReadWindow usual = new ReadWindow();
    private final ReadWindow narrow = new ReadWindow(FEW_READS, 0);

    /** The size of each grant's results lately, for those that have had one in this tick, and in the last. */
    private Map<String, Long> sizes = new HashMap<>();

    private Map<String, Long> earlierSizes = new HashMap<>();

    /** See {@link ReadWindow#run}. */
    public <T> CompletableFuture<T> run(String grant, Supplier<CompletableFuture<T>> read, ToLongFunction<T> bytes) {
        boolean crowds = Math.max(sizes.size(), earlierSizes.size()) > 1 && sizeOf(grant) >= LARGE_BYTES;
        return (crowds ? narrow : usual).run(grant, read, value -> {
            long size = bytes.applyAsLong(value);
            long earlier = sizeOf(grant);
            sizes.put(grant, earlier + (size - earlier) / 8);
            return size;
        });
    }

    /** To be called every {@link Pace#TICK}. */
    public void tick() {
        earlierSizes = sizes;
        sizes = new HashMap<>();
        usual.tick();
        narrow.tick();
    }

    private long sizeOf(String grant) {
        return sizes.getOrDefault(grant, earlierSizes.getOrDefault(grant, 0L));
    }
}
