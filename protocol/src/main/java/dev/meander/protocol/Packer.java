package dev.meander.protocol;

import static dev.meander.protocol.Packs.FIELDS;

import java.util.Arrays;
import java.util.List;

/** Finds the smallest packing that suits some stored rows; see {@link Packs} and {@link Rows}. */
public final class Packer {
    private final long[] least = new long[FIELDS];
    private final long[] most = new long[FIELDS];
    private final byte[] first;
    private final int firstIdAt;
    private int prefixBytes;

    /** Starts with one row, whose array must not change until the packing is written. */
    public Packer(byte[] rows, int at) {
        Arrays.setAll(least, field -> Packs.stored(rows, at, field));
        System.arraycopy(least, 0, most, 0, FIELDS);
        first = rows;
        firstIdAt = at + Rows.HEADER_BYTES;
        prefixBytes = Rows.idBytes(rows, at);
    }

    /** A whole pack of 1 to 64 stored rows. */
    public static byte[] pack(List<byte[]> rows) {
        Packer packer = new Packer(rows.get(0), 0);
        rows.forEach(row -> packer.include(row, 0));
        int tailBytes = rows.stream()
                .mapToInt(row -> Rows.idBytes(row, 0) - packer.prefixBytes)
                .sum();
        int valueBytes = rows.stream().mapToInt(row -> Rows.valueBytes(row, 0)).sum();
        int headerAt = Packs.SIZES_BYTES + packer.packingBytes();
        int tailAt = headerAt + packer.headerBytes() * rows.size();
        int lengthAt = tailAt + tailBytes;
        int valueAt = lengthAt + (valueBytes == 0 ? 0 : Packs.LENGTH_BYTES * rows.size());
        int attributeBytes = rows.stream()
                .mapToInt(row -> row.length - Rows.attributesAt(row))
                .sum();
        int endsAt = valueAt + valueBytes;
        byte[] pack = new byte[endsAt + (attributeBytes == 0 ? 0 : Packs.END_BYTES * rows.size() + attributeBytes)];
        Packs.putSizes(pack, 0, rows.size(), tailBytes, valueBytes);
        packer.write(pack, Packs.SIZES_BYTES);
        for (byte[] row : rows) {
            int tail = Rows.idBytes(row, 0) - packer.prefixBytes;
            int value = Rows.valueBytes(row, 0);
            Packs.putHeader(pack, Packs.SIZES_BYTES, headerAt, row, 0);
            System.arraycopy(row, Rows.attributesAt(row) - value - tail, pack, tailAt, tail);
            System.arraycopy(row, Rows.attributesAt(row) - value, pack, valueAt, value);
            if (valueBytes > 0) {
                Packs.putLength(pack, lengthAt, value);
            }
            headerAt += packer.headerBytes();
            tailAt += tail;
            lengthAt += Packs.LENGTH_BYTES;
            valueAt += value;
        }
        if (attributeBytes > 0) {
            packAttributes(rows, pack, endsAt);
        }
        return pack;
    }

    private static void packAttributes(List<byte[]> rows, byte[] pack, int endsAt) {
        Packs.markAttributes(pack, 0);
        int end = 0;
        for (int i = 0; i < rows.size(); i++) {
            byte[] row = rows.get(i);
            int bytes = row.length - Rows.attributesAt(row);
            System.arraycopy(row, row.length - bytes, pack, endsAt + Packs.END_BYTES * rows.size() + end, bytes);
            end += bytes;
            Packs.putAttributeEnd(pack, endsAt, i, end);
        }
    }

    public void include(byte[] rows, int at) {
        for (int field = 0; field < FIELDS; field++) {
            long value = Packs.stored(rows, at, field);
            least[field] = Math.min(least[field], value);
            most[field] = Math.max(most[field], value);
        }
        prefixBytes = Packs.shared(
                first, firstIdAt, rows, at + Rows.HEADER_BYTES, Math.min(prefixBytes, Rows.idBytes(rows, at)));
    }

    /** Keeps so many of the last bytes of every id out of the prefix. No id may be shorter. */
    public void endPrefixBefore(int lastBytes) {
        prefixBytes = Math.min(prefixBytes, (int) least[Packs.ID_LENGTH] - lastBytes);
    }

    /** With the prefix. */
    public int packingBytes() {
        return Packs.PACKING_BYTES + prefixBytes;
    }

    public int headerBytes() {
        int total = 0;
        for (int field = 0; field < FIELDS; field++) {
            total += width(field);
        }
        return total;
    }

    /** What a field's bytes can hold beyond these rows is left half below and half above, for rows to come. */
    public void write(byte[] bytes, int packing) {
        int end = 0;
        for (int field = 0; field < FIELDS; field++) {
            int width = width(field);
            long room = ~(-1L << (4 * width) << (4 * width)) - (most[field] - least[field]);
            end += width;
            Packs.putField(bytes, packing, field, least[field] - (room >>> 1), end);
        }
        Packs.putPrefix(bytes, packing, first, firstIdAt, prefixBytes);
    }

    private int width(int field) {
        return Long.BYTES - Long.numberOfLeadingZeros(most[field] - least[field]) / Byte.SIZE;
    }
}
