package dev.meander.index;

import dev.meander.geo.Key;
import dev.meander.protocol.Rows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a search has chosen, as sets of rows of blocks. Nothing is copied until the choice is final.
 *
 * <p>Each search makes its own: storing references in a long-lived array costs the collector more than a new one does.
 */
final class Hits {
    private static final int FIRST_CAPACITY = 24;

    int size;
    Layer[] layers = new Layer[FIRST_CAPACITY];
    Block[] blocks = new Block[FIRST_CAPACITY];
    long[] rows = new long[FIRST_CAPACITY];

    private boolean withValues;
    private long bytes;

    Hits(boolean withValues) {
        this.withValues = withValues;
    }

    boolean withValues() {
        return withValues;
    }

    long bytes() {
        return bytes;
    }

    void add(Layer layer, Block block, long chosen) {
        bytes += bytes(block, chosen);
        if (size > 0 && blocks[size - 1] == block && Long.compareUnsigned(rows[size - 1], chosen & -chosen) < 0) {
            rows[size - 1] |= chosen;
            return;
        }
        if (size == rows.length) {
            layers = Arrays.copyOf(layers, 2 * size);
            blocks = Arrays.copyOf(blocks, 2 * size);
            rows = Arrays.copyOf(rows, 2 * size);
        }
        layers[size] = layer;
        blocks[size] = block;
        rows[size++] = chosen;
    }

    void dropValues() {
        withValues = false;
        bytes = 0;
        for (int i = 0; i < size; i++) {
            bytes += bytes(blocks[i], rows[i]);
        }
    }

    /** Drops the rows at or after the key. Each layer's hits must have been added in key order. */
    void keepBefore(Key stop) {
        Layer before = null;
        for (int i = size - 1; i >= 0; i--) {
            if (layers[i] != before) {
                int kept = blocks[i].rank(stop);
                bytes -= bytes(blocks[i], rows[i] & ~Block.first(kept));
                rows[i] &= Block.first(kept);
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
        long[] undecided = Arrays.copyOf(rows, size);
        Key stop = null;
        long kept = 0;
        for (Key pivot = middle(undecided); pivot != null; pivot = middle(undecided)) {
            long upToPivot = kept;
            boolean lowest = kept == 0;
            for (int i = 0; i < size; i++) {
                if (undecided[i] != 0) {
                    upToPivot += bytes(blocks[i], undecided[i] & upTo(blocks[i], pivot));
                    lowest = lowest && (undecided[i] & Block.first(blocks[i].rank(pivot))) == 0;
                }
            }
            boolean fits = upToPivot <= room || lowest;
            for (int i = 0; i < size; i++) {
                if (undecided[i] != 0) {
                    undecided[i] &= fits ? ~upTo(blocks[i], pivot) : Block.first(blocks[i].rank(pivot));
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

    /** The size of these rows in a reply. */
    int bytes(Block block, long chosen) {
        int lengths = block.lengths(chosen);
        return Rows.HEADER_BYTES * Long.bitCount(chosen)
                + Block.idBytes(lengths)
                + (withValues ? Block.valueBytes(lengths) : 0);
    }

    private static long upTo(Block block, Key key) {
        int count = block.rank(key);
        while (count < block.size && block.cell(count) == key.cell() && block.hash(count) == key.hash()) {
            count++;
        }
        return Block.first(count);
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
