package dev.meander.geo;

/** The keys from {@code start}, included, to {@code end}, excluded. */
public record Span(Key start, Key end) {
    public static final Span GROUND = new Span(Key.FIRST, Key.FIRST_HOME);
    public static final Span HOMES = new Span(Key.FIRST_HOME, Key.CONTROL);
    public static final Span CONTROL = new Span(Key.CONTROL, Key.END);
    public static final Span ALL = new Span(Key.FIRST, Key.END);

    /** That key alone. */
    public static Span of(Key key) {
        return new Span(key, key.next());
    }

    public boolean isEmpty() {
        return !start.isBefore(end);
    }

    public boolean contains(Key key) {
        return !key.isBefore(start) && key.isBefore(end);
    }

    public boolean overlaps(Span other) {
        return start.isBefore(other.end) && other.start.isBefore(end);
    }

    /** The keys in both spans; may be empty. */
    public Span intersect(Span other) {
        return new Span(Key.max(start, other.start), Key.min(end, other.end));
    }

    @Override
    public String toString() {
        return "[" + start + ", " + end + ")";
    }
}
