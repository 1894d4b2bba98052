package dev.meander.client.internal.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.protocol.IdHash;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.protocol.SipHash;
import dev.meander.protocol.Uuids;

/**
 * Stands for each id of one layer by 128 bits that look random to anyone without the key. A UUID, or an id of up to 15 bytes, fits in
 * them, and is only scrambled, in a way that could be undone. Any other id gets its {@link SipHash}, which takes ten times as long.
 * Each layer and each of the three kinds has keys of its own, so two names share a code with a chance of 1 in 2^128. For one thread.
 */
final class NameCode {
    private static final int MOST_SHORT_BYTES = 2 * Long.BYTES - 1;

    // Where the keys are.
    private static final int SHORT = 0;
    private static final int UUID = 2;
    private static final int FACTORS = 4;
    private static final int LONG = 8;

    private final long[] keys = new long[LONG + 2];
    private final SipHash hash;
    private final byte[] scratch = new byte[ItemName.MAX_ID_BYTES];
    private long second;

    NameCode(long key0, long key1, String layer) {
        SipHash source = new SipHash(key0, key1);
        byte[] name = ("#" + layer).getBytes(UTF_8);
        for (int at = 0; at < keys.length; at += 2) {
            name[0] = (byte) at;
            keys[at] = source.first(name, 0, name.length);
            keys[at + 1] = source.second();
        }
        hash = new SipHash(keys[LONG], keys[LONG + 1]);
    }

    /** Gives the first half of the code of a packed head's id, and keeps the other for {@link #second}. */
    long firstOfHead(byte[] rows, int head) {
        int from = head + Rows.HEADER_BYTES;
        int bytes = Rows.storedIdBytes(rows, head);
        if (!Rows.hasPackedUuid(rows, head)) {
            return ofText(rows, from, from + bytes);
        }
        return bytes == Uuids.PACKED_BYTES
                ? ofUuid(rows, from)
                : ofText(scratch, 0, Rows.copyId(rows, head, scratch, 0));
    }

    /** Likewise for an id's text. */
    long firstOfId(byte[] text, int from, int to) {
        if (to - from == Uuids.TEXT_BYTES && Uuids.ends(text, from, to)) {
            Uuids.pack(text, from, scratch, 0);
            return ofUuid(scratch, 0);
        }
        return ofText(text, from, to);
    }

    /** The second half of the last code. */
    long second() {
        return second;
    }

    private long ofUuid(byte[] packed, int from) {
        int middle = from + Long.BYTES;
        return scramble(
                IdHash.lastWord(packed, from, middle), IdHash.lastWord(packed, middle, middle + Long.BYTES), UUID);
    }

    private long ofText(byte[] text, int from, int to) {
        if (to - from > MOST_SHORT_BYTES) {
            long first = hash.first(text, from, to);
            second = hash.second();
            return first;
        }
        int middle = Math.min(to, from + Long.BYTES);
        long length = (long) (to - from) << (Long.SIZE - Byte.SIZE);
        return scramble(IdHash.lastWord(text, from, middle), IdHash.lastWord(text, middle, to) | length, SHORT);
    }

    /** Each step changes one half by the other, and so loses nothing. */
    private long scramble(long low, long high, int kind) {
        long one = low ^ keys[kind];
        long other = high ^ keys[kind + 1];
        one ^= fold(other, keys[FACTORS]);
        other ^= fold(one, keys[FACTORS + 1]);
        one ^= fold(other, keys[FACTORS + 2]);
        second = other ^ fold(one, keys[FACTORS + 3]);
        return one;
    }

    private static long fold(long word, long factor) {
        return (word * factor) ^ Math.multiplyHigh(word, factor);
    }
}
