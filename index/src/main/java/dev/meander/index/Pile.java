package dev.meander.index;

import dev.meander.geo.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Rows of one hit that are all on one position, often just one row. It compares as its first row does. */
final class Pile implements Comparable<Pile> {
    final int hit;
    final long rows;
    final double meters;

    private final Hits hits;
    private @Nullable Key key;

    Pile(Hits hits, int hit, long rows, double meters) {
        this.hits = hits;
        this.hit = hit;
        this.rows = rows;
        this.meters = meters;
    }

    /** Some of its rows. */
    Pile only(long some) {
        return some == rows ? this : new Pile(hits, hit, some, meters);
    }

    /** Dear, so to be asked only when distances tie. */
    Key key() {
        if (key == null) {
            key = hits.blocks[hit].key(row());
        }
        return key;
    }

    /** By distance, then key, then layer and id: the order of the answer. */
    @Override
    public int compareTo(Pile other) {
        if (meters != other.meters) {
            return meters < other.meters ? -1 : 1;
        }
        int order = key().compareTo(other.key());
        if (order == 0) {
            order = Arrays.compareUnsigned(hits.layers[hit].utf8(), hits.layers[other.hit].utf8());
        }
        return order != 0 ? order : hits.blocks[hit].compareId(row(), hits.blocks[other.hit], other.row());
    }

    private int row() {
        return Long.numberOfTrailingZeros(rows);
    }
}
