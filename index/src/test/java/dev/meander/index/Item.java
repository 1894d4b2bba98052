package dev.meander.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.Arrays;

/** One copy of an item. Its value's bytes follow from its version. */
record Item(ItemName name, double lat, double lon, long cell, long version, int valueBytes) {
    static Item of(String layer, String id, double lat, double lon, long version, int valueBytes) {
        ItemName name = ItemName.of(layer.getBytes(UTF_8), id.getBytes(UTF_8));
        return new Item(name, lat, lon, Geo.cell(lat, lon), version, valueBytes);
    }

    Key key() {
        return name.groundKey(cell);
    }

    Item movedTo(double toLat, double toLon) {
        return new Item(name, toLat, toLon, Geo.cell(toLat, toLon), version, valueBytes);
    }

    Item withoutValue() {
        return new Item(name, lat, lon, cell, version, 0);
    }

    byte[] row() {
        int idBytes = name.bytes().length - name.idOffset();
        byte[] row = new byte[Rows.HEADER_BYTES + idBytes + valueBytes];
        Arrays.fill(row, (byte) version);
        Rows.putHeader(row, 0, lat, lon, version, idBytes, valueBytes);
        System.arraycopy(name.bytes(), name.idOffset(), row, Rows.HEADER_BYTES, idBytes);
        return row;
    }
}
