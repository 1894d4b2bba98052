package dev.meander.client.internal.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Packer;
import dev.meander.protocol.Packs;
import dev.meander.protocol.Rows;
import dev.meander.wire.LayerRows;
import dev.meander.wire.WireItem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One or more consecutive rows of a pack, in the array that they arrived in; see {@link Packs}. */
public final class Chunk {
    /** The memory of one, beyond its pack. */
    static final int BYTES = 104;

    private static final int BULKY_VALUE_BYTES = 256;

    public final String layer;
    public final byte[] bytes;
    public final int count;
    // Where the first row's parts are.
    public final int tailsAt;
    public final int valuesAt;
    private final int headersAt;
    /** Negative if no row of the pack has a value. */
    private final int lengthsAt;

    private final int tailsEnd;
    private final int valuesEnd;
    // Of the whole pack: where its attributes' ends and the attributes start, both negative if it has none.
    private final int endsAt;
    private final int attributesAt;

    /** How many rows of the pack come before this chunk's. */
    private final int skipped;

    private final int packingAt;
    private final int prefixBytes;
    private final int headerBytes;
    private final Packs.Field idLengths;
    private volatile byte @Nullable [] whole;

    private Chunk(String layer, byte[] bytes, int pack) {
        this.layer = layer;
        this.bytes = bytes;
        count = Packs.rows(bytes, pack);
        packingAt = pack + Packs.SIZES_BYTES;
        prefixBytes = Packs.prefixBytes(bytes, packingAt);
        headerBytes = Packs.headerBytes(bytes, packingAt);
        headersAt = packingAt + Packs.PACKING_BYTES + prefixBytes;
        idLengths = Packs.idLengths(bytes, packingAt);
        tailsAt = headersAt + headerBytes * count;
        tailsEnd = tailsAt + Packs.tailBytes(bytes, pack);
        int valueBytes = Packs.valueBytes(bytes, pack);
        lengthsAt = valueBytes == 0 ? -1 : tailsEnd;
        valuesAt = valueBytes == 0 ? tailsEnd : tailsEnd + Packs.LENGTH_BYTES * count;
        valuesEnd = valuesAt + valueBytes;
        endsAt = Packs.hasAttributes(bytes, pack) ? valuesEnd : -1;
        attributesAt = endsAt < 0 ? -1 : endsAt + Packs.END_BYTES * count;
        skipped = 0;
    }

    /** Some rows of another chunk. */
    public Chunk(Chunk all, int from, int to) {
        layer = all.layer;
        bytes = all.bytes;
        count = to - from;
        packingAt = all.packingAt;
        endsAt = all.endsAt;
        attributesAt = all.attributesAt;
        skipped = all.skipped + from;
        prefixBytes = all.prefixBytes;
        headerBytes = all.headerBytes;
        idLengths = all.idLengths;
        headersAt = all.headerAt(from);
        lengthsAt = all.lengthsAt < 0 ? -1 : all.lengthsAt + Packs.LENGTH_BYTES * from;
        tailsAt = all.tailsAt + IntStream.range(0, from).map(all::tailBytes).sum();
        tailsEnd = tailsAt + IntStream.range(from, to).map(all::tailBytes).sum();
        valuesAt = all.valuesAt + IntStream.range(0, from).map(all::valueBytes).sum();
        valuesEnd = valuesAt + IntStream.range(from, to).map(all::valueBytes).sum();
    }

    public static List<Chunk> of(ByteString rows) {
        List<Chunk> chunks = new java.util.ArrayList<>();
        dev.meander.protocol.WholeAnswer.layers(rows).forEach(layer -> addAll(layer, chunks));
        return chunks;
    }

    public static void addAll(LayerRows layer, List<Chunk> into) {
        ByteString packs = layer.getPacks();
        Backing backing = new Backing(packs);
        byte[] bytes = backing.array == null ? packs.toByteArray() : backing.array;
        for (int at = backing.at; at < backing.at + packs.size(); ) {
            Chunk chunk = new Chunk(layer.getLayer(), bytes, at);
            into.add(chunk);
            at = chunk.end();
        }
    }

    public static Chunk of(ItemName name, WireItem item, boolean withValue, boolean withAttributes) {
        return new Chunk(name.layer(), Packer.pack(List.of(stored(name, item, withValue, withAttributes))), 0);
    }

    public static byte[] stored(ItemName name, WireItem item, boolean withValue, boolean withAttributes) {
        return Rows.of(
                name,
                item.getLat(),
                item.getLon(),
                item.getVersion(),
                withValue ? item.getValue() : ByteString.EMPTY,
                withAttributes ? item.getAttributes() : ByteString.EMPTY);
    }

    public static int count(List<Chunk> chunks) {
        int count = 0;
        for (Chunk chunk : chunks) {
            count += chunk.count;
        }
        return count;
    }

