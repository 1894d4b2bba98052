package dev.meander.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.meander.gateway.common.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** Writes bytes as a JSON string without decoding them, eight at a time. */
final class Strings {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH = 0x0101010101010101L;
    private static final long HIGH_BITS = EACH << 7;
    private static final int LONGEST_ESCAPE = 6;

    private Strings() {}

    static void add(Bytes out, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        add(out, bytes, 0, bytes.length);
    }

    /** Writes nothing and returns false if the bytes are not UTF-8. */
    static boolean add(Bytes out, byte[] from, int start, int length) {
        byte[] to = out.room(length * LONGEST_ESCAPE + Long.BYTES + 2);
        int size = out.size();
        int end = start + length;
        boolean validated = false;
        to[size++] = '"';
        for (int at = start; at < end; ) {
            if (at + Long.BYTES <= from.length) {
                long word = (long) WORD.get(from, at);
                WORD.set(to, size, word);
                long special = escapes(word) | (validated ? 0 : word & HIGH_BITS);
                if (special == 0 && end - at > Long.BYTES) {
                    at += Long.BYTES;
                    size += Long.BYTES;
                    continue;
                }
                int plain = Math.min(Long.numberOfTrailingZeros(special) / Byte.SIZE, end - at);
                at += plain;
                size += plain;
                if (at == end) {
                    break;
                }
            }
            if (from[at] < 0 && !validated) {
                if (!Utf8.isWellFormed(from, at, end - at)) {
                    return false;
                }
                validated = true;
            }
            size = put(from[at++], to, size);
        }
        to[size++] = '"';
        out.setSize(size);
        return true;
    }

    /** Zero if no byte needs an escape. Otherwise the lowest set bit is in the first byte that does. */
    private static long escapes(long word) {
        long control = word - ' ' * EACH;
        long quote = (word ^ '"' * EACH) - EACH;
        long backslash = (word ^ '\\' * EACH) - EACH;
        return (control | quote | backslash) & ~word & HIGH_BITS;
    }

    private static int put(byte next, byte[] to, int at) {
        if (next == '"' || next == '\\' || next == '\n') {
            to[at] = '\\';
            to[at + 1] = next == '\n' ? (byte) 'n' : next;
            return at + 2;
        }
        if (next < 0 || next >= ' ') {
            to[at] = next;
            return at + 1;
        }
        to[at] = '\\';
        to[at + 1] = 'u';
        to[at + 2] = '0';
        to[at + 3] = '0';
        to[at + 4] = (byte) HexFormat.of().toHighHexDigit(next);
        to[at + 5] = (byte) HexFormat.of().toLowHexDigit(next);
        return at + LONGEST_ESCAPE;
    }
}
