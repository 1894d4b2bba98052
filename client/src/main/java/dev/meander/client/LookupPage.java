package dev.meander.client;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A part of the items of a {@link Lookup}. */
public final class LookupPage {
    private final List<Item> items;
    private final Optional<String> next;
    private final Supplier<Explain> explain;

    /** For the client itself. */
    public LookupPage(List<Item> items, Optional<String> next, Supplier<Explain> explain) {
        this.items = items;
        this.next = next;
        this.explain = explain;
    }

    /** In no useful order. */
    public List<Item> items() {
        return items;
    }

    /** The cursor of the following page, or empty after the last. */
    public Optional<String> next() {
        return next;
    }

    /** Its ranges and covering are those of the index. Its servers include those of the items. */
    public Explain explain() {
        return explain.get();
    }
}
