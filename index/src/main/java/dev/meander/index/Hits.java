package dev.meander.index;

import dev.meander.geo.Key;
import dev.meander.protocol.RowGroup;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a search has chosen, as sets of rows of blocks. Nothing is copied until the choice is final.
 *
 * <p>Each search makes its own: storing references in a long-lived array costs the collector more than a new one does.
 */
final class Hits {
    static final Hits NONE = new Hits(false, false);

    private static final int FIRST_CAPACITY = 12;

    int size;
    Layer[] layers = new Layer[FIRST_CAPACITY];
    Block[] blocks = new Block[FIRST_CAPACITY];
    long[] rows = new long[FIRST_CAPACITY];

    /** See {@link Columns#lengths}. */
    long[] lengths = new long[FIRST_CAPACITY];

    private boolean withValues;
    private boolean withAttributes;
    private long bytes;

    Hits(boolean withValues, boolean withAttributes) {
        this.withAttributes = withAttributes;
        this.withValues = withValues;
    }

    boolean withValues() {
        return withValues;
    }

    boolean withAttributes() {
        return withAttributes;
    }

    /** The most that they take in a reply. */
    long bytes() {
        return bytes;
    }

    void add(Layer layer, Block block, long chosen) {
        if (size == 0 || blocks[size - 1] != block) {
            append(layer, block);
        }
        choose(size - 1, rows[size - 1] | chosen);
    }

    /** Adds a hit that has no rows yet. */
    void append(Layer layer, Block block) {
        if (size == rows.length) {
            layers = Arrays.copyOf(layers, 2 * size);
            blocks = Arrays.copyOf(blocks, 2 * size);
            rows = Arrays.copyOf(rows, 2 * size);
            lengths = Arrays.copyOf(lengths, 2 * size);
        }
        layers[size] = layer;
        blocks[size++] = block;
    }

    /** Keeps only names and positions. */
    void makeBare() {
        withAttributes = false;
        withValues = false;
        weigh();
    }

    /** Brings the lengths and bytes up to date with {@link #rows}. */
    void weigh() {
        bytes = 0;
        for (int i = 0; i < size; i++) {
            lengths[i] = blocks[i].lengths(rows[i]);
            bytes += bytes(i, rows[i], lengths[i]);
        }
    }

    /** Drops the rows at or after the key. Each layer's hits must have been added in key order. */
    void keepBefore(Key stop) {
        Layer before = null;
        for (int i = size - 1; i >= 0; i--) {
            if (layers[i] != before) {
                int kept = blocks[i].rank(stop);
                choose(i, rows[i] & RowSets.first(kept));
                // The layer's earlier blocks can be left alone, and their keys out of the cache.
                before = kept > 0 ? layers[i] : null;
            }
        }
    }

    /**
     * Keeps the rows with the lowest keys that fit in the room, and always those of the first key. Works like
     * quickselect, so that the layers need no merging.
     *
     * @return the lowest key dropped, if any
     */
    @Nullable
    Key shrinkTo(long room) {
        Prefetch.cells(blocks, size);
        long[] undecided = Arrays.copyOf(rows, size);
        Key stop = null;
        long kept = 0;
        for (Key pivot = middle(undecided); pivot != null; pivot = middle(undecided)) {
            long upToPivot = kept;
            boolean lowest = kept == 0;
            for (int i = 0; i < size; i++) {
                if (undecided[i] != 0) {
                    // Rows share the start of a group, which must count once: too high a sum would drop earlier parts.
                    long taken = rows[i] & (Long.lowestOneBit(undecided[i]) - 1);
                    upToPivot += bytes(i, taken | (undecided[i] & upTo(blocks[i], pivot))) - bytes(i, taken);
                    lowest = lowest && (undecided[i] & RowSets.first(blocks[i].rank(pivot))) == 0;
                }
            }
            boolean fits = upToPivot <= room || lowest;
            for (int i = 0; i < size; i++) {
                if (undecided[i] != 0) {
                    undecided[i] &= fits ? ~upTo(blocks[i], pivot) : RowSets.first(blocks[i].rank(pivot));
                }
            }
            kept = fits ? upToPivot : kept;
            stop = fits ? stop : pivot;
        }
        if (stop != null) {
            keepBefore(stop);
        }
        return stop;
    }

    private int bytes(int hit, long chosen) {
        return bytes(hit, chosen, blocks[hit].lengths(chosen));
    }

    /** As if each block began a group, and any group had attributes. */
    private int bytes(int hit, long chosen, long theirLengths) {
        if (chosen == 0) {
            return 0;
        }
        return RowGroup.SIZES_BYTES
                + layers[hit].nameBytes
                + Columns.headBytes(theirLengths)
                + (withValues ? Columns.valueBytes(theirLengths) : 0)
                + (withAttributes
                        ? RowGroup.LENGTH_BYTES * Long.bitCount(chosen) + blocks[hit].attributeBytes(chosen)
                        : 0);
    }

    void choose(int hit, long chosen) {
        bytes -= bytes(hit, rows[hit], lengths[hit]);
        rows[hit] = chosen;
        lengths[hit] = blocks[hit].lengths(chosen);
        bytes += bytes(hit, chosen, lengths[hit]);
    }

    private static long upTo(Block block, Key key) {
        int count = block.rank(key);
        while (count < block.size && block.cell(count) == key.cell() && block.hash(count) == key.hash()) {
            count++;
        }
        return RowSets.first(count);
    }

    private @Nullable Key middle(long[] undecided) {
        int total = 0;
        for (int i = 0; i < size; i++) {
            total += Long.bitCount(undecided[i]);
        }
        int skip = total / 2;
        for (int i = 0; i < size; i++) {
            if (skip < Long.bitCount(undecided[i])) {
                return blocks[i].key(Long.numberOfTrailingZeros(Long.expand(1L << skip, undecided[i])));
            }
            skip -= Long.bitCount(undecided[i]);
        }
        return null;
    }
}
