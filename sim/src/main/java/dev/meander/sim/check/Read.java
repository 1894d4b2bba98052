package dev.meander.sim.check;

import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.sim.world.World;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One search, get or export, and all that it returned.
 *
 * @param hits with a distance of NaN where none is given
 * @param count how many items it said there were; for a count, there are no hits
 * @param whole false if it failed or was stopped: what it returned until then must still be right
 */
public record Read(Question question, String client, long begin, long end, List<Hit> hits, long count, boolean whole) {
    public enum Kind {
        SEARCH,
        STREAM,
        COUNT,
        GET,
        EXPORT,
        /** All pages of a lookup by field. */
        BY_FIELD,
        /** The shapes that contain the centre. */
        CONTAINING,
        /** The same, with their geometry. */
        OUTLINES;

        boolean isLookup() {
            return this == CONTAINING || this == OUTLINES;
        }

        boolean givesGeometry() {
            return this == GET || this == EXPORT || this == BY_FIELD || this == OUTLINES;
        }
    }

    /**
     * What a search asks beyond its area and layers.
     *
     * @param from the centre of a search that is no circle
     * @param after the end of the page before
     * @param order a field's name, perhaps after a minus, or empty
     */
    public record Terms(
            List<Clause> where,
            @Nullable Point from,
            @Nullable PageEnd after,
            String order) {
        public static final Terms NONE = new Terms(List.of(), null, null);

        public Terms(List<Clause> where, @Nullable Point from, @Nullable PageEnd after) {
            this(where, from, after, "");
        }

        String orderField() {
            return order.replace("-", "");
        }
    }

    /** A page's cursor, and the last of its items by distance and key. */
    public record PageEnd(String cursor, Point place, Name name) {
        public static PageEnd of(String cursor, List<Hit> hits) {
            Item last = hits.stream()
                    .max(Comparator.comparingDouble(Hit::distanceMeters)
                            .thenComparing(hit -> Name.of(hit.item())
                                    .stored()
                                    .groundKey(new Point(
                                                    hit.item().lat(), hit.item().lon())
                                            .cell())))
                    .orElseThrow()
                    .item();
            return new PageEnd(cursor, new Point(last.lat(), last.lon()), Name.of(last));
        }
    }

    /**
     * What was asked.
     *
     * @param layers none means all
     * @param only the item of a get
     * @param limit the nearest N; 0 for everything
     */
    public record Question(
            Kind kind,
            Area area,
            List<String> layers,
            @Nullable Name only,
            int limit,
            boolean sorted,
            boolean values,
            Terms terms) {
        public Question(
                Kind kind,
                Area area,
                List<String> layers,
                @Nullable Name only,
                int limit,
                boolean sorted,
                boolean values) {
            this(kind, area, layers, only, limit, sorted, values, Terms.NONE);
        }

        public Question with(Terms other) {
            return new Question(kind, area, layers, only, limit, sorted, values, other);
        }

        public boolean isRanked() {
            return !terms.order().isEmpty() || area instanceof Area.Route;
        }

        /** Where distances are measured from, if the checker knows. */
        @Nullable
        Point centre() {
            return area instanceof Area.Circle circle ? circle.centre() : terms.from();
        }

        public static Question search(Area area) {
            return new Question(Kind.SEARCH, area, List.of(), null, 0, false, true);
        }

        public static Question get(Name name) {
            return new Question(Kind.GET, Area.EVERYWHERE, List.of(), name, 0, false, true);
        }

        public static Question export(List<String> layers) {
            return new Question(Kind.EXPORT, Area.EVERYWHERE, layers, null, 0, false, true);
        }

        public static Question byField(String layer, List<Clause> where) {
            return export(List.of(layer)).as(Kind.BY_FIELD).with(new Terms(where, null, null));
        }

        public Question as(Kind other) {
            return new Question(other, area, layers, only, limit, sorted, values, terms);
        }

        boolean concerns(Name name) {
            return only != null ? only.equals(name) : layers.isEmpty() || layers.contains(name.layer());
        }
    }

    @Override
    public String toString() {
        return client + " from " + World.format(begin) + " to " + World.format(end) + " got " + count + " for "
                + question;
    }
}
