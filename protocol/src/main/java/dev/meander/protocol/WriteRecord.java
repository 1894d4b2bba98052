package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.wire.Write;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A write as its home logs it: the terms on which it takes effect, and then the {@link ChangeRecord} that it asks for. That
 * lacks only what the home decides when it applies the entry: its version and its origin.
 *
 * <pre>
 * length of the terms (4) | flags (4) | numbers (8 each) | texts (length (4) and bytes, each) | change
 * </pre>
 *
 * <p>Numbers are little-endian. Each number and each text has a flag, and is there only if that is set, in the order of the
 * flags. The notes of {@link Write} explain each part. That is the form in the logs of cluster versions up to 4.
 */
public final class WriteRecord {
    // The low half of the flags is for numbers.
    private static final int CLIENT = 1;
    private static final int STAMP = 1 << 1;
    private static final int IF_VERSION = 1 << 2;
    private static final int FOLDED = 1 << 3;
    private static final int TTL = 1 << 4;
    private static final int RESTORE = 1 << 5;
    private static final int STAMPED_AT = 1 << 6;
    private static final int INSPECTED = 1 << 7;
    private static final int CALLER = 1 << 8;
    private static final int FENCE = 1 << 9;
    private static final int BEGAN = 1 << 10;
    private static final int NUMBERS = (BEGAN << 1) - 1;

    private static final int FIELDS_AFTER = 1 << 16;
    private static final int KEY_DIGEST = 1 << 17;
    private static final int TEXTS = FIELDS_AFTER | KEY_DIGEST;

    private static final int IF_ABSENT = 1 << 20;
    private static final int NEEDS_ITEM = 1 << 21;
    private static final int UNMET = 1 << 22;
    private static final int OUTRANKS_DOUBT = 1 << 23;
    private static final int ONLY_ADDS = 1 << 24;

    private static final int KNOWN_FLAGS =
            NUMBERS | TEXTS | IF_ABSENT | NEEDS_ITEM | UNMET | OUTRANKS_DOUBT | ONLY_ADDS;

