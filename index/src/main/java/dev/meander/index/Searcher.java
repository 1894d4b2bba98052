package dev.meander.index;

import dev.meander.geo.Area;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.Wire;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.util.Collection;
import java.util.LinkedHashSet;

/** Answers queries from the indexes of one server. It reuses its buffers, so it serves one thread. */
public final class Searcher {
    public static final int MAX_LIMIT = 10_000;
    public static final int DEFAULT_PAGE_BYTES = 256 << 10;
    public static final int MAX_PAGE_BYTES = 1 << 20;
    /** A nearest search cannot stop halfway, so past this size it leaves out values and attributes. */
    public static final int MAX_NEAREST_BYTES = 8 << 20;

    private final Scored scratch = new Scored(0);
    private final RowWriter writer = new RowWriter();

    /**
     * Fills in the reply's layers or grid, answered, may_repeat, page_full and gave_up_at_m. The rows are valid until the next search.
     *
     * @return the distance of the last row if a limit was reached, and the request's radius otherwise
     * @throws IllegalArgumentException if the limit is above {@link #MAX_LIMIT}, or comes without a centre
     */
    public double search(QueryRequest request, Area area, Ground ground, QueryReply.Builder reply) {
        Collection<String> layers =
                request.getLayersCount() > 1 ? new LinkedHashSet<>(request.getLayersList()) : request.getLayersList();
        SpanSet answered = new SpanSet();
        double radius = area instanceof Vicinity near ? near.circle().radiusMeters() : request.getRadiusM();
        Hits hits = new Hits(!request.getWithoutValues(), !request.getWithoutAttributes());
        Selection selection = Selection.of(request, area);
        int limit = request.getLimit();
        if (request.hasGridZoom()) {
            GridSearch search = new GridSearch(area, selection, layers, request.getGridZoom(), reply, answered);
            reply.setPageFull(!search.run(new Survey(ground)));
        } else if (limit == 0) {
            AreaSearch search = new AreaSearch(area, selection, layers, pageBytes(request), hits, answered);
            reply.setPageFull(!search.run(new Survey(ground))).setMayRepeat(search.mayRepeat());
            if (hits.bytes() > pageBytes(request)) {
                SharedKey.cut(hits, request, pageBytes(request), answered, reply);
            }
        } else {
            NearestSearch search =
                    new NearestSearch(vicinity(request, area), selection, layers, limit, scratch, hits, answered);
            radius = search.run(new Survey(ground));
            if (search.gaveUp()) {
                reply.setGaveUpAtM(radius);
                return radius;
            }
            if (hits.bytes() > MAX_NEAREST_BYTES) {
                hits.makeBare();
                reply.setPageFull(true);
            }
        }
        writer.write(hits, reply);
        for (Span span : answered.spans()) {
            reply.addAnswered(Wire.of(span));
        }
        return radius;
    }

    public Found find(Search search, Ground ground) {
        Found found = new Found();
        search(search.request(), search.area(), ground, found.reply);
        return found;
    }

    private static int pageBytes(QueryRequest request) {
        long asked = Integer.toUnsignedLong(request.getPageBytes());
        return asked == 0 ? DEFAULT_PAGE_BYTES : (int) Math.min(asked, MAX_PAGE_BYTES);
    }

    private static Vicinity vicinity(QueryRequest request, Area area) {
        long limit = Integer.toUnsignedLong(request.getLimit());
        if (limit > MAX_LIMIT) {
            throw new IllegalArgumentException("limit must be at most " + MAX_LIMIT + ", not " + limit);
        }
        if (area instanceof Vicinity near) {
            return near;
        }
        throw new IllegalArgumentException("a limit needs a centre");
    }
}
