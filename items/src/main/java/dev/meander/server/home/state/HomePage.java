package dev.meander.server.home.state;

import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Several hundred home rows, and a hash index over them. Keys are not stored, since a name gives its key again. A write
 * changes its row in place, so rows move only when the page splits or is rid of removed ones.
 */
final class HomePage {
    /** The cell of a row that is gone, though it keeps its room and its slot. */
    private static final long REMOVED = -2;

    private static final int OVERHEAD_BYTES = 324;
    private static final int LEAST_ADDRESS_BITS = 16;
    private static final double FULL_LOAD = 0.85;
    /** The index is then rebuilt once between two splits. */
    private static final double FRESH_LOAD = 0.59;

    /** It holds the keys that agree in all but this many low bits. */
    int shift;

    private HomeSlabs rows;
    private PageReceipts receipts;
    private PageDeadlines deadlines = new PageDeadlines();
    /**
     * Probed linearly. A slot is 0, or a row's address plus one, under as many bits of its key as there is room for.
     */
    private int[] slots;

    private int addressBits = LEAST_ADDRESS_BITS;
    private int count;
    private int removedBytes;

    HomePage(int shift, LayerCodes layers, int expectedRows) {
        this.shift = shift;
        this.rows = new HomeSlabs(layers);
        this.receipts = new PageReceipts(0);
        this.slots = newSlots(expectedRows);
    }

    int rowBytes() {
        return rows.end();
    }

    int memoryBytes() {
        return OVERHEAD_BYTES
                + rows.memoryBytes()
                + receipts.memoryBytes()
                + deadlines.memoryBytes()
                + Integer.BYTES * slots.length;
    }

    // For a RowPrefetch, in this order. Each reads what the next one needs, and returns something that depends on that.

    int touchParts() {
        return slots.length + rows.end() + receipts.count() + (int) deadlines.earliest();
    }

    int touchSlot(long key) {
        return slots[firstSlot(key)] + rows.touch() + receipts.touch();
    }

    /** The address that the key most likely leads to, or -1. */
    int likelyRow(long key) {
        int tag = (int) key << addressBits;
        for (int i = firstSlot(key); slots[i] != 0; i = nextSlot(i)) {
            int untagged = slots[i] ^ tag;
            if (untagged >>> addressBits == 0) {
                return untagged - 1;
            }
        }
        return -1;
    }

    long touchWayTo(int at) {
        return rows.touchWayTo(at) + receipts.touch(at);
    }

    long touchRow(int at) {
        return rows.touchRow(at);
    }

    boolean has(long key, byte[] name) {
        int at = find(key, name);
        return at >= 0 && rows.cell(at) != REMOVED;
    }

    long cell(long key, byte[] name) {
        int at = find(key, name);
        return at < 0 || !exists(at) ? HomeRow.NOWHERE : rows.cell(at);
    }

    HomeRow get(long key, byte[] name) {
        int at = find(key, name);
        return at < 0 || rows.cell(at) == REMOVED ? HomeRow.ABSENT : row(at);
    }

    private HomeRow row(int at) {
        return new HomeRow(rows.cell(at), rows.version(at), deadlines.of(at), receipts.of(at));
    }

    void sift(HomeTable.Sieve sieve, BiConsumer<ItemName, HomeRow> action) {
        for (int at = 0; at < rows.end(); at = rows.next(at)) {
            if (rows.cell(at) != REMOVED
                    && sieve.keeps(Math.max(rows.version(at), receipts.newestOf(at)), exists(at), deadlines.of(at))) {
                action.accept(new ItemName(rows.name(at)), row(at));
            }
        }
    }

    void put(long key, byte[] name, HomeRow row) {
        int at = find(key, name);
        if (at < 0) {
            at = rows.add(name);
            index(key, at);
            for (int i = 0; i < row.receipts().size(); i++) {
                receipts.add(at, row.receipts().get(i));
            }
        } else {
            removedBytes -= rows.cell(at) == REMOVED ? rows.size(at) : 0;
            receipts.replace(at, row.receipts());
        }
        rows.set(at, row.cell(), row.version());
        deadlines.set(at, row.deadline());
        if (!row.exists() && row.receipts().isEmpty() && row.version() != 0) {
            receipts.remind(at);
        }
    }

    /** See {@link HomeTable#add}. */
    void add(long key, byte[] name, long cell, long version) {
        int at = rows.add(name);
        index(key, at);
        rows.set(at, cell, version);
    }

    /** Gives the name and place, without receipts, of each item from this key on that is newer than the version. */
    void list(long from, long since, List<byte[]> prefixes, BiConsumer<byte[], HomeRow> action) {
        for (int at = 0; at < rows.end(); at = rows.next(at)) {
            if (exists(at) && rows.version(at) > since && (prefixes.isEmpty() || isOfAny(at, prefixes))) {
                byte[] name = rows.name(at);
                if (keyOf(name) >= from) {
                    action.accept(name, new HomeRow(rows.cell(at), rows.version(at), List.of()));
                }
            }
        }
    }

    private boolean isOfAny(int at, List<byte[]> prefixes) {
        for (int i = 0; i < prefixes.size(); i++) {
            if (rows.isOfLayer(at, prefixes.get(i))) {
                return true;
            }
        }
        return false;
    }

    /** No row has an earlier deadline. */
    long earliestDeadline() {
        return deadlines.earliest();
    }

    /** See {@link PageDeadlines#due}. */
    boolean due(long millis, Predicate<byte[]> action) {
        return deadlines.due(millis, at -> action.test(rows.name(at)));
    }

