package dev.meander.check.history;

/** The promises, in their documented order. */
public enum Promise {
    DURABLE(1, "Durable: an acknowledged write survives, and applies once"),
    EXACT(2, "Exact: everything inside the radius, nothing outside, nothing twice"),
    MOVES(3, "Moves: at the old place or the new one, never both and never neither"),
    WHOLE(4, "Whole or nothing: through rebalancing and lost majorities"),
    LOCAL(5, "Local: only servers whose ranges meet the covering"),
    FEED(6, "Feed: every change once and in order, or an error"),
    WATCH(7, "Watches and fences: no visit missed or made up, through every resumption"),
    SHAPES(8, "Shapes: those that contain the point, with the old outline or the new one"),
    BY_FIELD(9, "Lookups by field: each item that has the value, once");

    public final int number;
    public final String text;

    Promise(int number, String text) {
        this.number = number;
        this.text = text;
    }
}
