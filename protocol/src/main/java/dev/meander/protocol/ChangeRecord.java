package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.wire.Change;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A change that a home has logged and the ground has to follow, or one step of it. The home holds these bytes, sends them,
 * and the ground logs them, so nothing on the way is encoded or parsed. They end in the item's row, as the ground stores it.
 *
 * <pre>
 * length (4) | flags (3) | layer's length (1) | name's hash (8) | cell (8) | origin (8) | [number (8)] | [guard] | layer | row
 * </pre>
 *
 * <p>Numbers are little-endian, and the row is laid out as in {@link Rows}. Only a patch and a packed change have the
 * number. An {@link IndexGuard} comes after its length (2). A {@link Change} says the same, and its notes explain each part. That is the form in checkpoints, in a recovery,
 * and in the logs of cluster versions up to 4.
 */
public final class ChangeRecord {
    public static final int ARRIVES = 1;
    public static final int DELETED = 1 << 1;
    public static final int HAS_ORIGIN = 1 << 2;
    public static final int FRESH = 1 << 3;
    public static final int BACKGROUND = 1 << 4;
    public static final int EXPIRED = 1 << 5;
    /** The number is the version that it changes. */
    public static final int PATCH = 1 << 6;

    public static final int KEEPS_POSITION = 1 << 7;
    public static final int KEEPS_VALUE = 1 << 8;
    /** Its conditions stand in the place of the value. */
    private static final int CHECK = 1 << 9;

    private static final int SHOWS_ATTRIBUTES = 1 << 10;
    /** Its items stand in the place of the attributes, and the number is their count. */
    private static final int PACKED = 1 << 11;

    private static final int GUARDED = 1 << 21;
    private static final int SPREAD = 1 << 22;
    /** A {@code ShapeStep} stands in the place of the value. */
    private static final int SHAPE_STEP = 1 << 23;

    private static final int KNOWN_FLAGS = ((PACKED << 1) - 1) | GUARDED | SPREAD | SHAPE_STEP;
    private static final int PATCH_FLAGS = PATCH | KEEPS_POSITION | KEEPS_VALUE;

