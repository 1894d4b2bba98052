package dev.meander.server.shape;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.geo.Tiling;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
import dev.meander.wire.ShapePiece;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link ShapePiece} in memory. What it stores is immutable. It is stored at its first leaf, under a name that no item can have. */
public final class Piece {
    private static final short PREFIX = 0x00FE;

    /** Of a row's name, before the shape's: the prefix, the version, the end, and whether it is live. */
    private static final int NAME_HEAD_BYTES = Short.BYTES + 2 * Long.BYTES + 1;

    /** This object, its name, its arrays, and its entry among the names. */
    private static final int OBJECT_BYTES = 400;

    /** Its entry in the table of cells. */
    private static final int CELL_BYTES = 144;

    /** Pieces share the names of their layers, which are then in the cache. */
    private static final Interner<String> LAYERS = Interners.newWeakInterner();

    /** One of its cells. It repeats what a lookup asks of the piece before it tests the edges. */
    static final class Tile extends Tiling.Cell {
        private final Piece piece;
        private final String layer;
        private final long from;
        private final long to;

        Tile(Piece piece, Tiling tiling, int index) {
            super(tiling, index);
            this.piece = piece;
            this.layer = piece.layer;
            this.from = piece.from;
            this.to = piece.to;
        }

        Piece piece() {
            return piece;
        }

        boolean mayHold(long leaf, Predicate<String> layers) {
            return from <= leaf && leaf < to && layers.test(layer);
        }
    }

    final ItemName name;
    final String layer;
    final long version;
    final long from;
    final long to;
    final byte[] row;

    /** Null in a tombstone. */
    final @Nullable Tiling tiling;

    final long mark;

    /** Only within {@link PieceTable#removeAll}. */
    boolean isLeaving;

    /** The number of the checkpoint that has it, or 0 if it was read from the disk. */
    long storedIn;

    /** When it was read by itself. */
    long loadedNanos = Long.MIN_VALUE / 2;

    Piece(ItemName name, long version, long from, long to, byte[] row, @Nullable Tiling tiling, long mark) {
        this.name = name;
        this.layer = LAYERS.intern(ItemName.layerOf(name.toWire()));
        this.version = version;
        this.from = from;
        this.to = to;
        this.row = row;
        this.tiling = tiling;
        this.mark = mark;
    }

    /** Whether a stored row of the ground is a piece. */
    public static boolean isPiece(byte[] rowName) {
        return rowName[0] == 0 && rowName[1] == (byte) PREFIX;
    }

    /** For the name of such a row. */
    static ItemName shapeOf(byte[] rowName) {
        return new ItemName(Arrays.copyOfRange(rowName, NAME_HEAD_BYTES, rowName.length));
    }

    /** The first leaf that a range which starts at this key answers for. Of a pile that is split, the lowest part has the leaf. */
    public static long leafFrom(Key key) {
        return key.hash() == 0 ? key.cell() : key.cell() + 1;
    }

    static Piece of(ShapePiece wire, long mark) {
        return new Piece(
                ItemName.of(wire.getName()),
                wire.getVersion(),
                wire.getFrom(),
                wire.getTo(),
                wire.getRow().toByteArray(),
                wire.getTiling().isEmpty()
                        ? null
                        : Tiling.decode(wire.getTiling().asReadOnlyByteBuffer()),
                mark);
    }

    static Piece ofStored(byte[] value) {
        try {
            ShapePiece wire = ShapePiece.parseFrom(value);
            return of(wire, wire.getMark());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a stored piece of a shape is malformed", e);
        }
    }

    ShapePiece toWire() {
        ShapePiece.Builder wire = ShapePiece.newBuilder()
                .setName(name.toWire())
                .setVersion(version)
                .setFrom(from)
                .setTo(to)
                .setRow(UnsafeByteOperations.unsafeWrap(row))
                .setMark(mark);
        return (tiling == null ? wire : wire.setTiling(UnsafeByteOperations.unsafeWrap(tiling.encode()))).build();
    }

    boolean isTombstone() {
        return tiling == null;
    }

    /** What it has of these leaves, from its first cell there to its last. Null if that is nothing. */
    @Nullable
    Piece clip(long start, long end) {
        long first = Math.max(from, start);
        long past = Math.min(to, end);
        if (tiling != null && first < past) {
            first = tiling.firstLeaf(first);
            past = tiling.endLeaf(past);
        }
        if (first >= past) {
            return null;
        }
        return first == from && past == to
                ? this
                : new Piece(name, version, first, past, row, tiling == null ? null : tiling.clip(first, past), mark);
    }

    long memoryBytes() {
        return OBJECT_BYTES + row.length + (tiling == null ? 0 : tiling.bytes() + (long) CELL_BYTES * tiling.size());
    }

    Extent extent() {
        return new Extent(name.hash(), from, to, memoryBytes());
    }

    void store(Changes changes) {
        storedIn = changes.number();
        changes.putRow(new Key(from, 0), rowName(), toWire().toByteArray());
    }

    /** Stores its {@link #clip}, if any. The checkpoint clips it again when it writes the row, so many copies take little memory. */
    @Nullable
    Piece storeClipped(long start, long end, Changes changes) {
        Piece copy = clip(start, end);
        if (copy != null) {
            copy.storedIn = changes.number();
            changes.putRowLater(
                    new Key(copy.from, 0),
                    copy.rowName(),
                    copy.toWire().getSerializedSize(),
                    () -> requireNonNull(clip(start, end)).toWire().toByteArray());
        }
        return copy;
    }

    void delete(Changes changes) {
        changes.deleteRow(new Key(from, 0), rowName());
    }

    private byte[] rowName() {
        return ByteBuffer.allocate(NAME_HEAD_BYTES + name.bytes().length)
                .putShort(PREFIX)
                .putLong(version)
                .putLong(to)
                .put((byte) (isTombstone() ? 0 : 1))
                .put(name.bytes())
                .array();
    }
}
