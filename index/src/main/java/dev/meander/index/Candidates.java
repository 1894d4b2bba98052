package dev.meander.index;

import dev.meander.geo.Circle;
import java.util.Arrays;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The rows that may yet be among the nearest N. They gather by their {@link Ruler} scores. N rows are no farther than the
 * Nth score, so now and then all are dropped that are surely beyond it. That usually leaves just N. If it leaves more, those
 * that score about as the Nth does are measured exactly, and no others ever are.
 *
 * <p>One of these serves all searches of a thread.
 */
final class Candidates {
    private static final int REPEAT_SCORE = Float.floatToRawIntBits(Float.MAX_VALUE);

    private final int[] blockScores = new int[Block.MAX_ROWS + Kernels.PADDING];

    // For each row its score, and its hit times 64 plus its number there.
    private int[] scores = new int[1024];
    private int[] places = new int[1024];
    private int size;

    /** By hit: see {@link Ruler#doubt}. */
    private float[] doubts = new float[64];

    private Circle circle = new Circle(0, 0, 0);
    private Kernels kernels = new PlainKernels();
    private int limit;

    /** The candidates' blocks. Their rows are chosen only at the {@link #finish}. */
    private Hits hits = Hits.NONE;

    /** How many there were after the last {@link #trim}. */
    private int trimmed;

    /** Whether they are exactly the first N names so far, or all that there are in the circle. */
    private boolean exact;

    private double reachMeters;

    /** The Nth row when they were last measured. No row of the answer comes after it. */
    private @Nullable Pile last;

    private @Nullable GroundIndex firstIndex;
    private boolean mayRepeat;

    void begin(Circle around, int most, Kernels loops, Hits chosen) {
        circle = around;
        limit = most;
        kernels = loops;
        end();
        hits = chosen;
        size = 0;
        trimmed = 0;
        exact = true;
        reachMeters = around.radiusMeters();
        mayRepeat = false;
    }

    /** Lets go of the search's blocks, which would otherwise outlive their range. */
    void end() {
        last = null;
        firstIndex = null;
        hits = Hits.NONE;
    }

    /** No row of the answer is farther. */
    double reachMeters() {
        return reachMeters;
    }

    /** How many more it takes to reach the limit. */
    int lacking() {
        return Math.max(0, limit - size);
    }

    int countUpTo(int score) {
        int count = 0;
        for (int at = 0; at < size; at++) {
            count += scores[at] <= score ? 1 : 0;
        }
        return count;
    }

    /** Whether all rows of a child whose box is a point come after the answer. Scores cannot tell, as they may tie. */
    boolean precede(Branch branch, int slot) {
        double meters = circle.distanceMeters(Boxes.south(branch.boxes, slot), Boxes.west(branch.boxes, slot));
        return meters > reachMeters
                || (last != null && meters == last.meters && last.key().isBefore(branch.key(slot)));
    }

    /** Takes those of the chosen rows of the branch's block that may be within reach. */
    void add(Source source, Ruler ruler, Branch branch, int slot, long chosen) {
        long near = ruler.scoreRows(branch, slot, chosen, reachMeters, blockScores);
        if (near == 0) {
            return;
        }
        if (size + Block.MAX_ROWS + Kernels.PADDING > scores.length) {
            scores = Arrays.copyOf(scores, 2 * scores.length);
            places = Arrays.copyOf(places, scores.length);
        }
        if (hits.size == doubts.length) {
            doubts = Arrays.copyOf(doubts, 2 * hits.size);
        }
        int end = size;
        int firstPlace = hits.size * Block.MAX_ROWS;
        for (; near != 0; near &= near - 1, end++) {
            int row = Long.numberOfTrailingZeros(near);
            scores[end] = blockScores[row];
            places[end] = firstPlace + row;
        }
        size = end;
        exact = false;
        doubts[hits.size] = (float) ruler.doubt();
        hits.append(source.layer(), (Block) branch.children[slot]);
        firstIndex = firstIndex == null ? source.index() : firstIndex;
        mayRepeat |= source.index() != firstIndex || firstIndex.mayRepeat();
    }

    /** Trims if the shorter reach is likely to repay it. */
    void trimIfMany() {
        if (size >= (trimmed < limit ? limit : trimmed + limit / 4)) {
            trim();
        }
    }

    /** Shortens the reach to the Nth score, and drops what is beyond it. */
    void trim() {
        if (size == trimmed) {
            return;
        }
        double nth;
        do {
            nth = size < limit
                    ? reachMeters
                    : Math.min(reachMeters, Ruler.meters(kernels.select(scores, size, limit - 1)));
        } while (mayRepeat && markRepeats(nth));
        reachMeters = nth;
        keepWithinReach();
        trimmed = size;
        if (size >= limit + Block.MAX_ROWS / 2) {
            // A pile, of which no more need be read once it is known where the answer ends in it.
            settle();
        }
    }

    /** Chooses the rows of the answer, after a last {@link #trim}. */
    void finish() {
        if (!exact && (size > limit || reachMeters == circle.radiusMeters())) {
            settle();
        }
        for (int at = 0; at < size; at++) {
            hits.rows[hit(at)] |= 1L << row(at);
        }
        hits.weigh();
    }

