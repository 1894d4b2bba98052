package dev.meander.client.internal.feed;

import com.google.common.collect.Comparators;
import dev.meander.client.Item;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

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

    Listing(ItemName listed) {
        this.listed = listed;
    }

    boolean isToList(ItemName name) {
        return name.compareTo(listed) > 0;
    }

    void add(ItemName name, Item item) {
        if (isToList(name) && rows.put(new Copy(name, item.version()), item) == null) {
            bytes += Outbox.bytesOf(item);
        }
    }

    /** The record has the row. */
    void remove(SharedRecord record) {
        Item item = rows.remove(new Copy(record.name(), Rows.version(record.row, 0)));
        bytes -= item == null ? 0 : Outbox.bytesOf(item);
    }

    long bytes() {
        return bytes;
    }

    /** False while an item has two rows, from a move that began before the watch did. */
    boolean isSettled() {
        return Comparators.isInStrictOrder(rows.keySet(), Comparator.comparing(Copy::name));
    }

    /** In the order of their names. */
    void forEach(BiConsumer<ItemName, Item> action) {
        rows.forEach((copy, item) -> action.accept(copy.name, item));
    }
}
