package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.wire.IndexTable;
import dev.meander.wire.WireIndex;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Names and places the entries of one index. All of this is part of the storage format.
 *
 * <p>The entries of all indexes lie in one patch of the South Pacific, ten kilometres wide, so that they have ranges of their own. Each
 * value has one cell there, in which the hashes of the entries' names order them. So a frequent value splits like any pile of items.
 */
public final class IndexEntries {
    /** The home that owns this key decides on all indexes. */
    public static final Key KEEPER = Key.FIRST_HOME;

    public static final int MAX_INDEXES = 256;
    public static final String RESERVED = "a layer's name must not begin with U+0000 U+0001, which marks an index";

    private static final int CELL_BITS = 40;
    private static final long FIRST_CELL = 0x50cda60000000000L;
    public static final Span AREA = new Span(new Key(FIRST_CELL, 0), new Key(FIRST_CELL + (1L << CELL_BITS), 0));

    private static final String MARK = "\0\1";
    private static final BaseEncoding LETTERS = BaseEncoding.base64Url();
    private static final int DIGEST_BYTES = 9;
    private static final int NUMBER_BYTES = 6;
    private static final int LAYER_BYTES = MARK.length() + (DIGEST_BYTES + NUMBER_BYTES) * 4 / 3;

    public final WireIndex index;

    /** That of the entries. */
    public final String layer;

    private final byte[] layerBytes;

    public IndexEntries(WireIndex index) {
        this.index = index;
        this.layer = layerOf(index.getLayer(), index.getNumber());
        this.layerBytes = layer.getBytes(UTF_8);
    }

    public static String layerOf(String itemLayer, long number) {
        return prefixOf(itemLayer) + LETTERS.encode(Longs.toByteArray(number), Long.BYTES - NUMBER_BYTES, NUMBER_BYTES);
    }

    /** What the layers of the entries of these items begin with. No caller can find a second layer that has the same. */
    public static String prefixOf(String itemLayer) {
        return MARK
                + LETTERS.encode(Hashing.sha256().hashString(itemLayer, UTF_8).asBytes(), 0, DIGEST_BYTES);
    }

    /** The same, from a layer of entries. */
    public static String prefixOfEntries(String entryLayer) {
        return entryLayer.substring(0, LAYER_BYTES - NUMBER_BYTES * 4 / 3);
    }

    public static boolean isEntryLayer(String layer) {
        return layer.length() == LAYER_BYTES && layer.startsWith(MARK);
    }

    /** Of the bytes of an {@link ItemName}. */
    public static boolean isEntry(byte[] name) {
        return name[0] == LAYER_BYTES && name[1] == 0 && name[2] == 1;
    }

    public static boolean isEntry(ByteString name) {
        return name.byteAt(0) == LAYER_BYTES && name.byteAt(1) == 0 && name.byteAt(2) == 1;
    }

    /** Whether a range that has it so serves its entries. */
    public static boolean isOpen(@Nullable WireIndex index) {
        return index != null
                && (index.getPhase() == WireIndex.Phase.OPENING || index.getPhase() == WireIndex.Phase.OPEN);
    }

    public static @Nullable WireIndex numbered(IndexTable table, long number) {
        for (WireIndex index : table.getIndexesList()) {
            if (index.getNumber() == number) {
                return index;
            }
        }
        return null;
    }

    public static boolean hasSuspended(IndexTable table) {
        return table.getIndexesList().stream().anyMatch(index -> index.getPhase() == WireIndex.Phase.SUSPENDED);
    }

    /** Whether this table shows this to be an entry of an index that is being erased, or has been. It has every other with a number up to its revision. */
    public static boolean isErased(IndexTable table, ItemName entry) {
        if (!isEntry(entry.bytes())) {
            return false;
        }
        String layer = entry.layer();
        long number = new BigInteger(
                        1, LETTERS.decode(layer.substring(prefixOfEntries(layer).length())))
                .longValue();
        WireIndex index = numbered(table, number);
        return index == null ? number <= table.getRevision() : index.getPhase() == WireIndex.Phase.ERASING;
    }

    public static IndexTable later(IndexTable one, IndexTable other) {
        return other.getRevision() > one.getRevision() ? other : one;
    }

    /** False once it is being removed. A field has one such index at most. */
    public static boolean isWanted(WireIndex index) {
        return index.getPhase() != WireIndex.Phase.CLOSING && index.getPhase() != WireIndex.Phase.ERASING;
    }

    /** The same for all readings of a condition's right side: a text counts as the number or boolean that it can be read as. */
    static Object normal(Object value) {
        if (value instanceof String text) {
            if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
                return Boolean.valueOf(text);
            }
            try {
                return FieldValues.isNumber(text) ? normal(FieldValues.number(text)) : text;
            } catch (IllegalArgumentException noFieldHoldsIt) {
                return text;
            }
        }
        return value instanceof Double number ? (Object) (number + 0.0) : value;
    }

    /** Of a field's value. Other values may share it. */
    public long cellOf(Object value) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putLong(index.getNumber());
        Object normal = normal(value);
        if (normal instanceof Double number) {
            hasher.putDouble(number);
        } else {
            hasher.putString(normal.toString(), UTF_8);
        }
        return FIRST_CELL + (hasher.hash().asLong() >>> (Long.SIZE - CELL_BITS));
    }

    public ItemName nameOf(byte[] id) {
        return ItemName.of(layerBytes, id);
    }

    /** The step that puts the item's entry in this cell. The entry's value is its <em>hint</em>: the item's own cell at this version. */
    public ChangeRecord put(ItemName item, long cell, long version, long hint) {
        return step(ChangeRecord.ARRIVES, item, cell, version, ByteString.copyFrom(Longs.toByteArray(hint)))
                .with(cell, 0, 0);
    }

    /** The step that removes it from there, if it is older. */
    public ChangeRecord removal(ItemName item, long cell, long version) {
        return step(ChangeRecord.DELETED | ChangeRecord.HAS_ORIGIN, item, cell, version, ByteString.EMPTY)
                .with(0, cell, 0);
    }

    private ChangeRecord step(int flags, ItemName item, long cell, long version, ByteString value) {
        ItemName name = nameOf(Arrays.copyOfRange(item.bytes(), item.idOffset(), item.bytes().length));
        Position at = Cells.centre(cell);
        return ChangeRecord.of(flags, name, at.lat(), at.lon(), version, value, ByteString.EMPTY);
    }
}