    /** After the {@link #finish}: the distance of the Nth row if there is one, and otherwise the circle's radius. */
    double lastMeters() {
        if (size < limit) {
            return circle.radiusMeters();
        }
        int highest = 0;
        for (int at = 1; at < size; at++) {
            highest = scores[at] > scores[highest] ? at : highest;
        }
        double meters = exact && last != null ? last.meters : meters(highest);
        for (int at = 0; at < size && !exact; at++) {
            meters = at != highest && Ruler.meters(scores[at]) > meters ? Math.max(meters, meters(at)) : meters;
        }
        return meters;
    }

    private void keepWithinReach() {
        float reach = (float) Ruler.meters(Ruler.score(Math.min(reachMeters, Float.MAX_VALUE / 2)));
        int kept = 0;
        for (int at = 0; at < size; at++) {
            int score = scores[at];
            int place = places[at];
            scores[kept] = score;
            places[kept] = place;
            kept += (score - Float.floatToRawIntBits(reach + doubts[place / Block.MAX_ROWS]) - 1) >>> 31;
        }
        size = kept;
    }

    /** Keeps exactly the first N names in the circle. */
    private void settle() {
        float doubt = 0;
        for (int at = 0; at < size; at++) {
            doubt = doubts[hit(at)] > doubt ? doubts[hit(at)] : doubt;
        }
        // Fewer than N rows score below the Nth, and only those can be nearer than that less the doubt.
        int mostSure = Ruler.score(reachMeters - doubt) - 2;
        long[] doubtful = new long[hits.size];
        int sure = 0;
        for (int at = 0; at < size; at++) {
            int score = scores[at];
            int place = places[at];
            int isSure = (int) ((score - 1L - mostSure) >>> 63);
            doubtful[place / Block.MAX_ROWS] |= (1L - isSure) << place;
            scores[sure] = score;
            places[sure] = place;
            sure += isSure;
        }
        size = sure;
        PriorityQueue<Pile> piles = measure(doubtful);
        while (size < limit && !piles.isEmpty()) {
            takeFirst(piles);
        }
        trimmed = size;
        exact = true;
    }

    /** Those of these rows that are within reach. */
    private PriorityQueue<Pile> measure(long[] rowsByHit) {
        PriorityQueue<Pile> piles = new PriorityQueue<>(2);
        for (int hit = 0; hit < rowsByHit.length; hit++) {
            for (long left = rowsByHit[hit]; left != 0; ) {
                int row = Long.numberOfTrailingZeros(left);
                long together = left & hits.blocks[hit].pileOf(row);
                left ^= together;
                Pile pile = new Pile(hits, hit, together, meters(hit, row));
                if (pile.meters <= reachMeters) {
                    piles.add(pile);
                }
            }
        }
        return piles;
    }

    /** Takes as much of the first pile as is lacking, or only its first row if another pile's come between. */
    private void takeFirst(PriorityQueue<Pile> piles) {
        Pile first = piles.remove();
        long taken = Long.expand(RowSets.first(Math.min(lacking(), Block.MAX_ROWS)), first.rows);
        Pile end = first.only(Long.highestOneBit(taken));
        if (!piles.isEmpty() && piles.element().compareTo(end) < 0) {
            taken = Long.lowestOneBit(taken);
            end = first;
        }
        int score = Ruler.score(first.meters);
        for (long rest = taken; rest != 0; rest &= rest - 1) {
            scores[size] = score;
            places[size++] = first.hit * Block.MAX_ROWS + Long.numberOfTrailingZeros(rest);
        }
        if (lacking() == 0) {
            last = end;
            reachMeters = end.meters;
        } else if (taken != first.rows) {
            piles.add(first.only(first.rows ^ taken));
        }
    }

    /** Of the rows that may be so near, puts each out of reach that shares its name with a nearer one. False if none does. */
    private boolean markRepeats(double meters) {
        // Open addressing. An entry is the upper half of the name's hash, and the candidate's place from 1.
        long[] table = new long[4 * Integer.highestOneBit(size)];
        boolean found = false;
        for (int at = 0; at < size; at++) {
            if (scores[at] == REPEAT_SCORE || scores[at] > Ruler.score(meters + 2 * doubts[hit(at)])) {
                continue;
            }
            long hash = hits.blocks[hit(at)].idHash(row(at)) + hits.layers[hit(at)].idHashOffset;
            int slot = (int) hash & (table.length - 1);
            while (table[slot] != 0 && !((table[slot] ^ hash) >>> 32 == 0 && haveOneName(at, (int) table[slot] - 1))) {
                slot = (slot + 1) & (table.length - 1);
            }
            int twin = (int) table[slot] - 1;
            int nearer = twin >= 0 && pile(twin).compareTo(pile(at)) < 0 ? twin : at;
            table[slot] = (hash >>> 32 << 32) | (nearer + 1);
            if (twin >= 0) {
                scores[twin + at - nearer] = REPEAT_SCORE;
                found = true;
            }
        }
        return found;
    }

    private boolean haveOneName(int one, int other) {
        return hits.layers[hit(one)].name.equals(hits.layers[hit(other)].name)
                && hits.blocks[hit(one)].hasSameId(row(one), hits.blocks[hit(other)], row(other));
    }

    private Pile pile(int at) {
        return new Pile(hits, hit(at), 1L << row(at), meters(at));
    }

    private double meters(int at) {
        return meters(hit(at), row(at));
    }

    private double meters(int hit, int row) {
        return circle.distanceMeters(hits.blocks[hit].lat(row), hits.blocks[hit].lon(row));
    }

    private int hit(int at) {
        return places[at] / Block.MAX_ROWS;
    }

    private int row(int at) {
        return places[at] % Block.MAX_ROWS;
    }
}
