package dev.meander.client.internal.feed;

import static java.util.Objects.requireNonNull;

import dev.meander.client.Item;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * What is in a watch's area at one time of the history. A search gives the rows, each as it was at some moment. The records from before
 * that search until after it then add and remove rows, which leaves exactly those of the last record's time.
 */
final class Listing {
    private record Copy(ItemName name, long version) {}

    private static final Comparator<Copy> ORDER =
            Comparator.comparing(Copy::name).thenComparingLong(Copy::version);

    private final NavigableMap<Copy, Item> rows = new TreeMap<>(ORDER);

    /** The names up to this one were listed before the watch was resumed. */
    private final ItemName listed;

    private long bytes;

    /** Beyond one for each name. */
    private int surplusRows;

    Listing(ItemName listed) {
        this.listed = listed;
    }

    boolean isToList(ItemName name) {
        return name.compareTo(listed) > 0;
    }

    /** The version is the row's own. */
    void add(ItemName name, long version, Item item) {
        if (isToList(name)) {
            boolean known = has(name);
            Item old = rows.put(new Copy(name, version), item);
            bytes += EventQueue.bytesOf(item) - (old == null ? 0 : EventQueue.bytesOf(old));
            surplusRows += known && old == null ? 1 : 0;
        }
    }

    /** The record has the row. */
    void remove(SharedRecord record) {
        Item item = rows.remove(new Copy(record.name(), Rows.version(record.row, 0)));
        if (item != null) {
            bytes -= EventQueue.bytesOf(item);
            surplusRows -= has(record.name()) ? 1 : 0;
        }
    }

    long bytes() {
        return bytes;
    }

    /** False while an item has two rows, from a move that began before the watch did. */
    boolean isSettled() {
        return surplusRows == 0;
    }

    /** Takes out the row of the first name. */
    <T> T takeFirst(BiFunction<ItemName, Item, T> as) {
        Map.Entry<Copy, Item> row = requireNonNull(rows.pollFirstEntry());
        bytes -= EventQueue.bytesOf(row.getValue());
        return as.apply(row.getKey().name, row.getValue());
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    private boolean has(ItemName name) {
        Copy next = rows.ceilingKey(new Copy(name, Long.MIN_VALUE));
        return next != null && next.name.equals(name);
    }
}
