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
    private static final int BLOCK_BYTES = 4 * Long.BYTES;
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
        int ascii = plainBlocks(from, start, end);
        System.arraycopy(from, start, to, size, ascii);
        size += ascii;
        for (int at = start + ascii; at < end; ) {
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
                if (hasLineBreak(from, at, end)) {
                    size = putEscapingLineBreaks(from, at, end, to, size);
                    break;
                }
                validated = true;
            }
            size = put(from[at++], to, size);
        }
        to[size++] = '"';
        out.setSize(size);
        return true;
    }

    /** How many bytes, in whole blocks from the start, are ASCII and need no escape. A block takes one branch. */
    private static int plainBlocks(byte[] from, int start, int end) {
        int at = start;
        for (; end - at >= BLOCK_BYTES; at += BLOCK_BYTES) {
            long special = 0;
            for (int i = 0; i < BLOCK_BYTES; i += Long.BYTES) {
                long word = (long) WORD.get(from, at + i);
                special |= escapes(word) | (word & HIGH_BITS);
            }
            if (special != 0) {
                break;
            }
        }
        return at - start;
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
        return putEscape((char) next, to, at);
    }

    private static int putEscape(char character, byte[] to, int at) {
        to[at] = '\\';
        to[at + 1] = 'u';
        for (int digit = 0; digit < 4; digit++) {
            to[at + 2 + digit] = (byte) HexFormat.of().toLowHexDigit(character >> (12 - 4 * digit));
        }
        return at + LONGEST_ESCAPE;
    }

    private static boolean hasLineBreak(byte[] from, int start, int end) {
        for (int at = start; at < end; at++) {
            if (lineBreak(from, at) != 0) {
                return true;
            }
        }
        return false;
    }

    private static int putEscapingLineBreaks(byte[] from, int start, int end, byte[] to, int offset) {
        int size = offset;
        for (int at = start; at < end; ) {
            char lineBreak = lineBreak(from, at);
            size = lineBreak == 0 ? put(from[at], to, size) : putEscape(lineBreak, to, size);
            at += lineBreak == 0 ? 1 : lineBreak == 0x85 ? 2 : 3;
        }
        return size;
    }

    /** The character that starts here in well-formed UTF-8, if JSON allows it but readers of lines end one at it. Else 0. */
    private static char lineBreak(byte[] from, int at) {
        if (from[at] == (byte) 0xC2 && from[at + 1] == (byte) 0x85) {
            return 0x85;
        }
        boolean separator = from[at] == (byte) 0xE2 && from[at + 1] == (byte) 0x80 && (from[at + 2] & 0xFE) == 0xA8;
        return separator ? (char) (0x2028 + (from[at + 2] & 1)) : 0;
    }
}
