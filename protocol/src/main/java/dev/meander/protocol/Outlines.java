package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Geometry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an item holds its {@link Geometry}. The geometry's bytes, its <em>outline</em>, end the item's stored value. A <em>mark</em> among
 * its {@link Attributes}, after the deadline and before the fields, says how many they are. So whatever carries an item carries its
 * geometry. In a patch, a mark replaces the outline, or takes it away.
 */
public final class Outlines {
    private Outlines() {}

    /** The length of the outline. 0 if the attributes have no mark, or one that takes it away. */
    public static int length(byte[] attributes, int from, int to) {
        int at = Attributes.afterDeadline(attributes, from, to);
        return Attributes.isMark(attributes, at, to) && Attributes.isNumber(attributes, at)
                ? (int) Attributes.number(attributes, at)
                : 0;
    }

    /** Of a row that has its array to itself. */
    public static int length(byte[] row) {
        return length(row, Rows.attributesAt(row), row.length);
    }

    /** For attributes without a deadline, as those of a write are. */
    public static boolean isMarked(ByteString attributes) {
        return attributes.size() > 2 && attributes.byteAt(0) == 1 && attributes.byteAt(1) == Attributes.MARK;
    }

    /** Likewise. */
    public static int length(ByteString attributes) {
        return isMarked(attributes) ? length(attributes.toByteArray(), 0, attributes.size()) : 0;
    }

    /** The mark alone. A length of 0 takes the outline away. */
    public static ByteString mark(int length) {
        return UnsafeByteOperations.unsafeWrap(Attributes.mark(length));
    }

    /** Of a write's attributes, which are well formed: its mark, or nothing. */
    public static ByteString markOf(ByteString attributes) {
        return isMarked(attributes) ? mark(length(attributes)) : ByteString.EMPTY;
    }

    /**
     * For the value and attributes of a write from outside.
     *
     * @return the attributes after the mark, which are yet to be checked
     * @throws IllegalArgumentException if the mark or the outline is malformed
     */
    public static ByteString check(ByteString value, ByteString attributes, boolean patch) {
        boolean removes = patch && attributes.startsWith(mark(0));
        int markBytes = mark(removes ? 0 : 1).size();
        int length = attributes.size() < markBytes ? 0 : length(attributes.substring(0, markBytes));
        if (!removes && (length <= 0 || length > value.size() || !attributes.startsWith(mark(length)))) {
            throw new IllegalArgumentException("malformed geometry");
        }
        if (value.size() - length > ItemName.MAX_VALUE_BYTES) {
            throw new TooLargeException("a value is at most 1 MiB");
        }
        if (!removes) {
            Geometry.decode(value.substring(value.size() - length).toByteArray());
        }
        return attributes.substring(markBytes);
    }

    /** Of a row that has its array to itself. Null if it has none, or its value was left out. */
    public static @Nullable Geometry geometry(byte[] row) {
        int end = Rows.attributesAt(row);
        return length(row) == 0 || Rows.valueBytes(row, 0) == 0
                ? null
                : Geometry.decode(Arrays.copyOfRange(row, end - length(row), end));
    }

    /** Likewise: the user's own value. */
    public static byte[] value(byte[] row) {
        int from = Rows.headBytes(row, 0);
        return Arrays.copyOfRange(row, from, Math.max(from, Rows.attributesAt(row) - length(row)));
    }

    /** The row of the same item as a plain point: without its outline, and without the mark. */
    public static byte[] asPoint(byte[] row) {
        int length = length(row);
        int valueBytes = Math.max(0, Rows.valueBytes(row, 0) - length);
        return length == 0 ? row : with(row, valueBytes, attributesOf(row, false));
    }

    /** The row without any of its value, and with the mark. */
    public static byte[] withoutValue(byte[] row) {
        return with(row, 0, attributesOf(row, true));
    }

    public static byte[] withoutAttributes(byte[] row) {
        return Arrays.copyOf(row, Rows.attributesAt(row));
    }

    /** The same {@link RowGroup}s with each row {@link #asPoint}. They must have their attributes, which the result need not. */
    public static ByteString asPoints(ByteString groups, boolean withAttributes) {
        Backing backing = Backing.of(groups);
        byte[] bytes = backing.array();
        ByteString points = ByteString.EMPTY;
        for (int at = backing.from(); at < backing.to(); ) {
            RowGroup group = new RowGroup().open(bytes, at);
            List<byte[]> rows = new ArrayList<>(group.rows());
            while (group.next()) {
                byte[] row = asPoint(group.row());
                rows.add(withAttributes ? row : withoutAttributes(row));
            }
            points = points.concat(UnsafeByteOperations.unsafeWrap(RowGroup.of(group.layer(), rows)));
            at = group.end();
        }
        return UnsafeByteOperations.unsafeWrap(points.toByteArray());
    }

    /** The stored value that a patch with this value and these attributes leaves the row with. */
    static ByteString patched(byte[] row, ByteString value, ByteString attributes, boolean keepsValue) {
        ByteString old = UnsafeByteOperations.unsafeWrap(row, Rows.headBytes(row, 0), Rows.valueBytes(row, 0));
        ByteString fields = Attributes.hasDeadline(attributes) ? attributes.substring(2 + Double.BYTES) : attributes;
        int oldEnd = old.size() - length(row);
        int ownEnd = value.size() - length(fields);
        return (keepsValue ? old.substring(0, oldEnd) : value.substring(0, ownEnd))
                .concat(isMarked(fields) ? value.substring(ownEnd) : old.substring(oldEnd));
    }

    private static byte[] attributesOf(byte[] row, boolean withMark) {
        byte[] attributes = Arrays.copyOfRange(row, Rows.attributesAt(row), row.length);
        return withMark ? attributes : Attributes.merge(attributes, Attributes.mark(0));
    }

    private static byte[] with(byte[] row, int valueBytes, byte[] attributes) {
        int attributesAt = Rows.headBytes(row, 0) + valueBytes;
        byte[] changed = Arrays.copyOf(row, attributesAt + attributes.length);
        System.arraycopy(attributes, 0, changed, attributesAt, attributes.length);
        Rows.putHeader(
                changed, 0, Rows.lat(row, 0), Rows.lon(row, 0), Rows.version(row, 0), Rows.idBytes(row, 0), valueBytes);
        return changed;
    }
}
