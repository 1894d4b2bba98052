package dev.meander.placement;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.RangeKind;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a round of planning leaves for the next: above all, where ranges are headed. Moves are rationed, so a territory
 * changes hands over many rounds. Losing this costs only a little planning.
 */
public final class Memory {
    public static final Memory NONE = new Memory(0, 0, 0, 0, new TreeMap<>(), Adjacency.NONE, Set.of(), Map.of());

    /** Kept by span, so that the pieces of a split inherit it. */
    record Goal(Span span, List<Long> nodes) {}

    final int round;
    /** The rounds in a row that found nothing to do. */
    final int quietRounds;

    /** Those that found little to do. */
    final int calmRounds;
    /** Identifies the servers that the goals were chosen among. */
    final long membership;

    /** The kinds of range that are being dealt out, and whose last pieces have yet to be given goals. */
    final Set<RangeKind> dealing;

    /** See {@link Patience#excused}. */
    final Map<Long, Long> excused;

    final Adjacency ground;
    private final NavigableMap<Key, Goal> goals;

    Memory(
            int round,
            int quietRounds,
            int calmRounds,
            long membership,
            NavigableMap<Key, Goal> goals,
            Adjacency ground,
            Set<RangeKind> dealing,
            Map<Long, Long> excused) {
        this.excused = excused;
        this.dealing = dealing;
        this.round = round;
        this.quietRounds = quietRounds;
        this.calmRounds = calmRounds;
        this.membership = membership;
        this.goals = goals;
        this.ground = ground;
    }

    /** The same, but no longer settled until every server has had another turn. */
    public Memory roused() {
        return new Memory(round, 0, 0, membership, goals, ground, dealing, excused);
    }

    /** Empty for ground that is not headed anywhere. */
    List<Long> goalAt(Key key) {
        Map.Entry<Key, Goal> entry = goals.floorEntry(key);
        return entry != null && entry.getValue().span.contains(key) ? entry.getValue().nodes : List.of();
    }
}
