package dev.meander.client.internal.rows;

import dev.meander.client.Item;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.Arrays;

/** Decodes rows that come as they are stored: see {@link Rows}. */
public final class StoredRows {
    private StoredRows() {}

    public static Item item(ItemName name, byte[] row, long nowMillis) {
        int attributes = Rows.attributesAt(row);
        return new Item(
                name.layer(),
                name.id(),
                Rows.lat(row, 0),
                Rows.lon(row, 0),
                Arrays.copyOfRange(row, attributes - Rows.valueBytes(row, 0), attributes),
                Rows.version(row, 0),
                Attributes.fields(row, attributes, row.length),
                Attributes.timeLeft(row, attributes, row.length, nowMillis));
    }
}
