package dev.meander.server.home.state;

import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * The rows of one home in memory. Home keys are hashes, so a directory indexed by their high bits finds a row's page in
 * one step, grows without moving rows (extendible hashing), and still lists them in key order, page by page.
 */
public final class HomeTable {
    private static final int PAGE_BYTES = 32 << 10;
    /** With ids of the usual length, this many nearly fill a page. */
    private static final int PAGE_ROWS = 900;

    private static final int SIFT_BYTES = 8 * PAGE_BYTES;

    private final LayerCodes layers;
    private final long start;
    private long end;
    private int shift;
    private HomePage[] directory;
    private long memoryBytes;

    /** No row has an earlier deadline. */
    private long earliestDeadline = Long.MAX_VALUE;

    /** For the keys whose cell is from {@code start} up to {@code end}. */
    HomeTable(long start, long end) {
        this(start, end, new LayerCodes());
    }

    private HomeTable(long start, long end, LayerCodes layers) {
        this.layers = layers;
        this.start = start;
        this.end = end;
        this.shift = Long.SIZE - Long.numberOfLeadingZeros(start ^ (end - 1));
        this.directory = new HomePage[] {new HomePage(shift, layers, 0)};
        measure();
    }

    long memoryBytes() {
        return memoryBytes + 4L * directory.length;
    }

    boolean covers(long key) {
        return key >= start && key < end;
    }

    HomePage pageOf(long key) {
        return directory[slot(key)];
    }

    public HomeRow get(ItemName name) {
        long key = name.homeKey().cell();
        return directory[slot(key)].get(key, name.bytes());
    }

    /** Whether the name has a row, if only for its receipts or as {@link HomeRow#ABSENT}. */
    boolean has(ItemName name) {
        long key = name.homeKey().cell();
        return directory[slot(key)].has(key, name.bytes());
    }

    /** As the cell of {@link #get}, but cheaper. */
    public long cell(ItemName name) {
        long key = name.homeKey().cell();
        return directory[slot(key)].cell(key, name.bytes());
    }

    /** The key is the cell of the name's home key. */
    void put(long key, byte[] name, HomeRow row) {
        HomePage page = directory[slot(key)];
        memoryBytes -= page.memoryBytes();
        page.put(key, name, row);
        earliestDeadline = Math.min(earliestDeadline, page.earliestDeadline());
        grown(page, key);
    }

    /** Of an item that exists, has no deadline and no receipt, and has no row here yet. */
    void add(long key, byte[] name, long cell, long version) {
        HomePage page = directory[slot(key)];
        memoryBytes -= page.memoryBytes();
        page.add(key, name, cell, version);
        grown(page, key);
    }

    private void grown(HomePage page, long key) {
        memoryBytes += page.memoryBytes();
        // Keys that crowd together, as in a load in key order, must not blow up the directory.
        if (page.rowBytes() > PAGE_BYTES
                && page.shift > 0
                && (page.shift > shift || directory.length < 16 + memoryBytes / 1024)) {
            divide(page, key);
        }
    }

    /** Makes room for this many rows in an empty table. */
    void presize(long rows) {
        while (directory.length < rows / PAGE_ROWS && shift > 0) {
            doubleDirectory();
        }
        int each = (int) (rows / directory.length);
        Arrays.setAll(directory, slot -> new HomePage(shift, layers, each));
        measure();
    }

    /** Lists the items newer than a version, from this key to the end of its page, without their receipts, and returns the key after that. */
    public long list(long from, long since, BiConsumer<byte[], HomeRow> action) {
        return list(from, since, List.of(), action);
    }

    /** Only those of the layers with these prefixes, if any are given. */
    public long list(long from, long since, List<byte[]> prefixes, BiConsumer<byte[], HomeRow> action) {
        HomePage page = directory[slot(from)];
        page.list(from, since, prefixes, action);
        return endOf(page, from);
    }

    /** Chooses rows without reading them whole. */
    interface Sieve {
        boolean keeps(long newestVersion, boolean exists, long deadline);
    }