    private static final int FLAGS_AT = 4;
    private static final int FLAG_BITS = 24;
    private static final int HASH_AT = 8;
    private static final int CELL_AT = 16;
    private static final int ORIGIN_AT = 24;
    private static final int NUMBER_AT = 32;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] bytes;
    private final int at;
    private final int flags;
    private final int rowAt;
    private final int end;

    /** Made when first needed. Threads that race for it make the same. */
    private @Nullable ItemName name;

    private ChangeRecord(byte[] bytes, int at) {
        int word = (int) INT.get(bytes, at + FLAGS_AT);
        this.bytes = bytes;
        this.at = at;
        this.flags = word & ((1 << FLAG_BITS) - 1);
        this.rowAt = layerAt() + (word >>> FLAG_BITS);
        this.end = at + (int) INT.get(bytes, at);
    }

    /**
     * The one that starts there, which shares the array.
     *
     * @throws IllegalArgumentException unless it is whole before the limit, and has only flags that this release knows
     */
    static ChangeRecord at(byte[] bytes, int at, int limit) {
        if (limit - at >= NUMBER_AT + Rows.HEADER_BYTES) {
            ChangeRecord record = new ChangeRecord(bytes, at);
            if (record.end <= limit
                    && record.end >= record.rowAt + Rows.HEADER_BYTES
                    && record.end >= record.attributesAt()
                    && (record.flags & ~KNOWN_FLAGS) == 0) {
                return record;
            }
        }
        throw new IllegalArgumentException("a change is cut short, or is of a later release");
    }

    /** With an array of its own. {@link #with} gives it the rest. */
    public static ChangeRecord of(
            int flags, ItemName name, double lat, double lon, long version, ByteString value, ByteString attributes) {
        int idBytes = name.bytes().length - name.idOffset();
        ChangeRecord record =
                blank(flags & ~GUARDED, name, Rows.HEADER_BYTES + idBytes + value.size() + attributes.size());
        Rows.putHeader(record.bytes, record.rowAt, lat, lon, version, idBytes, value.size());
        System.arraycopy(name.bytes(), name.idOffset(), record.bytes, record.rowAt + Rows.HEADER_BYTES, idBytes);
        value.copyTo(record.bytes, record.valueAt());
        attributes.copyTo(record.bytes, record.attributesAt());
        return record;
    }

    public static ChangeRecord of(Change change) {
        boolean packed = change.getItemCount() > 0;
        int flags = (change.getArrive() ? ARRIVES : 0)
                | (change.getDeleted() ? DELETED : 0)
                | (change.hasOrigin() ? HAS_ORIGIN : 0)
                | (change.getFresh() ? FRESH : 0)
                | (change.getBackground() ? BACKGROUND : 0)
                | (change.getExpired() ? EXPIRED : 0)
                | (change.hasPatch() ? PATCH : 0)
                | (change.getPatch().getKeepPosition() ? KEEPS_POSITION : 0)
                | (change.getPatch().getKeepValue() ? KEEPS_VALUE : 0)
                | (change.hasCheck() ? CHECK : 0)
                | (change.getShowAttributes() ? SHOWS_ATTRIBUTES : 0)
                | (change.getSpread() ? SPREAD : 0)
                | (change.hasShapeStep() ? SHAPE_STEP : 0)
                | (packed ? PACKED : 0);
        return of(
                        flags,
                        ItemName.of(change.getName()),
                        change.getLat(),
                        change.getLon(),
                        change.getVersion(),
                        change.hasCheck()
                                ? change.getCheck()
                                : change.hasShapeStep() ? change.getShapeStep() : change.getValue(),
                        packed ? change.getItems() : change.getAttributes())
                .with(change.getCell(), change.getOrigin(), packed ? change.getItemCount() : change.getBase())
                .guarded(change.getGuard());
    }

    private static ChangeRecord blank(int flags, ItemName name, int rowBytes) {
        int layerBytes = name.idOffset() - 1;
        byte[] bytes = new byte[layerOffset(flags) + layerBytes + rowBytes];
        INT.set(bytes, 0, bytes.length);
        INT.set(bytes, FLAGS_AT, layerBytes << FLAG_BITS | flags);
        LONG.set(bytes, HASH_AT, name.hash());
        System.arraycopy(name.bytes(), 1, bytes, layerOffset(flags), layerBytes);
        ChangeRecord record = new ChangeRecord(bytes, 0);
        record.name = name;
        return record;
    }

    private static int layerOffset(int flags) {
        return NUMBER_AT + ((flags & (PATCH | PACKED)) == 0 ? 0 : Long.BYTES);
    }

    /** Completes one that has just been made, and returns it. */
    public ChangeRecord with(long cell, long origin, long number) {
        LONG.set(bytes, CELL_AT, cell);
        LONG.set(bytes, ORIGIN_AT, origin);
        if (has(PATCH | PACKED)) {
            LONG.set(bytes, NUMBER_AT, number);
        }
        return this;
    }

    /** A copy of one that a write has asked for, with what its home has decided. */
    public ChangeRecord decided(int moreFlags, long version, long cell, long origin, long base) {
        byte[] own = Arrays.copyOfRange(bytes, at, end);
        INT.set(own, FLAGS_AT, (int) INT.get(own, FLAGS_AT) | moreFlags);
        Rows.putVersion(own, rowAt - at, version);
        ChangeRecord decided = new ChangeRecord(own, 0);
        decided.name = name;
        return decided.with(cell, origin, base);
    }

    /** Of one that a write has asked for. A patch that is no longer one puts just what it has. */
    public ChangeRecord withAttributes(ByteString attributes, boolean staysPatch) {
        return of(
                staysPatch ? flags : flags & ~PATCH_FLAGS,
                name(),
                lat(),
                lon(),
                version(),
                slice(valueAt(), attributesAt()),
                attributes);
    }

    /** The step that follows when the change has arrived, and its origin is in another range. */
    public ChangeRecord departure() {
        return of(flags & ~(ARRIVES | PATCH_FLAGS), name(), lat(), lon(), version(), ByteString.EMPTY, ByteString.EMPTY)
                .with(cell(), origin(), 0);
    }

    /** Of a patch: the step that puts the whole of this row, as the patch leaves it. */
    public ChangeRecord appliedTo(byte[] row) {
        return of(
                        flags & ~PATCH_FLAGS,
                        name(),
                        has(KEEPS_POSITION) ? Rows.lat(row, 0) : lat(),
                        has(KEEPS_POSITION) ? Rows.lon(row, 0) : lon(),
                        version(),
                        Outlines.patched(row, slice(valueAt(), attributesAt()), attributes(), has(KEEPS_VALUE)),
                        UnsafeByteOperations.unsafeWrap(attributesOver(row)))
                .with(cell(), origin(), 0);
    }

    /** Of a patch or a check: the row's attributes, merged with its own. No kept version is among them. */
    public byte[] attributesOver(byte[] row) {
        return Attributes.merge(
                KeptVersions.remove(Arrays.copyOfRange(row, Rows.attributesAt(row), row.length)),
                Arrays.copyOfRange(bytes, attributesAt(), end));
    }

    /** It shares this one's array. */
    public Change toWire() {
        ByteString value = slice(valueAt(), attributesAt());
        ByteString attributes = slice(attributesAt(), end);
        Change.Builder change = Change.newBuilder()
                .setName(name().toWire())
                .setVersion(version())
                .setLat(lat())
                .setLon(lon())
                .setCell(cell())
                .setArrive(arrives())
                .setDeleted(isDeletion())
                .setFresh(isFresh())
                .setBackground(isBackground())
                .setExpired(isExpiry())
                .setSpread(isSpread())
                .setGuard(slice(guardAt(), guardEnd()))
                .setShowAttributes(showsAttributes());
        if (hasOrigin()) {
            change.setOrigin(origin());
        }
        if (isPatch()) {
            change.setBase(number())
                    .getPatchBuilder()
                    .setKeepPosition(has(KEEPS_POSITION))
                    .setKeepValue(has(KEEPS_VALUE));
        }
        change = isCheck()
                ? change.setCheck(value)
                : isShapeStep() ? change.setShapeStep(value) : change.setValue(value);
        return (has(PACKED) ? change.setItems(attributes).setItemCount(itemCount()) : change.setAttributes(attributes))
                .build();
    }

    public boolean arrives() {
        return has(ARRIVES);
    }

    public boolean isDeletion() {
        return has(DELETED);
    }

    public boolean hasOrigin() {
        return has(HAS_ORIGIN);
    }

    public boolean isFresh() {
        return has(FRESH);
    }

    public boolean isBackground() {
        return has(BACKGROUND);
    }

    public boolean isExpiry() {
        return has(EXPIRED);
    }

    public boolean isPatch() {
        return has(PATCH);
    }

    public boolean keepsPosition() {
        return has(KEEPS_POSITION);
    }

    public boolean keepsValue() {
        return has(KEEPS_VALUE);
    }

    public boolean isCheck() {
        return has(CHECK);
    }

    public boolean showsAttributes() {
        return has(SHOWS_ATTRIBUTES);
    }

    public boolean isSpread() {
        return has(SPREAD);
    }

    /** A copy that says that the pieces of its shapes are in place. */
    public ChangeRecord spread() {
        return decided(SPREAD, version(), cell(), origin(), has(PATCH) ? number() : 0);
    }

    public boolean isGuarded() {
        return has(GUARDED);
    }

    /** A copy of one that has no {@link IndexGuard}, with this one. If that is empty, the same. */
    public ChangeRecord guarded(ByteString guard) {
        if (guard.isEmpty()) {
            return this;
        }
        int head = layerOffset(flags);
        byte[] own = new byte[size() + Short.BYTES + guard.size()];
        System.arraycopy(bytes, at, own, 0, head);
        INT.set(own, 0, own.length);
        INT.set(own, FLAGS_AT, (int) INT.get(own, FLAGS_AT) | GUARDED);
        CHAR.set(own, head, (char) guard.size());
        guard.copyTo(own, head + Short.BYTES);
        System.arraycopy(bytes, at + head, own, head + Short.BYTES + guard.size(), size() - head);
        ChangeRecord guarded = new ChangeRecord(own, 0);
        guarded.name = name;
        return guarded;
    }

    int guardAt() {
        return at + layerOffset(flags) + (has(GUARDED) ? Short.BYTES : 0);
    }

    int guardEnd() {
        return layerAt();
    }

    private int layerAt() {
        return guardAt() + (has(GUARDED) ? (char) CHAR.get(bytes, guardAt() - Short.BYTES) : 0);
    }

    public boolean isShapeStep() {
        return has(SHAPE_STEP);
    }

    public boolean hasOutline() {
        return !has(PACKED | CHECK) && Outlines.length(bytes, attributesAt(), end) != 0;
    }

    public boolean hasDeadline() {
        return !has(PACKED) && Attributes.deadline(bytes, attributesAt(), end) != 0;
    }

    public ItemName name() {
        ItemName made = name;
        if (made == null) {
            int layerAt = layerAt();
            int layerBytes = rowAt - layerAt;
            byte[] spelled = new byte[1 + layerBytes + Rows.idBytes(bytes, rowAt)];
            spelled[0] = (byte) layerBytes;
            System.arraycopy(bytes, layerAt, spelled, 1, layerBytes);
            System.arraycopy(
                    bytes, rowAt + Rows.HEADER_BYTES, spelled, 1 + layerBytes, spelled.length - 1 - layerBytes);
            made = new ItemName(spelled, hash());
            name = made;
        }
        return made;
    }

    /** Of its name. */
    public long hash() {
        return (long) LONG.get(bytes, at + HASH_AT);
    }

    public long cell() {
        return (long) LONG.get(bytes, at + CELL_AT);
    }

    public long origin() {
        return (long) LONG.get(bytes, at + ORIGIN_AT);
    }

    /** The cell of {@link #key}. */
    public long firstCell() {
        return !arrives() || (isPatch() && hasOrigin()) ? origin() : cell();
    }

    /** The key whose owner must take this step. */
    public Key key() {
        return new Key(firstCell(), hash());
    }

    public long version() {
        return Rows.version(bytes, rowAt);
    }

    public double lat() {
        return Rows.lat(bytes, rowAt);
    }

    public double lon() {
        return Rows.lon(bytes, rowAt);
    }

    public ByteString attributes() {
        return slice(attributesAt(), end);
    }

    /** Of a check. Of a shape's step, its {@code ShapeStep}. */
    public ByteString conditions() {
        return slice(valueAt(), attributesAt());
    }

    /** 0 unless it is {@linkplain PackedItems packed}. */
    public int itemCount() {
        return has(PACKED) ? (int) number() : 0;
    }

    /** It has the row from {@link #rowAt} to {@link #end}, and is not to be changed. */
    public byte[] array() {
        return bytes;
    }

    public int rowAt() {
        return rowAt;
    }

    public int end() {
        return end;
    }

    /** A copy. */
    public byte[] row() {
        return Arrays.copyOfRange(bytes, rowAt, end);
    }

    public int size() {
        return end - at;
    }

    void copyTo(byte[] target, int targetAt) {
        System.arraycopy(bytes, at, target, targetAt, size());
    }

    @Override
    public String toString() {
        return toWire().toString();
    }

    private boolean has(int anyFlag) {
        return (flags & anyFlag) != 0;
    }

    private long number() {
        return (long) LONG.get(bytes, at + NUMBER_AT);
    }

    private int valueAt() {
        return rowAt + Rows.HEADER_BYTES + Rows.idBytes(bytes, rowAt);
    }

    int attributesAt() {
        return valueAt() + Rows.valueBytes(bytes, rowAt);
    }

    private ByteString slice(int from, int to) {
        return from == to ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(bytes, from, to - from);
    }
}
