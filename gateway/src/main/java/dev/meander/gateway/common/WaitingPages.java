package dev.meander.gateway.common;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.client.Item;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;

/**
 * The memory of the watches' pages that wait for room to be sent. Watches share an item's value until each encodes it, so it
 * counts once. Safe for any thread.
 */
public final class WaitingPages {
    /** With its cursor. */
    private static final int EVENT_BYTES = 384;

    private final Multiset<Object> values = HashMultiset.create();
    private final long maxBytes;
    private long bytes;

    WaitingPages(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** False, and not counted, if others fill the room. */
    public synchronized boolean add(WatchPage page) {
        if (bytes > maxBytes) {
            return false;
        }
        count(page, 1);
        return true;
    }

    public synchronized void remove(WatchPage page) {
        count(page, -1);
    }

    private void count(WatchPage page, int sign) {
        for (WatchEvent event : page.events()) {
            long size = EVENT_BYTES;
            Item item = event.item();
            if (item != null) {
                int others = sign > 0 ? values.add(item.value(), 1) : values.remove(item.value(), 1) - 1;
                size += (others > 0 ? withoutValue(item) : item).memory();
            }
            bytes += sign * size;
        }
    }

    private static Item withoutValue(Item item) {
        return new Item(
                item.layer(), item.id(), item.lat(), item.lon(), new byte[0], item.version(), item.fields(), null);
    }
}