    /** The memory of these whole packs, which are those of one reply. */
    public static long memory(List<Chunk> chunks) {
        long bytes = 0;
        for (Chunk chunk : chunks) {
            bytes += BYTES + chunk.end() - (chunk.packingAt - Packs.SIZES_BYTES);
        }
        return ArraySpace.of(bytes);
    }

    private int end() {
        return endsAt < 0 ? valuesEnd : attributesAt(count);
    }

    public double lat(int row) {
        return Packs.lats(bytes, packingAt).degrees(bytes, headerAt(row));
    }

    public double lon(int row) {
        return Packs.lons(bytes, packingAt).degrees(bytes, headerAt(row));
    }

    public long version(int row) {
        return Packs.versions(bytes, packingAt).of(bytes, headerAt(row));
    }

    public int idBytes(int row) {
        return (int) (idLengths.width() == 0 ? idLengths.base() : idLengths.of(bytes, headerAt(row)));
    }

    public int tailBytes(int row) {
        return idBytes(row) - prefixBytes;
    }

    public int valueBytes(int row) {
        return lengthsAt < 0 ? 0 : Packs.length(bytes, lengthsAt + Packs.LENGTH_BYTES * row);
    }

    /** Where the row's attributes start in {@link #bytes}. They end where those of the next row start. */
    public int attributesAt(int row) {
        return endsAt < 0 ? 0 : attributesAt + Packs.attributeOffset(bytes, endsAt, skipped + row);
    }

    public byte[] id(int row, int tailAt) {
        byte[] id = new byte[idBytes(row)];
        System.arraycopy(bytes, packingAt + Packs.PACKING_BYTES, id, 0, prefixBytes);
        System.arraycopy(bytes, tailAt, id, prefixBytes, id.length - prefixBytes);
        return id;
    }

    /** The whole ids back to back, in the scratch if it is large enough and otherwise in a new one. */
    public byte[] ids(byte[] scratch) {
        int room = allIdBytes() + Packs.SPILL_BYTES;
        byte[] ids = scratch.length < room ? new byte[2 * room] : scratch;
        copyIds(ids);
        return ids;
    }

    /** An array with every id in one piece, and every value. Made when first asked for, if the ids share a prefix. */
    public byte[] whole() {
        byte[] made = prefixBytes == 0 ? bytes : whole;
        if (made == null) {
            made = new byte[allIdBytes() + Math.max(Packs.SPILL_BYTES, valuesEnd - valuesAt)];
            copyIds(made);
            System.arraycopy(bytes, valuesAt, made, allIdBytes(), valuesEnd - valuesAt);
            whole = made;
        }
        return made;
    }

    /** Whether {@link #whole} would copy so much that each row is better copied by itself, and not kept. */
    public boolean isBulky() {
        return prefixBytes > 0 && valuesEnd - valuesAt > BULKY_VALUE_BYTES * count;
    }

    /** The row's id, and then its value. */
    public byte[] idAndValue(int row, int tailAt, int valueAt) {
        byte[] both = Arrays.copyOf(id(row, tailAt), idBytes(row) + valueBytes(row));
        System.arraycopy(bytes, valueAt, both, idBytes(row), valueBytes(row));
        return both;
    }

    public int idInWhole(int row, int tailAt) {
        return prefixBytes == 0 ? tailAt : prefixBytes * row + tailAt - tailsAt;
    }

    public int valueInWhole(int valueAt) {
        return prefixBytes == 0 ? valueAt : allIdBytes() + valueAt - valuesAt;
    }

    private int headerAt(int row) {
        return headersAt + headerBytes * row;
    }

    private int allIdBytes() {
        return prefixBytes * count + tailsEnd - tailsAt;
    }

    private void copyIds(byte[] into) {
        if (prefixBytes == 0) {
            System.arraycopy(bytes, tailsAt, into, 0, tailsEnd - tailsAt);
        } else {
            Packs.copyIds(bytes, packingAt, headersAt, tailsAt, count, into, 0);
        }
    }

    public byte[] layerBytes() {
        return layer.getBytes(UTF_8);
    }

    /** Finds the array behind a byte string, which protobuf shows only to an output. */
    private static final class Backing extends ByteOutput {
        private final int size;
        byte @Nullable [] array;
        int at;

        Backing(ByteString bytes) {
            size = bytes.size();
            try {
                UnsafeByteOperations.unsafeWriteTo(bytes, this);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void writeLazy(byte[] value, int offset, int length) {
            if (length == size) {
                array = value;
                at = offset;
            }
        }

        @Override
        public void writeLazy(ByteBuffer value) {}

        @Override
        public void write(byte value) {}

        @Override
        public void write(byte[] value, int offset, int length) {}

        @Override
        public void write(ByteBuffer value) {}
    }
}
