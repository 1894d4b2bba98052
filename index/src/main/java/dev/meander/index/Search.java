package dev.meander.index;

import dev.meander.geo.Area;
import dev.meander.wire.QueryRequest;

/** A search for rows. */
public record Search(QueryRequest request, Area area) {
    public static Search of(QueryRequest request, Area area) {
        return new Search(request, area);
    }
}
