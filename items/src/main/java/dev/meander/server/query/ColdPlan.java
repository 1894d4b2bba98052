package dev.meander.server.query;

import dev.meander.geo.Area;
import dev.meander.geo.Cells;
import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Vicinity;
import dev.meander.server.config.Settings;
import dev.meander.server.ground.GroundState;
import dev.meander.storage.BlockGuide;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what to read from the disk for a search that has stopped at absent keys. It halves the absent ground in the area
 * until the pieces are a block or so, and takes them in the order in which the search would come to them, up to an
 * allowance of bytes. All that guides it is the index of the disk's blocks, which is in memory.
 */
final class ColdPlan {
    /** Smaller pieces would fetch the same blocks. */
    private static final int LEAST_PIECE_BYTES = 6 << 10;

    private static final int PIECES_PER_ALLOWANCE = 8;

    /** Bounds the work, under the range's lock, to a few milliseconds. */
    private static final int MAX_STEPS = 512;

    private static final long MAX_ROUND_BYTES = 8 << 20;

    private record Piece(GroundState range, Span keys, double meters) {}

    private final Area area;
    private final @Nullable Circle centre;
    private final BlockGuide guide;
    private final Predicate<Span> passed;
    private final @Nullable BiPredicate<GroundState, Span> mayHoldLayers;
    private final PriorityQueue<Piece> pieces =
            new PriorityQueue<>(Comparator.comparingDouble(Piece::meters).thenComparing(piece -> piece.keys.start()));

    /**
     * @param nearestFirst false for key order
     * @param passed whether all items of some keys were on earlier pages
     * @param mayHoldLayers null if the search is of all layers
     */
    ColdPlan(
            Area area,
            boolean nearestFirst,
            BlockGuide guide,
            Predicate<Span> passed,
            @Nullable BiPredicate<GroundState, Span> mayHoldLayers) {
        this.mayHoldLayers = mayHoldLayers;
        this.passed = passed;
        this.area = area;
        this.centre = nearestFirst && area instanceof Vicinity near ? near.circle() : null;
        this.guide = guide;
    }

    /** That any read may have read from the disk at a time. */
    static long mostRoundBytes(Settings settings) {
        return Math.min(MAX_ROUND_BYTES, settings.memoryBytes() / 16);
    }

    /** Lets it choose among these keys of a range that the search holds. */
    void offer(GroundState range, Span keys) {
        for (Span covered : area.covering()) {
            add(range, covered.intersect(keys));
        }
    }

    /** Whether there is nothing to read. The plan is of no further use. */
    boolean isEmpty() {
        return take(1).isEmpty() && pieces.isEmpty();
    }

    /** @param blocker where the search stopped. Some of it is always chosen, so that the search gets further. */
    List<Span> choose(Span blocker, long allowance) {
        SpanSet chosen = take(allowance);
        if (chosen.isEmpty() || (centre == null && !chosen.overlaps(blocker))) {
            chosen.add(head(blocker, allowance));
        }
        return chosen.spans();
    }

    private SpanSet take(long allowance) {
        long pieceBytes = Math.max(LEAST_PIECE_BYTES, mayHoldLayers == null ? allowance / PIECES_PER_ALLOWANCE : 0);
        SpanSet chosen = new SpanSet();
        long left = allowance;
        for (int step = 0; step < MAX_STEPS && left > 0 && !pieces.isEmpty(); step++) {
            Piece piece = pieces.remove();
            long bytes = guide.bytesIn(piece.keys);
            Key middle = bytes > pieceBytes && bytes > bytesOfBlocksAt(piece.keys.start()) ? middle(piece.keys) : null;
            if (middle == null) {
                chosen.add(piece.keys);
                left -= Math.max(1, bytes);
            } else {
                add(piece.range, new Span(piece.keys.start(), middle));
                add(piece.range, new Span(middle, piece.keys.end()));
            }
        }
        return chosen;
    }

    /** A block is as large as its one row may be, and no halving makes it smaller. */
    private long bytesOfBlocksAt(Key key) {
        return guide.bytesIn(guide.blocksAround(Span.of(key)));
    }

    private void add(GroundState range, Span keys) {
        if (keys.isEmpty() || !range.lacksAny(keys) || (mayHoldLayers != null && !mayHoldLayers.test(range, keys))) {
            return;
        }
        double meters = centre == null ? 0 : centre.minDistanceMeters(keys);
        boolean met = (centre != null && area instanceof Circle) ? meters <= centre.radiusMeters() : area.meets(keys);
        if (met && !passed.test(keys)) {
            pieces.add(new Piece(range, keys, meters));
        }
    }

    private Span head(Span keys, long bytes) {
        Key middle = guide.bytesIn(keys) > bytes ? middle(keys) : null;
        return middle == null ? keys : head(new Span(keys.start(), middle), bytes);
    }

    /** The roundest key inside, so that the halves are cells or halves of cells. Null for a single key. */
    private static @Nullable Key middle(Span keys) {
        Key end = keys.end();
        Key last = end.hash() == 0 ? new Key(end.cell() - 1, Long.MAX_VALUE) : new Key(end.cell(), end.hash() - 1);
        return keys.start().isBefore(last) ? Cells.coarseBetween(keys.start(), last) : null;
    }
}
