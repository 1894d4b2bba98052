package dev.meander.protocol;

import dev.meander.wire.Message;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The longest lists that a client's request may hold. A server works through a request without a break. */
public final class RequestLimits {
    /** The earlier puts that one write may stand for. */
    public static final int MAX_FOLDED = 1 << 17;

    public static final int MAX_LAYERS = 256;
    public static final int MAX_SPANS = 16_384;
    public static final int MAX_PLACES = 1000;

    /** Of one call for many reads. */
    public static final int MAX_READS = 10_000;

    /** Of one grid. Only those with items count. */
    public static final int MAX_CELLS = 65_536;

    public static final int MAX_WRITES = 16_384;
    public static final int MAX_INSERT_BYTES = 2 << 20;

    public static final Duration MAX_TTL = Duration.ofDays(36_525);
    public static final String TTL_RULE = "a time to live is above 0 and at most 100 years";

    public static final int MAX_KEY_BYTES = 128;

    public static final String KEY_RULE = "a request key is 1 to " + MAX_KEY_BYTES + " bytes";

    /** That one write's {@code inside} and {@code outside} may name together. */
    public static final int MAX_ZONE_LAYERS = 16;

    private RequestLimits() {}

    /** Why the request is too large, or null. */
    public static @Nullable String excess(Message request) {
        return switch (request.getBodyCase()) {
            case QUERY ->
                request.getQuery().getLayersCount() > MAX_LAYERS
                        ? atMost(MAX_LAYERS, "layers")
                        : request.getQuery().getSpansCount() > MAX_SPANS ? atMost(MAX_SPANS, "spans") : null;
            case SCAN -> request.getScan().getLayersCount() > MAX_LAYERS ? atMost(MAX_LAYERS, "layers") : null;
            case HISTORY ->
                request.getHistory().getLayersCount() > MAX_LAYERS
                        ? atMost(MAX_LAYERS, "layers")
                        : request.getHistory().getSpansCount() > MAX_SPANS ? atMost(MAX_SPANS, "spans") : null;
            case FETCH -> request.getFetch().getPlacesCount() > MAX_PLACES ? atMost(MAX_PLACES, "places") : null;
            case LOCATE -> request.getLocate().getMoreNamesCount() > MAX_PLACES ? atMost(MAX_PLACES, "names") : null;
            case WRITE -> request.getWrite().getWritesCount() > MAX_WRITES ? atMost(MAX_WRITES, "writes") : null;
            // Fields that this version does not know are logged with it.
            case INSERT ->
                request.getInsert().getSerializedSize() > MAX_INSERT_BYTES
                        ? atMost(MAX_INSERT_BYTES, "bytes of new items")
                        : null;
            default -> null;
        };
    }

    private static String atMost(int limit, String what) {
        return "a request holds at most " + limit + " " + what;
    }
}