    private static final int FLAGS_AT = 4;
    private static final int NUMBERS_AT = 8;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] terms;
    private final int at;
    private final int flags;
    private final ChangeRecord change;

    private WriteRecord(byte[] terms, int at, ChangeRecord change) {
        this.terms = terms;
        this.at = at;
        this.flags = (int) INT.get(terms, at + FLAGS_AT);
        this.change = change;
    }

    /**
     * The one that starts there, which shares the array.
     *
     * @throws IllegalArgumentException unless it is whole before the limit, and has only flags that this release knows
     */
    static WriteRecord at(byte[] bytes, int at, int limit) {
        int length = limit - at < NUMBERS_AT ? 0 : (int) INT.get(bytes, at);
        if (length < NUMBERS_AT || length > limit - at || ((int) INT.get(bytes, at + FLAGS_AT) & ~KNOWN_FLAGS) != 0) {
            throw new IllegalArgumentException("a write is cut short, or is of a later release");
        }
        return new WriteRecord(bytes, at, ChangeRecord.at(bytes, at + length, limit));
    }

    /**
     * Builds the change that the write asks for.
     *
     * @param cell that of its position
     * @param inspected the version of the item whose fields the home's leader has read for it, or 0
     * @param began by the version clock, the caller had sent it by then
     */
    public static WriteRecord of(Write write, ItemName name, long cell, long inspected, long began) {
        long[] numbers = {
            write.getClient(),
            write.getStamp(),
            write.getIfVersion(),
            Integer.toUnsignedLong(write.getFolded()),
            write.getTtlMs(),
            write.getRestore(),
            write.getStampedAt(),
            inspected,
            write.getCaller(),
            write.getFence(),
            began
        };
        ByteString[] texts = {write.getFieldsAfter(), write.getKeyDigest()};
        boolean needsItem = write.getIfPresent()
                || (!write.getWhere().isEmpty() && !write.getPatch().getUpsert())
                || (write.hasPatch() && !write.getPatch().getOrInsert());
        int flags = (write.getIfAbsent() ? IF_ABSENT : 0)
                | (needsItem ? NEEDS_ITEM : 0)
                | (write.getUnmet() ? UNMET : 0)
                | (write.getOutranksDoubt() ? OUTRANKS_DOUBT : 0)
                | (write.getOnlyAdds() ? ONLY_ADDS : 0);
        return new WriteRecord(terms(flags, numbers, texts), 0, changeOf(write, name, cell));
    }

    private static byte[] terms(int otherFlags, long[] numbers, ByteString[] texts) {
        int length = NUMBERS_AT;
        for (long number : numbers) {
            length += number == 0 ? 0 : Long.BYTES;
        }
        for (ByteString text : texts) {
            length += text.isEmpty() ? 0 : Integer.BYTES + text.size();
        }
        byte[] terms = new byte[length];
        int flags = otherFlags;
        int at = NUMBERS_AT;
        for (int i = 0; i < numbers.length; i++) {
            if (numbers[i] != 0) {
                flags |= CLIENT << i;
                LONG.set(terms, at, numbers[i]);
                at += Long.BYTES;
            }
        }
        for (int i = 0; i < texts.length; i++) {
            if (!texts[i].isEmpty()) {
                flags |= FIELDS_AFTER << i;
                INT.set(terms, at, texts[i].size());
                texts[i].copyTo(terms, at + Integer.BYTES);
                at += Integer.BYTES + texts[i].size();
            }
        }
        INT.set(terms, 0, length);
        INT.set(terms, FLAGS_AT, flags);
        return terms;
    }

    private static ChangeRecord changeOf(Write write, ItemName name, long cell) {
        int flags = write.getBackground() ? ChangeRecord.BACKGROUND : 0;
        ByteString attributes =
                KeptVersions.add(write.getDelete() ? ByteString.EMPTY : write.getAttributes(), write.getKeptVersion());
        if (write.getDelete()) {
            return ChangeRecord.of(flags | ChangeRecord.DELETED, name, 0, 0, 0, ByteString.EMPTY, attributes);
        }
        flags |= ChangeRecord.ARRIVES
                | (write.hasPatch() ? ChangeRecord.PATCH : 0)
                | (write.getPatch().getKeepPosition() ? ChangeRecord.KEEPS_POSITION : 0)
                | (write.getPatch().getKeepValue() ? ChangeRecord.KEEPS_VALUE : 0);
        return ChangeRecord.of(flags, name, write.getLat(), write.getLon(), 0, write.getValue(), attributes)
                .with(cell, 0, 0);
    }

    public ChangeRecord change() {
        return change;
    }

    public ItemName name() {
        return change.name();
    }

    public long client() {
        return number(CLIENT);
    }

    public long stamp() {
        return number(STAMP);
    }

    public long ifVersion() {
        return number(IF_VERSION);
    }

    public long folded() {
        return number(FOLDED);
    }

    public long ttlMillis() {
        return number(TTL);
    }

    public long restore() {
        return number(RESTORE);
    }

    public long stampedAt() {
        return number(STAMPED_AT);
    }

    /** See {@link #of}. */
    public long inspected() {
        return number(INSPECTED);
    }

    public long caller() {
        return number(CALLER);
    }

    public long fence() {
        return number(FENCE);
    }

    public long began() {
        return number(BEGAN);
    }

    /** It shares the record's array. */
    public ByteString fieldsAfter() {
        return text(FIELDS_AFTER);
    }

    public ByteString keyDigest() {
        return text(KEY_DIGEST);
    }

    public boolean ifAbsent() {
        return (flags & IF_ABSENT) != 0;
    }

    /** Whether it is a conflict if the item does not exist. */
    public boolean needsItem() {
        return (flags & NEEDS_ITEM) != 0;
    }

    public boolean isUnmet() {
        return (flags & UNMET) != 0;
    }

    public boolean outranksDoubt() {
        return (flags & OUTRANKS_DOUBT) != 0;
    }

    public boolean onlyAdds() {
        return (flags & ONLY_ADDS) != 0;
    }

    public int size() {
        return termBytes() + change.size();
    }

    void copyTo(byte[] target, int targetAt) {
        System.arraycopy(terms, at, target, targetAt, termBytes());
        change.copyTo(target, targetAt + termBytes());
    }

    private int termBytes() {
        return (int) INT.get(terms, at);
    }

    private long number(int flag) {
        return (flags & flag) == 0
                ? 0
                : (long) LONG.get(terms, at + NUMBERS_AT + Long.BYTES * Integer.bitCount(flags & (flag - 1)));
    }

    private ByteString text(int flag) {
        if ((flags & flag) == 0) {
            return ByteString.EMPTY;
        }
        int textAt = at + NUMBERS_AT + Long.BYTES * Integer.bitCount(flags & NUMBERS);
        for (int before = Integer.bitCount(flags & TEXTS & (flag - 1)); before > 0; before--) {
            textAt += Integer.BYTES + (int) INT.get(terms, textAt);
        }
        return UnsafeByteOperations.unsafeWrap(terms, textAt + Integer.BYTES, (int) INT.get(terms, textAt));
    }
}
