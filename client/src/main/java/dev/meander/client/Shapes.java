package dev.meander.client;

import java.util.List;
import java.util.function.Supplier;

/** The shapes that contain a point. */
public final class Shapes {
    private final List<Item> items;
    private final Supplier<Explain> explain;

    /** For the client itself. */
    public Shapes(List<Item> items, Supplier<Explain> explain) {
        this.items = items;
        this.explain = explain;
    }

    /** Each once, by layer and then id. */
    public List<Item> items() {
        return items;
    }

    /** How the lookup ran, without the gets that outlines and large values take. */
    public Explain explain() {
        return explain.get();
    }
}
