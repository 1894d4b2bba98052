package dev.meander.sim.check;

import dev.meander.client.Hit;
import dev.meander.sim.world.World;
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
        EXPORT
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
            boolean values) {
        public static Question search(Area area) {
            return new Question(Kind.SEARCH, area, List.of(), null, 0, false, true);
        }

        public static Question get(Name name) {
            return new Question(Kind.GET, Area.EVERYWHERE, List.of(), name, 0, false, true);
        }

        public static Question export(List<String> layers) {
            return new Question(Kind.EXPORT, Area.EVERYWHERE, layers, null, 0, false, true);
        }

        public Question as(Kind other) {
            return new Question(other, area, layers, only, limit, sorted, values);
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
