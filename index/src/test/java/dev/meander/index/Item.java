package dev.meander.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.Arrays;
import java.util.Map;

/** One copy of an item. Its value's bytes follow from its version. */
record Item(
        ItemName name, double lat, double lon, long cell, long version, int valueBytes, Map<String, Object> fields) {
    static Item of(String layer, String id, double lat, double lon, long version, int valueBytes) {
        ItemName name = ItemName.of(layer.getBytes(UTF_8), id.getBytes(UTF_8));
        return new Item(name, lat, lon, Geo.cell(lat, lon), version, valueBytes, Map.of());
    }

    Key key() {
        return name.groundKey(cell);
    }

    Item movedTo(double toLat, double toLon) {
        return new Item(name, toLat, toLon, Geo.cell(toLat, toLon), version, valueBytes, fields);
    }

    Item withoutValue() {
        return new Item(name, lat, lon, cell, version, 0, fields);
    }

    Item with(Map<String, Object> other) {
        return new Item(name, lat, lon, cell, version, valueBytes, other);
    }

    NewRow newRow() {
        return new NewRow(row(), 0, row().length);
    }

    byte[] row() {
        byte[] attributes = Attributes.of(fields, false);
        int idBytes = name.bytes().length - name.idOffset();
        byte[] row = new byte[Rows.HEADER_BYTES + idBytes + valueBytes + attributes.length];
        Arrays.fill(row, (byte) version);
        Rows.putHeader(row, 0, lat, lon, version, idBytes, valueBytes);
        System.arraycopy(name.bytes(), name.idOffset(), row, Rows.HEADER_BYTES, idBytes);
        System.arraycopy(attributes, 0, row, row.length - attributes.length, attributes.length);
        return row;
    }
}
