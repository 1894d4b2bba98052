package dev.meander.client;

import static java.util.Objects.requireNonNull;

import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.feed.FeedSpec;
import dev.meander.client.internal.feed.Poll;
import dev.meander.client.internal.read.Export;
import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import dev.meander.geo.Span;
import dev.meander.protocol.RequestLimits;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request for changes: which ones, and from where on. It is immutable, and each method gives a new one. Along a chain
 * of cursors every version of an item comes exactly once, and in order.
 *
 * <pre>{@code
 * Feed feed = Feed.of("bikes").waitUpTo(Duration.ofSeconds(10));
 * for (ChangePage page = client.changes(feed.fromSnapshot()); ; page = client.changes(feed.after(page.cursor()))) {
 *     page.changes().forEach(System.out::println);
 * }
 * }</pre>
 */
public final class Feed {
    public static final int DEFAULT_LIMIT = 10_000;
    public static final int MAX_LIMIT = 1_000_000;
    public static final Duration MAX_WAIT = Duration.ofMinutes(5);

    private static final Pattern SLICE = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

    /** Without a cursor. */
    private enum Start {
        NOW,
        SNAPSHOT,
        BEFORE_SNAPSHOT
    }

    final FeedSpec spec;
    private final @Nullable String cursor;
    private final Start start;
    private final int limit;
    private final Duration wait;
    private final boolean itemized;

    private Feed(FeedSpec spec, @Nullable String cursor, Start start, int limit, Duration wait, boolean itemized) {
        this.spec = spec;
        this.cursor = cursor;
        this.start = start;
        this.limit = limit;
        this.wait = wait;
        this.itemized = itemized;
    }

    /** The changes of these layers from now on: its page has none, and a cursor. */
    public static Feed of(String... layers) {
        return of(List.of(layers));
    }

    public static Feed of(Collection<String> layers) {
        if (layers.isEmpty()) {
            throw Checks.invalid("a feed needs at least one layer; for all layers, call ofAllLayers()");
        }
        if (layers.size() > RequestLimits.MAX_LAYERS) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE, "a feed can name at most " + RequestLimits.MAX_LAYERS + " layers");
        }
        layers.forEach(Checks::layer);
        return ofAllLayers().with(new FeedSpec(List.copyOf(new TreeSet<>(layers)), null, Span.HOMES));
    }

    public static Feed ofAllLayers() {
        return new Feed(
                new FeedSpec(List.of(), null, Span.HOMES), null, Start.NOW, DEFAULT_LIMIT, Duration.ZERO, false);
    }

    /** Only the puts to this circle, and the deletes in it. A move out of it is not among them, but a {@link Watch} gives it. */
    public Feed inCircle(double lat, double lon, double radiusMeters) {
        return in(Checks.valid(() -> new Circle(lat, lon, radiusMeters)));
    }

    /** As {@link #inCircle}. West above east crosses the antimeridian. */
    public Feed inBox(double south, double west, double north, double east) {
        return in(Checks.valid(() -> new Box(south, west, north, east)));
    }

    /** None means all. */
    public Collection<String> namedLayers() {
        return spec.layers();
    }

    /** One of so many parts, from 0. An item's slice follows from its layer and id alone. Each slice gets every drop. */
    public Feed slice(int slice, int slices) {
        return with(new FeedSpec(spec.layers(), spec.area(), Export.slice(slice, slices)));
    }

    /** Likewise, from a text such as {@code 0/4}. */
    public Feed slice(String fraction) {
        Matcher parts = SLICE.matcher(fraction);
        if (!parts.matches()) {
            throw Checks.invalid("a slice is written like 0/4");
        }
        return slice(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
    }

    /** Goes on from a page's cursor. That of a feed without an area or a slice may be given to one with them. */
    public Feed after(String cursor) {
        return new Feed(spec, requireNonNull(cursor), Start.NOW, limit, wait, itemized);
    }

    /** In place of a cursor: begins with each item as a put. One that changes before its turn begins with that change. */
    public Feed fromSnapshot() {
        return new Feed(spec, null, Start.SNAPSHOT, limit, wait, itemized);
    }

    /** Likewise, but its page has only the cursor at which the snapshot begins, to be saved before any item has an effect. */
    public Feed beforeSnapshot() {
        return new Feed(spec, null, Start.BEFORE_SNAPSHOT, limit, wait, itemized);
    }

    /** The most changes in a page. It also ends at 16 MiB. */
    public Feed limit(int limit) {
        if (limit < 1 || limit > MAX_LIMIT) {
            throw Checks.invalid("limit must be from 1 to " + MAX_LIMIT + ", not " + limit);
        }
        return new Feed(spec, cursor, start, limit, wait, itemized);
    }

    /** For how long a call waits if there is no change. The client's timeout does not count that time. */
    public Feed waitUpTo(Duration wait) {
        if (wait.isNegative() || wait.compareTo(MAX_WAIT) > 0) {
            throw Checks.invalid("a feed waits from 0 to " + MAX_WAIT.toSeconds() + " s");
        }
        return new Feed(spec, cursor, start, limit, wait, itemized);
    }

    /**
     * For a consumer that passes changes on one by one. Each has {@linkplain ChangePage#cursors a cursor of its own}, and
     * is of one item: a drop comes as a delete of each item, with the drop's version. An item that the drop found in the
     * middle of a move, and so at two places, gets that delete twice.
     */
    public Feed itemized() {
        return new Feed(spec, cursor, start, limit, wait, true);
    }

    BiConsumer<Scope, Consumer<ChangePage>> poll() {
        return Poll.of(spec, cursor, start != Start.NOW, start == Start.BEFORE_SNAPSHOT ? 0 : limit, wait, itemized);
    }

    BiConsumer<Scope, Consumer<RecordPage>> pollRecords(boolean forMirror) {
        return Poll.ofRecords(
                spec, cursor, start != Start.NOW, start == Start.BEFORE_SNAPSHOT ? 0 : limit, wait, forMirror);
    }

    private Feed in(Area area) {
        return with(new FeedSpec(spec.layers(), area, spec.homes()));
    }

    private Feed with(FeedSpec other) {
        return new Feed(other, cursor, start, limit, wait, itemized);
    }
}