    /** Adds the number of items that exist, the bytes of their names, and how many have a deadline. */
    void count(long[] totals) {
        for (int at = 0; at < rows.end(); at = rows.next(at)) {
            if (exists(at)) {
                totals[0]++;
                totals[2] += deadlines.of(at) == 0 ? 0 : 1;
                totals[1] += rows.nameBytes(at);
            }
        }
    }

    /** Counts the items by the codes of their layers, and gives the names of those whose layers have none. */
    void countLayers(long[] byCode, Consumer<byte[]> spelledOut) {
        for (int at = 0; at < rows.end(); at = rows.next(at)) {
            if (exists(at) && rows.code(at) == 0) {
                spelledOut.accept(rows.name(at));
            } else if (exists(at)) {
                byCode[rows.code(at)]++;
            }
        }
    }

    /**
     * Expired receipts may stay on disk, where they mean nothing, but a row that was there only for them is deleted, unless it is newer.
     */
    void sweep(long forgotten, Changes changes) {
        receipts.expire(forgotten, at -> {
            boolean bare = rows.cell(at) == HomeRow.NOWHERE && !receipts.has(at);
            if (bare && rows.version(at) > forgotten) {
                receipts.remind(at);
            } else if (bare) {
                byte[] name = rows.name(at);
                changes.deleteRow(new Key(keyOf(name), 0), name);
                rows.set(at, REMOVED, 0);
                removedBytes += rows.size(at);
            }
        });
        if (isWorthPacking()) {
            splitOff(Long.MAX_VALUE);
        }
    }

    boolean needsSweep(long forgotten) {
        return receipts.mayExpireBy(forgotten) || isWorthPacking();
    }

    private boolean isWorthPacking() {
        return removedBytes > 0 && removedBytes > rows.end() / 8;
    }

    /** Puts each row of a dropped layer through the clearing. The next sweep frees their room. */
    void clear(LayerClearing clearing, Changes changes) {
        for (int at = 0; at < rows.end(); at = rows.next(at)) {
            if (rows.cell(at) != REMOVED && rows.isOfLayer(at, clearing.prefix)) {
                int address = at;
                HomeRow old = row(at);
                HomeRow row = clearing.clear(old, rows.nameBytes(at), () -> rows.name(address));
                receipts.replace(at, row == null ? List.of() : row.receipts());
                deadlines.set(at, row == null ? 0 : row.deadline());
                rows.set(at, row == null ? REMOVED : row.cell(), old.version());
                removedBytes += row == null ? rows.size(at) : 0;
            }
        }
    }

    /** Moves the rows from this key on into a new page of the same shift, and packs the others. */
    HomePage splitOff(long from) {
        HomeSlabs old = rows;
        PageReceipts oldReceipts = receipts;
        PageDeadlines oldDeadlines = deadlines;
        deadlines = new PageDeadlines();
        long[] keys = new long[count];
        int kept = 0;
        int moved = 0;
        for (int at = 0, i = 0; at < old.end(); at = old.next(at), i++) {
            if (old.cell(at) != REMOVED) {
                keys[i] = keyOf(old.name(at));
                kept += keys[i] < from ? 1 : 0;
                moved += keys[i] < from ? 0 : 1;
            }
        }
        HomePage right = new HomePage(shift, old.layers, moved);
        rows = new HomeSlabs(old.layers);
        slots = newSlots(kept);
        count = 0;
        removedBytes = 0;
        receipts = new PageReceipts(oldReceipts.count() / 2);
        right.receipts = new PageReceipts(moved == 0 ? 0 : oldReceipts.count() / 2);
        for (int at = 0, i = 0; at < old.end(); at = old.next(at), i++) {
            if (old.cell(at) != REMOVED) {
                HomePage page = keys[i] < from ? this : right;
                int address = page.rows.copy(old, at);
                page.index(keys[i], address);
                page.deadlines.set(address, oldDeadlines.of(at));
                // The old row now tells its receipts where it went.
                old.set(at, keys[i], address);
            }
        }
        oldReceipts.forEach((at, receipt) -> {
            if (old.cell(at) != REMOVED) {
                (old.cell(at) < from ? this : right).receipts.add((int) old.version(at), receipt);
            }
        });
        return right;
    }

    private boolean exists(int at) {
        return rows.cell(at) >= 0;
    }

    /** The row's address, or -1. */
    private int find(long key, byte[] name) {
        int tag = (int) key << addressBits;
        for (int i = firstSlot(key); slots[i] != 0; i = nextSlot(i)) {
            int untagged = slots[i] ^ tag;
            if (untagged >>> addressBits == 0 && rows.isNamed(untagged - 1, name)) {
                return untagged - 1;
            }
        }
        return -1;
    }

    /** Enters the row that was added last. */
    private void index(long key, int at) {
        if (++count <= FULL_LOAD * slots.length && rows.end() >>> addressBits == 0) {
            enter(key, at);
            return;
        }
        // More bits are needed only where so many keys collide that the page cannot split.
        addressBits = Math.max(LEAST_ADDRESS_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(rows.end()));
        slots = newSlots(count);
        for (int each = 0; each < rows.end(); each = rows.next(each)) {
            enter(keyOf(rows.name(each)), each);
        }
    }

    private void enter(long key, int at) {
        int i = firstSlot(key);
        while (slots[i] != 0) {
            i = nextSlot(i);
        }
        slots[i] = (int) key << addressBits | (at + 1);
    }

    private int firstSlot(long key) {
        return (int) (((key & 0xFFFFFFFFL) * slots.length) >>> Integer.SIZE);
    }

    private int nextSlot(int i) {
        return i + 1 == slots.length ? 0 : i + 1;
    }

    private static int[] newSlots(int rows) {
        return new int[8 + (int) (rows / FRESH_LOAD)];
    }

    private static long keyOf(byte[] name) {
        return new ItemName(name).homeKey().cell();
    }
}
