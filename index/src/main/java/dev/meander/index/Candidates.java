package dev.meander.index;

import dev.meander.geo.Circle;
import dev.meander.protocol.ItemName;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The rows that may yet be among the nearest N. They gather by their {@link Ruler} scores, and now and then a selection
 * cuts them down to exactly the nearest N so far. Only rows that score about as the Nth does are ever measured exactly.
 */
final class Candidates {
    private static final int REPEAT_SCORE = Integer.MAX_VALUE;

    private final Circle circle;
    private final Ruler ruler;
    private final int limit;

    /** The candidates' blocks. Their rows are chosen only at the {@link #finish}. */
    private final Hits hits;

    /** Numbered by hit and row. */
    private final Scored rows;

    /** As of the last {@link #trim}: how many there were, and the Nth, if any. */
    private int trimmed;

    private @Nullable Pile last;
    private int reachScore;

    private @Nullable GroundIndex firstIndex;
    private boolean mayRepeat;

    Candidates(Circle circle, Ruler ruler, int limit, Hits hits, Scored scratch) {
        this.circle = circle;
        this.ruler = ruler;
        this.limit = limit;
        this.hits = hits;
        this.rows = scratch;
        reachScore = Ruler.mostScore(circle.radiusMeters());
        scratch.truncate(0);
    }

    /** No row of the answer is farther. */
    double reachMeters() {
        return last == null ? circle.radiusMeters() : last.meters;
    }

    int reachScore() {
        return reachScore;
    }

    /** How many more it takes to reach the limit. */
    int lacking() {
        return Math.max(0, limit - rows.size());
    }

    int countUpTo(int score) {
        return rows.partition(0, rows.size(), score);
    }

    /** Whether all rows of a child whose box is a point come after the answer. Scores cannot tell, as they may tie. */
    boolean precede(Branch branch, int slot) {
        double meters = circle.distanceMeters(Boxes.south(branch.boxes, slot), Boxes.west(branch.boxes, slot));
        return meters > reachMeters()
                || (last != null && meters == last.meters && last.key().isBefore(branch.key(slot)));
    }

    /** Takes those of the chosen rows of the branch's block that are within reach. */
    void add(Source source, Branch branch, int slot, long chosen) {
        int before = rows.size();
        rows.addUpTo(reachScore, ruler.scoreRows(branch, slot, chosen), chosen, hits.size * Block.MAX_ROWS);
        if (rows.size() > before) {
            hits.append(source.layer(), (Block) branch.children[slot]);
            firstIndex = firstIndex == null ? source.index() : firstIndex;
            mayRepeat |= source.index() != firstIndex || firstIndex.mayRepeat();
        }
    }

    /** Trims if the shorter reach is likely to repay it. */
    void trimIfMany() {
        if (rows.size() >= (last == null ? limit : limit + limit / 4)) {
            trim();
        }
    }

    /** Keeps exactly the first N names in the circle, each with its nearest row. */
    void trim() {
        if (rows.size() == trimmed) {
            return;
        }
        int nth;
        do {
            nth = reachScore;
            if (rows.size() >= limit) {
                rows.select(limit - 1);
                nth = Math.min(nth, rows.score(limit - 1));
            }
        } while (mayRepeat && markRepeats(countUpTo(nth + 2 * Ruler.ERROR)));
        int end = countUpTo(nth + 2 * Ruler.ERROR);
        int sure = rows.partition(0, end, nth - 2 * Ruler.ERROR - 1);
        PriorityQueue<Pile> doubtful = measure(sure, end);
        rows.truncate(sure);
        while (rows.size() < limit && !doubtful.isEmpty()) {
            takeFirst(doubtful);
        }
        trimmed = rows.size();
    }

    /** After a last {@link #trim}. */
    void finish() {
        long[] chosen = byHit(0, rows.size());
        for (int hit = 0; hit < chosen.length; hit++) {
            hits.choose(hit, chosen[hit]);
        }
    }

    /** Those of these candidates that are in the circle. */
    private PriorityQueue<Pile> measure(int from, int to) {
        PriorityQueue<Pile> piles = new PriorityQueue<>(2);
        long[] left = byHit(from, to);
        for (int at = from; at < to; at++) {
            long together = left[hit(at)] & hits.blocks[hit(at)].pileOf(row(at));
            if (together != 0) {
                left[hit(at)] ^= together;
                Pile pile = pile(at).only(together);
                if (pile.meters <= circle.radiusMeters()) {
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
        for (long rest = taken; rest != 0; rest &= rest - 1) {
            rows.add(first.score, first.hit * Block.MAX_ROWS + Long.numberOfTrailingZeros(rest));
        }
        if (lacking() == 0) {
            last = end;
            reachScore = Ruler.mostScore(end.meters);
        } else if (taken != first.rows) {
            piles.add(first.only(first.rows ^ taken));
        }
    }

    /** Of the first so many, puts each row out of reach that shares its name with a nearer one. False if there is none. */
    private boolean markRepeats(int count) {
        // Open addressing. An entry is the upper half of the name's hash, and the candidate's place from 1.
        long[] table = new long[4 * Integer.highestOneBit(count)];
        byte[] scratch = new byte[ItemName.MAX_ID_BYTES];
        boolean found = false;
        for (int at = 0; at < count; at++) {
            long hash = hits.blocks[hit(at)].idHash(row(at), scratch) + hits.layers[hit(at)].idHashOffset;
            int slot = (int) hash & (table.length - 1);
            while (table[slot] != 0 && !((table[slot] ^ hash) >>> 32 == 0 && haveOneName(at, (int) table[slot] - 1))) {
                slot = (slot + 1) & (table.length - 1);
            }
            int twin = (int) table[slot] - 1;
            int nearer = twin >= 0 && pile(twin).compareTo(pile(at)) < 0 ? twin : at;
            table[slot] = (hash >>> 32 << 32) | (nearer + 1);
            if (twin >= 0) {
                int farther = twin + at - nearer;
                rows.set(farther, REPEAT_SCORE, rows.number(farther));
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
        Block block = hits.blocks[hit(at)];
        double meters = circle.distanceMeters(block.lat(row(at)), block.lon(row(at)));
        return new Pile(hits, hit(at), 1L << row(at), rows.score(at), meters);
    }

    private long[] byHit(int from, int to) {
        long[] sets = new long[hits.size];
        for (int at = from; at < to; at++) {
            sets[hit(at)] |= 1L << row(at);
        }
        return sets;
    }

    private int hit(int at) {
        return rows.number(at) / Block.MAX_ROWS;
    }

    private int row(int at) {
        return rows.number(at) % Block.MAX_ROWS;
    }
}
