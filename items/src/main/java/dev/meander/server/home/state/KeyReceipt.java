package dev.meander.server.home.state;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Write;
import java.nio.ByteBuffer;
import java.util.stream.DoubleStream;

/**
 * The outcome of a write that had a request key, and how that is stored. All numbers are big-endian.
 *
 * <pre>
 *  0   the top 32 bits of the item's hash, by which a split divides receipts
 *  4   96 bits of a SHA-256 of the item's name and the key, so that no caller can forge another's
 * 16   56 bits of a hash of the request
 * 23   flags
 * 24   the version
 * 32   with a flag: the length, in two bytes, and the item's fields after an add
 * </pre>
 *
 * <p>The first 24 bytes are the <em>digest</em>, which the leader logs with the write. A record with the flag {@code RENUMBERED} is no
 * receipt. Its first eight bytes are the version of an earlier one, whose change has since got this record's version, or with 0 was undone.
 */
public record KeyReceipt(long request, int flags, long version, ByteString fields) {
    static final int IDENTITY_BYTES = 16;
    public static final int FIXED_BYTES = 32;

    private static final int FLAGS = 23;
    private static final int VERSION = 24;

    private static final int EXISTED = 1;
    private static final int CONFLICT = 2;
    private static final int WITH_FIELDS = 4;
    private static final int TOO_MANY_FIELDS = 8;
    private static final int RENUMBERED = 16;

    /** Of a write as its client has sent it. It is part of the storage format, and leaves out what differs between repeats. */
    public static ByteString digest(ItemName name, Write write) {
        byte[] identity = Hashing.sha256()
                .newHasher()
                .putInt(name.bytes().length)
                .putBytes(name.bytes())
                .putBytes(write.getKey().asReadOnlyByteBuffer())
                .hash()
                .asBytes();
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(VERSION)
                .putInt((int) (name.hash() >>> Integer.SIZE))
                .put(identity, 0, IDENTITY_BYTES - Integer.BYTES)
                .putLong(requestOf(write, write.getLat(), write.getLon()) << Byte.SIZE)
                .array());
    }

    private static long requestOf(Write write, double lat, double lon) {
        Hasher request = Hashing.murmur3_128()
                .newHasher()
                .putDouble(lat)
                .putDouble(lon)
                .putLong(write.getIfVersion())
                .putLong(write.getTtlMs())
                .putInt(bits(
                        write.getDelete(),
                        write.getIfAbsent(),
                        write.getIfPresent(),
                        write.hasPatch(),
                        write.getPatch().getKeepPosition(),
                        write.getPatch().getKeepValue(),
                        write.getPatch().getOrInsert(),
                        write.getPatch().getUpsert()));
        for (ByteString part : new ByteString[] {
            write.getValue(),
            write.getAttributes(),
            write.getWhere(),
            write.getPatch().getAdd()
        }) {
            request.putInt(part.size()).putBytes(part.asReadOnlyByteBuffer());
        }
        write.getInsideList().forEach(layer -> request.putInt(layer.length()).putUnencodedChars(layer));
        write.getOutsideList().forEach(layer -> request.putInt(-layer.length()).putUnencodedChars(layer));
        return request.hash().asLong() << Byte.SIZE >>> Byte.SIZE;
    }

    private static int bits(boolean... flags) {
        int bits = 0;
        for (boolean flag : flags) {
            bits = bits << 1 | (flag ? 1 : 0);
        }
        return bits;
    }

    /** The digest of a write that the leader has ruled out for that reason. */
    public static ByteString withTooManyFields(ByteString digest) {
        byte[] bytes = digest.toByteArray();
        bytes[FLAGS] = TOO_MANY_FIELDS;
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** What the receipt of a write takes, once its sums are resolved. */
    public static int bytesFor(Write write) {
        return bytesWith(write.getFieldsAfter());
    }

    static int bytesWith(ByteString fields) {
        return FIXED_BYTES + (fields.isEmpty() ? 0 : Short.BYTES + fields.size());
    }

    static void write(ByteBuffer out, ByteString digest, HomeRow.Receipt outcome) {
        int at = out.position();
        digest.copyTo(out);
        boolean withFields = !outcome.fields().isEmpty();
        int flags = (outcome.existed() ? EXISTED : 0)
                | (outcome.conflict() ? CONFLICT : 0)
                | (withFields ? WITH_FIELDS : 0);
        out.put(at + FLAGS, (byte) (out.get(at + FLAGS) | flags)).putLong(outcome.version());
        if (withFields) {
            outcome.fields().copyTo(out.putShort((short) outcome.fields().size()));
        }
    }

    static void writeRenumbering(ByteBuffer out, long from, long to) {
        out.putLong(from).putLong(0).putLong(RENUMBERED).putLong(to);
    }

    static KeyReceipt read(ByteBuffer in, int at) {
        int fieldBytes = sizeAt(in, at) - FIXED_BYTES - Short.BYTES;
        return new KeyReceipt(
                in.getLong(at + IDENTITY_BYTES) >>> Byte.SIZE,
                in.get(at + FLAGS),
                versionAt(in, at),
                fieldBytes < 0
                        ? ByteString.EMPTY
                        : ByteString.copyFrom(in.slice(at + FIXED_BYTES + Short.BYTES, fieldBytes)));
    }

    static int sizeAt(ByteBuffer in, int at) {
        return FIXED_BYTES
                + ((in.get(at + FLAGS) & WITH_FIELDS) == 0 ? 0 : Short.BYTES + in.getShort(at + FIXED_BYTES));
    }

    static boolean isRenumbering(ByteBuffer in, int at) {
        return (in.get(at + FLAGS) & RENUMBERED) != 0;
    }

    static long versionAt(ByteBuffer in, int at) {
        return in.getLong(at + VERSION);
    }

    KeyReceipt withVersion(long other) {
        return new KeyReceipt(request, flags, other, fields);
    }

    /** Whether this write, which has its digest and the same item and key, asks for the same. */
    public boolean isOf(Write write) {
        return write.getKeyDigest().asReadOnlyByteBuffer().slice().getLong(IDENTITY_BYTES) >>> Byte.SIZE == request
                || spellingsOf(write.getLat())
                        .anyMatch(lat ->
                                spellingsOf(write.getLon()).anyMatch(lon -> requestOf(write, lat, lon) == request));
    }

    /** Stored hashes are of a coordinate's bits, in which 0 and 180 each have two forms. */
    private static DoubleStream spellingsOf(double degrees) {
        return degrees == 0 || Math.abs(degrees) == 180 ? DoubleStream.of(degrees, -degrees) : DoubleStream.of(degrees);
    }

    /** A recovery has found that the ground never took the change, or has lost it, or may have lost its receipt. */
    public boolean isUndone() {
        return version == 0;
    }

    public boolean hadTooManyFields() {
        return (flags & TOO_MANY_FIELDS) != 0 && (flags & CONFLICT) != 0;
    }

    public HomeRow.Receipt outcome() {
        return new HomeRow.Receipt(0, 0, version, (flags & EXISTED) != 0, (flags & CONFLICT) != 0, fields);
    }
}
