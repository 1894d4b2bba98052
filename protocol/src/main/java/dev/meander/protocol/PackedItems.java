package dev.meander.protocol;

import com.google.protobuf.ByteString;
import dev.meander.wire.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A cursor over the new items of a bulk insert. They keep this form from the importer to the ground's log, and any
 * stretch of them is in this form too. An item is, big-endian: cell (8 bytes), latitude (8), longitude (8), the lengths
 * of its name (2), attributes (2) and value (4), and those three.
 */
public final class PackedItems {
    private static final int LAT = 8;
    private static final int LON = 16;
    private static final int NAME_LENGTH = 24;
    private static final int ATTRIBUTES_LENGTH = 26;
    private static final int VALUE_LENGTH = 28;
    private static final int HEADER_BYTES = 32;

    private final ByteString items;
    private final ByteBuffer bytes;
    private int start;
    private int attributesAt;
    private int valueAt;
    private int end;

    /** Before the first item. */
    public PackedItems(ByteString items) {
        this.items = items;
        this.bytes = items.asReadOnlyByteBuffer().slice();
    }

    /** {@code contentBytes} are those of its attributes and value. */
    public static int size(ItemName name, int contentBytes) {
        return HEADER_BYTES + name.bytes().length + contentBytes;
    }

    /** Leaves the cell for the server to fill in. */
    public static void put(ByteBuffer out, ItemName name, double lat, double lon, ByteString attributes, byte[] value) {
        out.putLong(0).putDouble(lat).putDouble(lon);
        out.putChar((char) name.bytes().length)
                .putChar((char) attributes.size())
                .putInt(value.length);
        attributes.copyTo(out.put(name.bytes()));
        out.put(value);
    }

    /** The one change that stands for the arrivals of these items, whose versions rise by one from this one. */
    public static Change change(ByteString items, int count, long version) {
        PackedItems first = new PackedItems(items);
        first.next();
        return Change.newBuilder()
                .setName(first.name())
                .setVersion(version)
                .setArrive(true)
                .setFresh(true)
                .setCell(first.cell())
                .setItems(items)
                .setItemCount(count)
                .build();
    }

    /** With a change for each item in the place of every packed one. */
    public static List<Change> unpack(List<Change> changes) {
        List<Change> unpacked = new ArrayList<>(changes.size());
        for (Change change : changes) {
            if (change.getItemCount() == 0) {
                unpacked.add(change);
            } else {
                ChangeRecords.unpack(List.of(ChangeRecord.of(change))).forEach(item -> unpacked.add(item.toWire()));
            }
        }
        return unpacked;
    }

    public static List<ItemName> names(ByteString items) {
        List<ItemName> names = new ArrayList<>();
        for (PackedItems item = new PackedItems(items); item.next(); ) {
            names.add(ItemName.of(item.name()));
        }
        return names;
    }

    /**
     * Moves on to the next item, if there is one.
     *
     * @throws IllegalArgumentException if it is cut short, or its value is too large
     */
    public boolean next() {
        start = end;
        if (start == bytes.limit()) {
            return false;
        }
        if (start + HEADER_BYTES <= bytes.limit()) {
            attributesAt = start + HEADER_BYTES + bytes.getChar(start + NAME_LENGTH);
            valueAt = attributesAt + bytes.getChar(start + ATTRIBUTES_LENGTH);
            int valueBytes = bytes.getInt(start + VALUE_LENGTH);
            end = valueAt + valueBytes;
            if (valueBytes >= 0 && valueBytes <= ItemName.MAX_VALUE_BYTES && end <= bytes.limit()) {
                return true;
            }
        }
        throw new IllegalArgumentException("a packed item is cut short, or its value is over 1 MiB");
    }

    /** Where the item, and its cell, start. After the last item, where that ends. */
    public int start() {
        return start;
    }

    public long cell() {
        return bytes.getLong(start);
    }

    public double lat() {
        return bytes.getDouble(start + LAT);
    }

    public double lon() {
        return bytes.getDouble(start + LON);
    }

    public ByteString name() {
        return items.substring(start + HEADER_BYTES, attributesAt);
    }

    public ByteString attributes() {
        return items.substring(attributesAt, valueAt);
    }

    ChangeRecord arrival(long version) {
        return ChangeRecord.of(
                        ChangeRecord.ARRIVES | ChangeRecord.FRESH,
                        ItemName.of(name()),
                        lat(),
                        lon(),
                        version,
                        items.substring(valueAt, end),
                        attributes())
                .with(cell(), 0, 0);
    }
}
