package dev.meander.client.internal.rows;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.RowGroup;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The names that a query has delivered, in 20 to 40 bytes each. It keeps each name's 128-bit {@link NameCode}, under a
 * key that is drawn for this query and never leaves the process.
 *
 * <p>It is an extendible hash table: the first bits of a hash choose a {@link HashPage}, and a full page splits in two.
 * So it never pauses to grow, and its pages can serve the next query.
 */
public final class SeenNames {
    /** That are added at once. */
    public static final int MAX_ROWS = 64;

    private final long key0;
    private final long key1;
    private final HashPage.Pool pool;
    private final Map<String, NameCode> byLayer = new HashMap<>();
    private final long[] firsts = new long[MAX_ROWS];
    private final long[] seconds = new long[MAX_ROWS];
    /** By the first {@link #depth} bits of a hash's second half. A page of less depth is here several times in a row. */
    private HashPage[] directory;

    private int depth;
    private int pages;

    /** Never read: it only keeps the compiler from dropping the loads that warm the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** Starts with room for several times the first names, since splitting costs as much as adding. */
    public SeenNames(long key0, long key1, int first, HashPage.Pool pool) {
        this.key0 = key0;
        this.key1 = key1;
        this.pool = pool;
        depth = Integer.SIZE - Integer.numberOfLeadingZeros(4 * first / HashPage.CAPACITY);
        pages = 1 << depth;
        directory = new HashPage[pages];
        Arrays.setAll(directory, at -> pool.take(depth));
    }

    /**
     * Adds the names of the next so many rows, which are of this layer.
     *
     * @return the set of those whose names were there already, as bits
     */
    public long addNext(String layer, RowGroup rows, int count) {
        long repeats = 0;
        NameCode code = codeOf(layer);
        byte[] bytes = rows.bytes();
        for (int row = 0; row < count && rows.next(); row++) {
            firsts[row] = code.firstOfHead(bytes, rows.headAt());
            seconds[row] = code.second();
        }
        // With no branch between them, the rows' cache misses overlap instead of coming one after another.
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += directory[index(seconds[row])].touch(firsts[row]);
        }
        touched += sum;
        for (int row = 0; row < count; row++) {
            HashPage page = directory[index(seconds[row])];
            if (!page.add(firsts[row], seconds[row])) {
                repeats |= 1L << row;
            } else if (page.isFull()) {
                split(page, seconds[row]);
            }
        }
        return repeats;
    }

    public boolean contains(ItemName name) {
        NameCode code = codeOf(name.layer());
        long first = code.firstOfId(name.bytes(), name.idOffset(), name.bytes().length);
        return directory[index(code.second())].contains(first, code.second());
    }

    public long bytes() {
        return (long) pages * HashPage.BYTES;
    }

    /** Gives its pages back. It cannot be used after that. */
    public void release() {
        for (int at = 0; at < directory.length; ) {
            HashPage page = directory[at];
            at += 1 << (depth - page.depth);
            pool.give(page);
        }
        directory = new HashPage[0];
    }

    private int index(long second) {
        return (int) (second >>> 1 >>> (63 - depth));
    }

    private void split(HashPage page, long second) {
        if (page.depth == depth) {
            HashPage[] old = directory;
            directory = new HashPage[2 * old.length];
            Arrays.setAll(directory, at -> old[at / 2]);
            depth++;
        }
        HashPage low = pool.take(page.depth + 1);
        HashPage high = pool.take(page.depth + 1);
        page.dealTo(low, high);
        int half = 1 << (depth - low.depth);
        int from = index(second) & -2 * half;
        Arrays.fill(directory, from, from + half, low);
        Arrays.fill(directory, from + half, from + 2 * half, high);
        pool.give(page);
        pages++;
    }

    private NameCode codeOf(String layer) {
        return byLayer.computeIfAbsent(layer, absent -> new NameCode(key0, key1, layer));
    }
}
