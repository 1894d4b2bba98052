package dev.meander.server.home.state;

import com.google.protobuf.ByteString;
import dev.meander.server.home.state.HomeRow.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of one page, in a hash table by the address of their row. Most rows have none, so they lie apart, where
 * a row keeps its size and a sweep reads nothing else. The table is probed linearly, so a row's receipts are neighbours.
 *
 * <p>Invariant: unless the table has no places at all, at least one is free.
 */
final class PageReceipts {
    /** Fills a place that its row no longer needs. It counts as expired. */
    private static final Receipt BLANK = new Receipt(0, -1, 0, false, false);

    private static final int FIELDS = 3;
    private static final int EXISTED = 1;
    private static final int CONFLICT = 2;
    private static final int FLAG_BITS = 2;
    private static final int MAP_ENTRY_BYTES = 100;
    private static final double FULL_LOAD = 0.85;
    private static final double FRESH_LOAD = 0.6;

    interface Visitor {
        void visit(int row, Receipt receipt);
    }

    /** For each place, 0 if it is free, or else its row's address plus one, above the flags. */
    private int[] heads;
    /** Client, stamp and version. */
    private long[] fields;

    /** The item's fields, for the few receipts that have any, by their versions. Null while there are none. */
    private @Nullable Map<Long, ByteString> itemFields;

    private int itemFieldBytes;
    private int count;
    /** No receipt expires at a lower version. */
    private long oldest = Long.MAX_VALUE;

    PageReceipts(int expected) {
        heads = new int[places(expected)];
        fields = new long[FIELDS * heads.length];
    }

    int count() {
        return count;
    }

    int memoryBytes() {
        return heads.length * (Integer.BYTES + FIELDS * Long.BYTES) + itemFieldBytes;
    }

    /** Reads the heads of its arrays, and returns something that depends on them. */
    int touch() {
        return heads.length + fields.length;
    }

    /** Reads where this row's receipts would lie, and returns something that depends on it. */
    long touch(int row) {
        int place = start(row);
        return count == 0 ? 0 : heads[place] + fields[FIELDS * place] + version(place);
    }

    /** Oldest first. */
    List<Receipt> of(int row) {
        int place = first(row);
        if (place < 0) {
            return List.of();
        }
        List<Receipt> found = new ArrayList<>(4);
        for (; place >= 0; place = find(row, next(place))) {
            if (version(place) != BLANK.version()) {
                int at = found.size();
                while (at > 0 && found.get(at - 1).version() > version(place)) {
                    at--;
                }
                found.add(at, get(place));
            }
        }
        return found;
    }

    /** The highest version among the row's receipts, or 0. */
    long newestOf(int row) {
        long newest = 0;
        for (int place = first(row); place >= 0; place = find(row, next(place))) {
            newest = Math.max(newest, version(place));
        }
        return newest;
    }

    boolean has(int row) {
        return first(row) >= 0;
    }

    void replace(int row, List<Receipt> receipts) {
        for (int place = itemFields == null ? -1 : first(row); place >= 0; place = find(row, next(place))) {
            forgetItemFields(place);
        }
        int used = 0;
        for (int place = first(row); place >= 0; place = find(row, next(place))) {
            set(place, row, used < receipts.size() ? receipts.get(used++) : BLANK);
        }
        while (used < receipts.size()) {
            add(row, receipts.get(used++));
        }
    }

    /** Has the next sweep report this row. */
    void remind(int row) {
        add(row, BLANK);
    }

    void add(int row, Receipt receipt) {
        if (count + 1 > FULL_LOAD * heads.length) {
            resize(count + 4);
        }
        count++;
        set(free(row), row, receipt);
    }

    void forEach(Visitor visitor) {
        for (int place = 0; place < heads.length; place++) {
            if (heads[place] != 0) {
                visitor.visit(row(heads[place]), get(place));
            }
        }
    }

    boolean mayExpireBy(long forgotten) {
        return oldest <= forgotten;
    }

