package dev.meander.client;

import static java.util.Objects.requireNonNull;

import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.feed.WatchSpec;
import dev.meander.client.internal.feed.Watches;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A request to be told as items enter and leave an area, or any of many fences. Immutable.
 *
 * <pre>{@code
 * Watch watch = Watch.of(Search.circle(48.85, 2.35, 500).layers("bikes").where("battery>30"));
 * client.watch(watch, page -> {
 *     page.events().forEach(System.out::println);
 *     return true;
 * });
 * }</pre>
 */
public final class Watch {
    /** Of one client. */
    public static final int MAX_WATCHES = Watches.MAX_WATCHES;

    final WatchSpec spec;
    final @Nullable String cursor;

    private Watch(WatchSpec spec, @Nullable String cursor) {
        this.spec = spec;
        this.cursor = cursor;
    }

    /** An enter for each item that the search finds, then ready, and then each enter, update and leave. It may have no limit or order. */
    public static Watch of(Search search) {
        if (search.spec.sorted) {
            throw Checks.invalid("a watch has no limit and no order, and follows no route");
        }
        return new Watch(WatchSpec.of(search.spec), null);
    }

    /** Ready, and then each enter and leave of any fence by an item of these layers. None means all. */
    public static Watch of(Fences fences, Collection<String> layers) {
        Feed checked = layers.isEmpty() ? Feed.ofAllLayers() : Feed.of(layers);
        return new Watch(WatchSpec.of(checked.spec.layers(), fences.index, fences.ids, fences.fingerprint), null);
    }

    /** Goes on from the cursor of an event or a page of the same watch, through any client. Ready comes again once it has caught up. */
    public Watch after(String cursor) {
        return new Watch(spec, requireNonNull(cursor));
    }

    /**
     * The cursor before the first page of a call that had none. A caller that saves it before it applies that page need never
     * start again into an empty copy.
     */
    public String cursorBefore(WatchPage first) {
        return Watches.beforeListing(spec, first.events().get(0).cursor());
    }

    /** None means all. */
    public Collection<String> namedLayers() {
        return spec.layers();
    }
}
