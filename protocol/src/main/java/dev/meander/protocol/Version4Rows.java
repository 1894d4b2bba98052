package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.wire.LayerRows;
import dev.meander.wire.QueryReply;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Translates a reply's rows for a link below {@link Protocol#SINCE_0_7}, which carries <em>packs</em> in place of
 * {@link RowGroup}s. A pack has up to 64 rows and is, little-endian:
 *
 * <pre>
 * sizes     the rows (1 byte), all their tails (2), all their values (4), whether it has attributes (1)
 * packing   the bases of latitude (8), longitude (8), version (8) and id length (2); the prefix's length (2);
 *           where each of those four fields ends in a header (1 each); the prefix, with which every id begins
 * headers   for each row, what its four fields add to their bases, in 0 to 8 bytes each
 * tails     for each row, the rest of its id
 * lengths   for each row, that of its value (4); absent if all values are empty
 * values
 * ends      for each row, where its attributes end (2); absent, like the attributes, if there are none
 * attributes
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
public final class Version4Rows {
    /** The most whose attributes always end within 64 KiB. */
    private static final int PACK_ROWS = 40;

    private static final int PACKING_AT = 8;
    private static final int PREFIX_LENGTH_AT = 34;
    private static final int FIELD_ENDS_AT = 36;
    private static final int PREFIX_AT = 40;

    // The packing that is written has no bases and no prefix, so that a header is the start of a row.
    private static final byte[] WHOLE_FIELDS = {8, 16, 24, 26};
    private static final int HEADER_BYTES = 26;

    private Version4Rows() {}

    /** Replaces the reply's row groups by packs. */
    public static QueryReply.Builder toPacks(QueryReply.Builder reply) {
        byte[] groups = reply.getRowGroups().toByteArray();
        RowGroup group = new RowGroup();
        for (int at = 0; at < groups.length; at = group.end()) {
            group.open(groups, at);
            int mostGain = Uuids.SAVED_BYTES + Integer.BYTES + PREFIX_AT / PACK_ROWS;
            ByteBuffer packs = littleEndian(new byte[PREFIX_AT + group.size() + mostGain * group.rows()]);
            for (int left = group.rows(); left > 0; left -= PACK_ROWS) {
                putPack(group, Math.min(left, PACK_ROWS), packs);
            }
            reply.addLayers(LayerRows.newBuilder()
                    .setLayer(group.layer())
                    .setPacks(UnsafeByteOperations.unsafeWrap(packs.array(), 0, packs.position())));
        }
        return reply.clearRowGroups();
    }

    /** The reply with row groups, whichever form it has. */
    public static QueryReply toRowGroups(QueryReply reply) {
        if (reply.getLayersCount() == 0) {
            return reply;
        }
        List<ByteString> groups = new ArrayList<>();
        for (LayerRows layer : reply.getLayersList()) {
            List<byte[]> rows = new ArrayList<>();
            for (ByteBuffer packs = littleEndian(layer.getPacks().toByteArray()); packs.hasRemaining(); ) {
                takePack(packs, rows);
            }
            groups.add(UnsafeByteOperations.unsafeWrap(RowGroup.of(layer.getLayer(), rows)));
        }
        return reply.toBuilder()
                .clearLayers()
                .setRowGroups(ByteString.copyFrom(groups))
                .build();
    }