    /** Drops the receipts that have expired by this version, and then reports the row of each. */
    void expire(long forgotten, IntConsumer lost) {
        if (!mayExpireBy(forgotten)) {
            return;
        }
        int[] losers = new int[count];
        int dropped = 0;
        oldest = Long.MAX_VALUE;
        // No probe passes a free place, so going round from one lets each receipt move up into the gaps before it.
        int place = free(0);
        for (int left = heads.length; left > 0; left--, place = next(place)) {
            int head = heads[place];
            heads[place] = 0;
            if (head != 0 && lapse(place) <= forgotten) {
                losers[dropped++] = row(head);
                forgetItemFields(place);
            } else if (head != 0) {
                oldest = Math.min(oldest, lapse(place));
                enter(head, fields, place);
            }
        }
        count -= dropped;
        if (count <= heads.length / 4) {
            resize(count);
        }
        for (int i = 0; i < dropped; i++) {
            lost.accept(losers[i]);
        }
    }

    private Receipt get(int place) {
        return new Receipt(
                fields[FIELDS * place],
                fields[FIELDS * place + 1],
                version(place),
                (heads[place] & EXISTED) != 0,
                (heads[place] & CONFLICT) != 0,
                itemFields == null ? ByteString.EMPTY : itemFields.getOrDefault(version(place), ByteString.EMPTY));
    }

    private void keepItemFields(Receipt receipt) {
        itemFields = itemFields == null ? new HashMap<>() : itemFields;
        // They may share their bytes with a whole entry of the log.
        itemFields.put(receipt.version(), ByteString.copyFrom(receipt.fields().asReadOnlyByteBuffer()));
        itemFieldBytes += MAP_ENTRY_BYTES + receipt.fields().size();
    }

    private void forgetItemFields(int place) {
        if (itemFields != null) {
            ByteString gone = itemFields.remove(version(place));
            itemFieldBytes -= gone == null ? 0 : MAP_ENTRY_BYTES + gone.size();
            itemFields = itemFields.isEmpty() ? null : itemFields;
        }
    }

    private void set(int place, int row, Receipt receipt) {
        heads[place] = (row + 1) << FLAG_BITS | (receipt.existed() ? EXISTED : 0) | (receipt.conflict() ? CONFLICT : 0);
        fields[FIELDS * place] = receipt.client();
        fields[FIELDS * place + 1] = receipt.stamp();
        fields[FIELDS * place + 2] = receipt.version();
        if (!receipt.fields().isEmpty()) {
            keepItemFields(receipt);
        }
        oldest = Math.min(oldest, lapse(place));
    }

    private long lapse(int place) {
        return Receipt.lapse(fields[FIELDS * place + 1], version(place));
    }

    private long version(int place) {
        return fields[FIELDS * place + 2];
    }

    private int first(int row) {
        return count == 0 ? -1 : find(row, start(row));
    }

    /** The row's next place from this one on, or -1. */
    private int find(int row, int from) {
        for (int place = from; heads[place] != 0; place = next(place)) {
            if (row(heads[place]) == row) {
                return place;
            }
        }
        return -1;
    }

    private int free(int row) {
        int place = start(row);
        while (heads[place] != 0) {
            place = next(place);
        }
        return place;
    }

    private int start(int row) {
        return (int) ((Integer.toUnsignedLong(row * 0x9E3779B9) * heads.length) >>> Integer.SIZE);
    }

    private int next(int place) {
        return place + 1 == heads.length ? 0 : place + 1;
    }

    private void enter(int head, long[] source, int from) {
        int place = free(row(head));
        heads[place] = head;
        for (int field = 0; field < FIELDS; field++) {
            fields[FIELDS * place + field] = source[FIELDS * from + field];
        }
    }

    private void resize(int expected) {
        int[] oldHeads = heads;
        long[] oldFields = fields;
        heads = new int[places(expected)];
        fields = new long[FIELDS * heads.length];
        for (int place = 0; place < oldHeads.length; place++) {
            if (oldHeads[place] != 0) {
                enter(oldHeads[place], oldFields, place);
            }
        }
    }

    private static int places(int receipts) {
        return (int) Math.ceil(receipts / FRESH_LOAD);
    }

    private static int row(int head) {
        return (head >>> FLAG_BITS) - 1;
    }
}
