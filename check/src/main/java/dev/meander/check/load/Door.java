package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Crossing;
import dev.meander.check.history.Event.Given;
import dev.meander.check.history.Event.Route;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Subscription;
import dev.meander.check.history.WatchTerms;
import dev.meander.check.history.Where;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One way into the cluster. Calls block, and fail with a {@link dev.meander.client.MeanderException}. */
interface Door extends AutoCloseable {
    /** Ends a walk through pages that goes round in circles. */
    int MAX_PAGES = 1000;

    record Saved(long version, @Nullable Boolean existed) {}

    /** {@code along} is 0 without a route. */
    record Row(Copy copy, double distance, double along) {}

    record Rows(List<Row> rows, int pages, @Nullable Route route) {}

    record Page(List<Given> changes, String cursor, boolean more) {}

    interface Listener {
        /** Without an event, only the cursor is new. Returns whether to go on. */
        boolean told(@Nullable Crossing event, String cursor);
    }

    /** Runs {@code onEnd} as the write ends, if this door learns of that before its caller wakes. */
    Saved write(Change change, Runnable onEnd);

    Rows read(Query query);

    long count(Query query);

    /** The shapes of the layer that contain the place. */
    List<Copy> containing(String layer, Place place);

    /** All pages of a lookup by field. */
    List<Copy> lookUp(String layer, Where where, int limit);

    Page changes(Subscription feed, @Nullable String cursor, int limit, Duration wait);

    void watch(WatchTerms terms, @Nullable String cursor, Listener listener);

    /** How many items each layer has. */
    Map<String, Long> layers();

    void drop(String layer);

    /** Zero if it is not known. */
    Duration timeout();

    @Override
    void close();
}