    /** Of the next so many rows. */
    private static void putPack(RowGroup group, int rows, ByteBuffer packs) {
        int tails = 0;
        int values = 0;
        int attributes = 0;
        for (RowGroup ahead = group.ahead(rows); ahead.next(); ) {
            tails += ahead.idBytes();
            values += ahead.valueBytes();
            attributes += ahead.attributeBytes();
        }
        int pack = packs.position();
        packs.put((byte) rows).putChar((char) tails).putInt(values).put((byte) Integer.signum(attributes));
        packs.position(pack + FIELD_ENDS_AT).put(WHOLE_FIELDS);
        int tailTo = packs.position() + HEADER_BYTES * rows;
        int lengths = tailTo + tails;
        int valuesTo = lengths + (values == 0 ? 0 : Integer.BYTES * rows);
        int ends = valuesTo + values;
        int attributesTo = ends + (attributes == 0 ? 0 : Character.BYTES * rows);
        int attributeEnd = 0;
        for (int i = 0; i < rows && group.next(); i++) {
            packs.putDouble(group.lat()).putDouble(group.lon()).putLong(group.version());
            packs.putChar((char) group.idBytes());
            tailTo = group.copyId(packs.array(), tailTo);
            if (values > 0) {
                packs.putInt(lengths + Integer.BYTES * i, group.valueBytes());
            }
            if (attributes > 0) {
                attributeEnd += group.attributeBytes();
                packs.putChar(ends + Character.BYTES * i, (char) attributeEnd);
            }
        }
        packs.put(valuesTo, group.bytes(), group.valueAt() + group.valueBytes() - values, values);
        packs.put(attributesTo, group.bytes(), group.attributesAt() + group.attributeBytes() - attributes, attributes);
        packs.position(attributesTo + attributes);
    }

    private static void takePack(ByteBuffer packs, List<byte[]> rows) {
        int pack = packs.position();
        int count = Byte.toUnsignedInt(packs.get());
        int tails = packs.getChar();
        int values = packs.getInt();
        boolean hasAttributes = packs.get() != 0;
        int prefixBytes = packs.getChar(pack + PREFIX_LENGTH_AT);
        int headerBytes = packs.get(pack + FIELD_ENDS_AT + 3);
        int header = pack + PREFIX_AT + prefixBytes;
        int tailAt = header + headerBytes * count;
        int lengths = tailAt + tails;
        int valueAt = lengths + (values == 0 ? 0 : Integer.BYTES * count);
        int ends = valueAt + values;
        int attributes = ends + (hasAttributes ? Character.BYTES * count : 0);
        int attributesAt = attributes;
        for (int i = 0; i < count; i++, header += headerBytes) {
            int idBytes = (short) field(packs, pack, header, 3);
            int valueBytes = values == 0 ? 0 : packs.getInt(lengths + Integer.BYTES * i);
            int attributeBytes =
                    hasAttributes ? attributes + packs.getChar(ends + Character.BYTES * i) - attributesAt : 0;
            byte[] row = new byte[Rows.HEADER_BYTES + idBytes + valueBytes + attributeBytes];
            double lat = Double.longBitsToDouble(field(packs, pack, header, 0));
            double lon = Double.longBitsToDouble(field(packs, pack, header, 1));
            Rows.putHeader(row, 0, lat, lon, field(packs, pack, header, 2), idBytes, valueBytes);
            packs.get(pack + PREFIX_AT, row, Rows.HEADER_BYTES, prefixBytes);
            packs.get(tailAt, row, Rows.HEADER_BYTES + prefixBytes, idBytes - prefixBytes);
            packs.get(valueAt, row, Rows.HEADER_BYTES + idBytes, valueBytes);
            packs.get(attributesAt, row, row.length - attributeBytes, attributeBytes);
            rows.add(row);
            tailAt += idBytes - prefixBytes;
            valueAt += valueBytes;
            attributesAt += attributeBytes;
        }
        packs.position(attributesAt);
    }

    /** Of the last field, the id's length, only the low 16 bits mean anything. */
    private static long field(ByteBuffer packs, int pack, int header, int field) {
        int from = field == 0 ? 0 : packs.get(pack + FIELD_ENDS_AT + field - 1);
        long excess = 0;
        for (int at = packs.get(pack + FIELD_ENDS_AT + field) - 1; at >= from; at--) {
            excess = excess << Byte.SIZE | Byte.toUnsignedLong(packs.get(header + at));
        }
        return packs.getLong(pack + PACKING_AT + Long.BYTES * field) + excess;
    }

    private static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
