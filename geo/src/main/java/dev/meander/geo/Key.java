package dev.meander.geo;

/**
 * A point in the one key space that all ranges divide. Neither part is ever negative.
 *
 * <p>On the ground, {@code cell} is an S2 leaf cell id without its trailing 1 bit: three bits of cube face, then 60 of
 * curve position. {@code hash} orders the items of one cell, so a pile can split. S2 has six faces; homes take the
 * place of a seventh, and the control range of an eighth.
 */
public record Key(long cell, long hash) implements Comparable<Key> {
    public static final int FACE_SHIFT = 60;
    public static final Key FIRST = new Key(0, 0);
    public static final Key FIRST_HOME = new Key(6L << FACE_SHIFT, 0);
    public static final Key CONTROL = new Key(7L << FACE_SHIFT, 0);
    public static final Key END = new Key(Long.MAX_VALUE, 0);

    /** The home key of the name with this hash. */
    public static Key home(long hash) {
        return new Key(FIRST_HOME.cell | hash >>> 3, 0);
    }

    @Override
    public int compareTo(Key other) {
        return cell != other.cell ? Long.compare(cell, other.cell) : Long.compare(hash, other.hash);
    }

    public boolean isBefore(Key other) {
        return compareTo(other) < 0;
    }

    /** The least key after this one. */
    public Key next() {
        return hash == Long.MAX_VALUE ? new Key(cell + 1, 0) : new Key(cell, hash + 1);
    }

    public static Key min(Key a, Key b) {
        return a.isBefore(b) ? a : b;
    }

    public static Key max(Key a, Key b) {
        return a.isBefore(b) ? b : a;
    }

    @Override
    public String toString() {
        return Long.toHexString(cell) + (hash == 0 ? "" : "/" + Long.toHexString(hash));
    }
}
