package dev.meander.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An item that a mirror has copied <em>keeps</em> the version that it had in its source. Its row has a version of this cluster's like any
 * other, on which moves, drops, exports and recoveries rest. The kept one is an attribute. Clients show it in place of the row's, a
 * condition may name it, and the item's next write takes it away.
 *
 * <p>It is the last 8 bytes of the entry with the empty name, after any deadline. That entry is then tagged as a text. So a client of 0.6.0
 * passes over it, and reads its first 8 bytes as the deadline: a version's bits make a double below 1, which stands for none.
 */
public final class KeptVersions {
    /** The bits of the double 1. */
    public static final long LIMIT = Double.doubleToLongBits(1);

    /**
     * A standby's version clock runs ten years ahead of its source's. So its own versions are above any that the source may have given unseen,
     * also if a server there has started with a wrong wall clock.
     */
    public static final long LEAD_MICROS = 3653 * 86_400_000_000L;

    /** For clocks that differ. */
    private static final long SLACK_MICROS = 60_000_000;

    /** The size of an entry without a deadline. */
    public static final int BYTES = 2 + Long.BYTES;

    private KeptVersions() {}

    /**
     * The part of a version clock's lead that standbys have added, one after another. It stays with a promoted cluster for good.
     *
     * @param aheadMicros of any time that is less than five years off
     */
    public static long leadIn(long aheadMicros) {
        return Math.max(0, Math.round((double) aheadMicros / LEAD_MICROS)) * LEAD_MICROS;
    }

    /** Likewise, for a reading of the version clock less the wall clock's. What is left of that is below 0 only by as much as clocks differ. */
    public static long leadBelow(long aheadMicros) {
        return Math.max(0, Math.floorDiv(aheadMicros + SLACK_MICROS, LEAD_MICROS)) * LEAD_MICROS;
    }

    /** The version to show for a row that has these attributes and this version. */
    public static long shown(byte[] attributes, int from, int to, long own) {
        return isIn(attributes, from, to)
                ? ByteBuffer.wrap(attributes)
                        .order(LITTLE_ENDIAN)
                        .getLong(Attributes.next(attributes, from) - Long.BYTES)
                : own;
    }

    /** 0 if they have none. */
    public static long of(ByteString attributes) {
        return shown(attributes.toByteArray(), 0, attributes.size(), 0);
    }

    /** For attributes without a deadline. A version of 0 leaves them as they are. */
    public static ByteString add(ByteString attributes, long version) {
        if (version == 0) {
            return attributes;
        }
        ByteBuffer bytes = ByteBuffer.allocate(BYTES + attributes.size()).order(LITTLE_ENDIAN);
        bytes.put((byte) 0).put((byte) (Attributes.TEXT + Long.BYTES)).putLong(version);
        attributes.copyTo(bytes);
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }

    /** For bytes from outside: what follows a sound entry without a deadline, or else all of them. */
    public static ByteString skip(ByteString attributes) {
        return attributes.size() >= BYTES
                        && attributes.byteAt(0) == 0
                        && attributes.byteAt(1) == Attributes.TEXT + Long.BYTES
                        && isSound(of(attributes))
                ? attributes.substring(BYTES)
                : attributes;
    }

    public static boolean isSound(long version) {
        return version > 0 && version < LIMIT;
    }

    /** Any deadline stays. */
    static byte[] remove(byte[] attributes) {
        if (!isIn(attributes, 0, attributes.length)) {
            return attributes;
        }
        long deadline = Attributes.deadline(attributes, 0, attributes.length);
        byte[] rest = Arrays.copyOfRange(attributes, Attributes.next(attributes, 0), attributes.length);
        return deadline == 0
                ? rest
                : Attributes.withDeadline(UnsafeByteOperations.unsafeWrap(rest), deadline)
                        .toByteArray();
    }

    private static boolean isIn(byte[] attributes, int from, int to) {
        return from < to && attributes[from] == 0 && attributes[from + 1] >= Attributes.TEXT;
    }
}
