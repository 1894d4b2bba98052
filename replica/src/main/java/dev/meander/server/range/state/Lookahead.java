package dev.meander.server.range.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Brings into the cache what the next commands of several ranges will need. A write is some twenty cache misses, each of which
 * waits for the one before, and an entry seldom has more than two writes. Those of different ranges can overlap.
 */
public final class Lookahead {
    /** Gathers the needs of one kind of range. */
    public interface Part {
        /** Reads all that has been added, and forgets it. */
        void run();
    }

    private final List<Part> parts = new ArrayList<>(2);

    /** The one part of this class, which is made when first asked for. */
    public <P extends Part> P part(Class<P> kind, Supplier<P> maker) {
        for (int i = 0; i < parts.size(); i++) {
            if (kind.isInstance(parts.get(i))) {
                return kind.cast(parts.get(i));
            }
        }
        P part = maker.get();
        parts.add(part);
        return part;
    }

    /** No other thread may change those ranges meanwhile. */
    public void run() {
        parts.forEach(Part::run);
    }
}
