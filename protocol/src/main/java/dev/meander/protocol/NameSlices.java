package dev.meander.protocol;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.math.BigInteger;

/** Divides names by their home keys, and so evenly and for ever. Equal fractions give equal borders. */
public final class NameSlices {
    private NameSlices() {}

    /** The home keys of one of so many slices, from 0. */
    public static Span span(int slice, int slices) {
        return part(Span.HOMES, slice, slices);
    }

    /** One of so many equal parts of a span of home keys. */
    public static Span part(Span homes, int part, int parts) {
        return new Span(border(homes, part, parts), border(homes, part + 1, parts));
    }

    /** The slice whose {@link #span} holds the name's home key. */
    public static int of(ItemName name, int slices) {
        return of(name.hash(), slices);
    }

    /** Likewise, by the name's hash. */
    public static int of(long hash, int slices) {
        long offset = Key.home(hash).cell() - Key.FIRST_HOME.cell();
        return (int) Math.multiplyHigh(offset, (long) slices << (Long.SIZE - Key.FACE_SHIFT));
    }

    private static Key border(Span homes, int part, int parts) {
        BigInteger[] offset = BigInteger.valueOf(
                        homes.end().cell() - homes.start().cell())
                .multiply(BigInteger.valueOf(part))
                .divideAndRemainder(BigInteger.valueOf(parts));
        return new Key(homes.start().cell() + offset[0].longValueExact() + offset[1].signum(), 0);
    }
}
