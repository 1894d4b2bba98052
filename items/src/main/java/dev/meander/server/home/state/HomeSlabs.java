package dev.meander.server.home.state;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.Uuids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The rows of one page, appended to small arrays, so that growing copies nothing and leaves the collector nothing. A
 * row is its layer's code and the length of the rest of its name (2 bytes), cell (8), version (8), and that rest, with
 * any UUID at its end packed. It is known by its address, and the first is at 0.
 */
final class HomeSlabs {
    private static final int SLAB_SHIFT = 10;
    /** Holds the longest name. */
    private static final int SLAB_BYTES = 1 << SLAB_SHIFT;

    private static final int SLAB_OVERHEAD_BYTES = 20;
    private static final int USUAL_ROW_BYTES = 36;
    private static final int CELL = 2;
    private static final int VERSION = 10;
    private static final int NAME = 18;

    /** More than any name's length. Added to the length of what comes before a UUID, it says that one follows. */
    private static final int BEFORE_UUID = ItemName.MAX_LAYER_BYTES + ItemName.MAX_ID_BYTES + 2;

    private static final int MAX_LENGTH = (1 << (Character.SIZE - LayerCodes.BITS)) - 1;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    final LayerCodes layers;
    private byte[][] slabs = {};
    private int end;

    HomeSlabs(LayerCodes layers) {
        this.layers = layers;
    }

    /** The address after the last row. */
    int end() {
        return end;
    }

    /** Reads the head of the list of slabs, and returns something that depends on it. */
    int touch() {
        return slabs.length;
    }

    /** Likewise for its entry that leads to this row. */
    int touchWayTo(int at) {
        return slab(at) == null ? 0 : 1;
    }

    /** Likewise for both ends of a row with an id of the usual length. */
    int touchRow(int at) {
        byte[] slab = slab(at);
        return slab[offset(at)] + slab[Math.min(offset(at) + USUAL_ROW_BYTES, SLAB_BYTES) - 1];
    }

    int memoryBytes() {
        return Math.ceilDiv(end, SLAB_BYTES) * (SLAB_BYTES + SLAB_OVERHEAD_BYTES);
    }

    int add(byte[] name) {
        int code = layers.codeOf(name);
        int skipped = layers.prefix(code).length;
        int rest = name.length - skipped;
        int idOffset = 1 + Byte.toUnsignedInt(name[0]);
        boolean uuid = Uuids.ends(name, idOffset, name.length) && BEFORE_UUID + rest - Uuids.TEXT_BYTES <= MAX_LENGTH;
        int plain = uuid ? rest - Uuids.TEXT_BYTES : rest;
        int at = reserve(NAME + plain + (uuid ? Uuids.PACKED_BYTES : 0));
        CHAR.set(slab(at), offset(at), (char) ((uuid ? BEFORE_UUID + plain : plain) << LayerCodes.BITS | code));
        System.arraycopy(name, skipped, slab(at), offset(at) + NAME, plain);
        if (uuid) {
            Uuids.pack(name, skipped + plain, slab(at), offset(at) + NAME + plain);
        }
        return at;
    }

    /** Adds a row of slabs that have the same layer codes. */
    int copy(HomeSlabs source, int row) {
        int bytes = source.size(row);
        int at = reserve(bytes);
        System.arraycopy(source.slab(row), offset(row), slab(at), offset(at), bytes);
        return at;
    }

    int next(int at) {
        int next = at + size(at);
        // Where a row did not fit, the rest of the slab is zeros.
        boolean blank = next < end && (offset(next) + NAME > SLAB_BYTES || head(next) == 0);
        return blank ? next - offset(next) + SLAB_BYTES : next;
    }

    int size(int at) {
        return NAME + plain(at) + (hasUuid(at) ? Uuids.PACKED_BYTES : 0);
    }

    long cell(int at) {
        return (long) LONG.get(slab(at), offset(at) + CELL);
    }

    long version(int at) {
        return (long) LONG.get(slab(at), offset(at) + VERSION);
    }

    void set(int at, long cell, long version) {
        LONG.set(slab(at), offset(at) + CELL, cell);
        LONG.set(slab(at), offset(at) + VERSION, version);
    }

    int nameBytes(int at) {
        return layers.prefix(code(at)).length + plain(at) + (hasUuid(at) ? Uuids.TEXT_BYTES : 0);
    }

    byte[] name(int at) {
        byte[] prefix = layers.prefix(code(at));
        byte[] name = Arrays.copyOf(prefix, nameBytes(at));
        System.arraycopy(slab(at), offset(at) + NAME, name, prefix.length, plain(at));
        if (hasUuid(at)) {
            Uuids.unpack(slab(at), offset(at) + NAME + plain(at), name, name.length - Uuids.TEXT_BYTES);
        }
        return name;
    }

    /** Whether the row's name has this prefix, which is that of a layer. */
    boolean isOfLayer(int at, byte[] prefix) {
        int from = offset(at) + NAME;
        return code(at) != 0
                ? Arrays.equals(layers.prefix(code(at)), prefix)
                : plain(at) >= prefix.length
                        && Arrays.equals(slab(at), from, from + prefix.length, prefix, 0, prefix.length);
    }

    boolean isNamed(int at, byte[] name) {
        int from = offset(at) + NAME;
        int plain = plain(at);
        int skipped = layers.prefix(code(at)).length;
        return name.length == nameBytes(at)
                && layers.starts(name, code(at))
                && Arrays.equals(slab(at), from, from + plain, name, skipped, skipped + plain)
                && (!hasUuid(at)
                        || (Uuids.ends(name, skipped, name.length)
                                && Uuids.matches(slab(at), from + plain, name, skipped + plain)));
    }

    private int reserve(int bytes) {
        int at = offset(end) + bytes > SLAB_BYTES ? end - offset(end) + SLAB_BYTES : end;
        if (offset(at) == 0) {
            int number = at >>> SLAB_SHIFT;
            if (number == slabs.length) {
                slabs = Arrays.copyOf(slabs, Math.max(4, 2 * number));
            }
            slabs[number] = new byte[SLAB_BYTES];
        }
        end = at + bytes;
        return at;
    }

    private int head(int at) {
        return (char) CHAR.get(slab(at), offset(at));
    }

    int code(int at) {
        return head(at) & ((1 << LayerCodes.BITS) - 1);
    }

    private boolean hasUuid(int at) {
        return head(at) >>> LayerCodes.BITS >= BEFORE_UUID;
    }

    /** How many bytes of the name are stored as they are. */
    private int plain(int at) {
        return (head(at) >>> LayerCodes.BITS) - (hasUuid(at) ? BEFORE_UUID : 0);
    }

    private byte[] slab(int at) {
        return slabs[at >>> SLAB_SHIFT];
    }

    private static int offset(int at) {
        return at & (SLAB_BYTES - 1);
    }
}
