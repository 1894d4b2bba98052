package dev.meander.check.history;

/** The five promises, in their documented order. */
public enum Promise {
    DURABLE("Durable: an acknowledged write survives, and applies once"),
    EXACT("Exact: everything inside the radius, nothing outside, nothing twice"),
    MOVES("Moves: at the old place or the new one, never both and never neither"),
    WHOLE("Whole or nothing: through rebalancing and lost majorities"),
    LOCAL("Local: only servers whose ranges meet the covering");

    public final String text;

    Promise(String text) {
        this.text = text;
    }
}