    /**
     * Drops the rows that the sieve does not keep from a few pages, the first of which has this key, and joins what is
     * left of those. Returns the key after them.
     */
    long sift(long from, Sieve sieve) {
        int wider = directory[slot(from)].shift;
        long first = startOf(wider, from);
        while (startOf(wider + 1, from) == first
                && endOf(wider, from) < end
                && bytesOf(pages(first, endOf(wider + 1, from))) <= SIFT_BYTES) {
            wider++;
        }
        long next = endOf(wider, from);
        List<HomePage> old = pages(first, next);
        HomePage joined = new HomePage(wider, layers, 0);
        Arrays.fill(directory, slot(first), slot(next - 1) + 1, joined);
        memoryBytes += joined.memoryBytes() - bytesOf(old);
        old.forEach(page -> page.sift(sieve, (name, row) -> put(name.homeKey().cell(), name.bytes(), row)));
        return next;
    }

    /**
     * Drops expired receipts, and rows that were there only for those, from the first page at or after this key that has
     * any. Returns the next key.
     */
    long sweep(long from, long forgotten, Changes changes) {
        int slot = slot(from);
        while (!directory[slot].needsSweep(forgotten)) {
            if (++slot == directory.length) {
                return end;
            }
        }
        HomePage page = directory[slot];
        memoryBytes -= page.memoryBytes();
        page.sweep(forgotten, changes);
        memoryBytes += page.memoryBytes();
        return endOf(page, ((start >>> shift) + slot) << shift);
    }

    void clear(LayerClearing clearing, Changes changes) {
        pages(start, end).forEach(page -> page.clear(clearing, changes));
        measure();
    }

    long earliestDeadline() {
        return earliestDeadline;
    }

    /**
     * Offers the name of each row whose deadline is up to this time, page by page from this key's, all the way round or until the action says to stop. Returns the key to go on from.
     */
    public long due(long from, long millis, Predicate<byte[]> action) {
        long earliest = Long.MAX_VALUE;
        long key = from < start || from >= end ? start : from;
        for (long left = end - start; left > 0; ) {
            HomePage page = directory[slot(key)];
            memoryBytes -= page.memoryBytes();
            boolean more = page.due(millis, action);
            memoryBytes += page.memoryBytes();
            earliest = Math.min(earliest, page.earliestDeadline());
            long next = endOf(page, key);
            left -= next - key;
            key = next == end ? start : next;
            if (!more) {
                return key;
            }
        }
        earliestDeadline = earliest;
        return key;
    }

    /** The number of items that exist, the bytes of their names, and how many have a deadline. */
    long[] count() {
        long[] totals = new long[3];
        pages(start, end).forEach(page -> page.count(totals));
        return totals;
    }

    boolean hasCodesForAllLayers() {
        return !layers.areAllTaken();
    }

    /** Gives numbers of items, each with the start of their names, which is at least their layer. A layer may come often. */
    void countLayers(ObjLongConsumer<byte[]> action) {
        long[] byCode = new long[1 << LayerCodes.BITS];
        pages(start, end).forEach(page -> page.countLayers(byCode, name -> action.accept(name, 1)));
        for (int code = 1; code < byCode.length; code++) {
            if (byCode[code] > 0) {
                action.accept(layers.prefix(code), byCode[code]);
            }
        }
    }

    HomeTable splitOff(long from) {
        HomeTable right = new HomeTable(from, end, layers);
        right.shift = shift;
        right.earliestDeadline = earliestDeadline;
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
        memoryBytes = bytesOf(pages(start, end));
    }

    private List<HomePage> pages(long from, long to) {
        List<HomePage> pages = new ArrayList<>();
        for (long key = from; key < to; key = endOf(pages.getLast(), key)) {
            pages.add(directory[slot(key)]);
        }
        return pages;
    }

    private static long bytesOf(List<HomePage> pages) {
        return pages.stream().mapToLong(HomePage::memoryBytes).sum();
    }

    private void divide(HomePage page, long key) {
        if (page.shift == shift) {
            doubleDirectory();
        }
        long pageEnd = endOf(page, key);
        long middle = (key >>> page.shift << page.shift) + (1L << --page.shift);
        memoryBytes -= page.memoryBytes();
        HomePage upper = page.splitOff(middle);
        memoryBytes += page.memoryBytes() + upper.memoryBytes();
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
        return endOf(page.shift, key);
    }

    /** Of the table's keys that agree with this one in all but so many low bits. */
    private long endOf(int bits, long key) {
        return Math.min(end, ((key >>> bits) + 1) << bits);
    }

    private long startOf(int bits, long key) {
        return Math.max(start, key >>> bits << bits);
    }

    private int slot(long key) {
        return (int) ((key >>> shift) - (start >>> shift));
    }
}
