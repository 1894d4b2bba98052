package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Redis's patterns of bytes: {@code *}, {@code ?}, {@code [a-c]}, {@code [^a]} and {@code \}. A regular expression for them could take exponential time. */
final class Glob {
    private static final int MAX_BYTES = 256;

    static final Glob ANY = new Glob(new byte[] {'*'});

    /** The bytes that each place takes. */
    private final List<BitSet> places = new ArrayList<>();

    /** The places that have a star before them, where the end counts as one. */
    private final BitSet starred = new BitSet();

    Glob(byte[] pattern) {
        if (pattern.length > MAX_BYTES) {
            throw invalid("a pattern is limited to " + MAX_BYTES + " bytes");
        }
        for (ByteBuffer in = ByteBuffer.wrap(pattern); in.hasRemaining(); ) {
            if (skip(in, '*')) {
                starred.set(places.size());
            } else {
                places.add(place(in));
            }
        }
    }

    /** After a mismatch only the last star takes one more byte. */
    boolean matches(byte[] text) {
        int place = 0;
        for (int at = 0; at < text.length; at++) {
            if (place < places.size() && places.get(place).get(text[at] & 0xFF)) {
                place++;
            } else {
                int star = starred.previousSetBit(place);
                if (star < 0) {
                    return false;
                }
                at -= place - star;
                place = star;
            }
        }
        return place == places.size();
    }

    private static BitSet place(ByteBuffer in) {
        BitSet bytes = new BitSet();
        if (skip(in, '?')) {
            bytes.set(0, 256);
        } else if (skip(in, '[')) {
            boolean negated = skip(in, '^');
            while (in.hasRemaining() && !skip(in, ']')) {
                int first = literal(in);
                int last = in.remaining() > 1 && skip(in, '-') ? literal(in) : first;
                bytes.set(Math.min(first, last), Math.max(first, last) + 1);
            }
            bytes.flip(0, negated ? 256 : 0);
        } else {
            bytes.set(literal(in));
        }
        return bytes;
    }

    private static int literal(ByteBuffer in) {
        byte next = in.get();
        return (next == '\\' && in.hasRemaining() ? in.get() : next) & 0xFF;
    }

    private static boolean skip(ByteBuffer in, char symbol) {
        boolean found = in.hasRemaining() && in.get(in.position()) == symbol;
        in.position(in.position() + (found ? 1 : 0));
        return found;
    }
}
