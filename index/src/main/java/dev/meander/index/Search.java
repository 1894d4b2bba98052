package dev.meander.index;

import com.google.protobuf.ByteString;
import dev.meander.geo.Area;
import dev.meander.protocol.Order;
import dev.meander.wire.Place;
import dev.meander.wire.QueryRequest;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search for rows. Its parts are those of a {@link QueryRequest}.
 *
 * @param layers distinct
 */
public record Search(
        Area area,
        Collection<String> layers,
        int limit,
        boolean isNearest,
        @Nullable Order order,
        boolean withValues,
        boolean withAttributes,
        int pageBytes,
        boolean isLaterPage,
        ByteString where,
        ByteString after,
        List<Place> readUpTo) {
    public static Search of(QueryRequest request, Area area) {
        return new Search(
                area,
                distinct(request.getLayersList()),
                request.getLimit(),
                Order.isNearest(request),
                request.getOrder().isEmpty() ? null : new Order(request.getOrder()),
                !request.getWithoutValues(),
                !request.getWithoutAttributes(),
                pageBytes(request),
                request.getLaterPage(),
                request.getWhere(),
                request.getAfter(),
                request.getReadUpToList());
    }

    private static Collection<String> distinct(List<String> layers) {
        return layers.size() > 1 ? new LinkedHashSet<>(layers) : layers;
    }

    private static int pageBytes(QueryRequest request) {
        long asked = Integer.toUnsignedLong(request.getPageBytes());
        int most = (request.getWithoutValues() ? 2 : 1) * Searcher.MAX_PAGE_BYTES;
        return asked == 0 ? Searcher.DEFAULT_PAGE_BYTES : (int) Math.min(asked, most);
    }
}
