package dev.meander.server.home;

import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The rows of one home in memory. Home keys are hashes, so a directory indexed by their high bits finds a row's page in
 * one step, grows without moving rows (extendible hashing), and still lists them in key order, page by page.
 */
final class HomeTable {
    private static final int PAGE_BYTES = 1024;
    private static final int PAGE_OVERHEAD_BYTES = 40;

    private final long start;
    private long end;
    private int shift;
    private HomePage[] directory;
    private long memoryBytes;

    /** For the keys whose cell is from {@code start} up to {@code end}. */
    HomeTable(long start, long end) {
        this.start = start;
        this.end = end;
        this.shift = Long.SIZE - Long.numberOfLeadingZeros(start ^ (end - 1));
        this.directory = new HomePage[] {new HomePage(shift)};
    }

    long memoryBytes() {
        return memoryBytes + 4L * directory.length + 1;
    }

    HomeRow get(ItemName name) {
        long key = name.homeKey().cell();
        HomePage page = directory[slot(key)];
        int at = page.find(key, name.bytes());
        return at < 0 ? HomeRow.ABSENT : HomeRow.decode(page.value(at));
    }

    void put(long key, byte[] name, byte[] value) {
        HomePage page = directory[slot(key)];
        int at = page.find(key, name);
        if (at >= 0) {
            page.remove(at);
        }
        memoryBytes -= page.capacity();
        page.add(key, name, value);
        memoryBytes += page.capacity();
        // Keys that crowd together, as in a load in key order, must not blow up the directory.
        if (page.used > PAGE_BYTES
                && page.shift > 0
                && (page.shift > shift || directory.length < 16 + memoryBytes / 64)) {
            divide(page, key);
        }
    }

    /** Makes room for this many rows in advance. */
    void presize(long rows) {
        while (directory.length < rows / 16 && shift > 0) {
            doubleDirectory();
        }
        Arrays.setAll(directory, slot -> new HomePage(shift));
        memoryBytes = (long) PAGE_OVERHEAD_BYTES * directory.length;
    }

    /** Lists the rows from this key to the end of its page, and returns the key after that. */
    long list(long from, BiConsumer<byte[], HomeRow> action) {
        HomePage page = directory[slot(from)];
        for (int at = 0; at < page.used; at = page.next(at)) {
            if (page.key(at) >= from) {
                action.accept(page.name(at), HomeRow.decode(page.value(at)));
            }
        }
        return endOf(page, from);
    }

    /** Drops expired receipts from this key's page, and rows that were there only for those. Returns the next key. */
    long sweep(long from, long forgotten, Changes changes) {
        HomePage page = directory[slot(from)];
        if (page.hasReceipts) {
            page.hasReceipts = false;
            page.prefetch();
            memoryBytes -= page.capacity();
            for (int at = 0, unswept = page.used; at < unswept; ) {
                int size = page.next(at) - at;
                if (page.valueBytes(at) > HomeRow.FIXED_BYTES && sweepRow(page, at, forgotten, changes)) {
                    unswept -= size;
                } else {
                    at += size;
                }
            }
            page.trim();
            memoryBytes += page.capacity();
        }
        return endOf(page, from);
    }

    /** True if the row has left its place. Expired receipts may stay on disk, where they mean nothing. */
    private static boolean sweepRow(HomePage page, int at, long forgotten, Changes changes) {
        HomeRow row = HomeRow.decode(page.value(at));
        List<HomeRow.Receipt> live = row.liveReceipts(forgotten, null);
        if (live.size() == row.receipts().size()) {
            page.hasReceipts = true;
            return false;
        }
        long key = page.key(at);
        byte[] name = page.name(at);
        page.remove(at);
        if (row.exists() || !live.isEmpty()) {
            page.add(key, name, new HomeRow(row.cell(), row.version(), live).encode());
        } else {
            changes.deleteRow(new Key(key, 0), name);
        }
        return true;
    }

    /** The number of items that exist, and the bytes of their names. */
    long[] count() {
        long[] totals = new long[2];
        for (long key = start; key < end; ) {
            HomePage page = directory[slot(key)];
            for (int at = 0; at < page.used; at = page.next(at)) {
                if (page.value(at).getLong() != HomeRow.NOWHERE) {
                    totals[0]++;
                    totals[1] += page.nameBytes(at);
                }
            }
            key = endOf(page, key);
        }
        return totals;
    }

    HomeTable splitOff(long from) {
        HomeTable right = new HomeTable(from, end);
        right.shift = shift;
        right.directory = Arrays.copyOfRange(directory, slot(from), directory.length);
        HomePage shared = right.directory[0];
        HomePage cut = shared.splitOff(from);
        for (int i = 0; i < right.directory.length && right.directory[i] == shared; i++) {
            right.directory[i] = cut;
        }
        end = from;
        directory = Arrays.copyOf(directory, slot(from - 1) + 1);
        measure();
        right.measure();
        return right;
    }

    private void measure() {
        memoryBytes = 0;
        for (long key = start; key < end; key = endOf(directory[slot(key)], key)) {
            memoryBytes += directory[slot(key)].capacity() + PAGE_OVERHEAD_BYTES;
        }
    }

    private void divide(HomePage page, long key) {
        if (page.shift == shift) {
            doubleDirectory();
        }
        long pageEnd = endOf(page, key);
        long middle = (key >>> page.shift << page.shift) + (1L << --page.shift);
        memoryBytes -= page.capacity();
        HomePage upper = page.splitOff(middle);
        memoryBytes += page.capacity() + upper.capacity() + PAGE_OVERHEAD_BYTES;
        if (middle < pageEnd) {
            Arrays.fill(directory, slot(Math.max(middle, start)), slot(pageEnd - 1) + 1, upper);
        }
    }

    private void doubleDirectory() {
        HomePage[] old = directory;
        long first = start >>> --shift;
        directory = new HomePage[slot(end - 1) + 1];
        Arrays.setAll(directory, slot -> old[(int) (((first + slot) >>> 1) - (first >>> 1))]);
    }

    private long endOf(HomePage page, long key) {
        return Math.min(end, ((key >>> page.shift) + 1) << page.shift);
    }

    private int slot(long key) {
        return (int) ((key >>> shift) - (start >>> shift));
    }
}
