package dev.meander.client.internal.feed;

import dev.meander.client.Item;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import org.jspecify.annotations.Nullable;

/** A record of an item, decoded at most once for all the watches that get it. */
final class SharedRecord {
    final HistoryRecord stored;
    final byte[] row;

    private final long nowMillis;
    private @Nullable ItemName name;
    private @Nullable Item item;

    SharedRecord(HistoryRecord stored, long nowMillis) {
        this.stored = stored;
        this.row = stored.row();
        this.nowMillis = nowMillis;
    }

    ItemName name() {
        if (name == null) {
            name = stored.name();
        }
        return name;
    }

    Item item() {
        if (item == null) {
            item = Item.ofStored(name(), Outlines.asPoint(row), nowMillis);
        }
        return item;
    }
}
