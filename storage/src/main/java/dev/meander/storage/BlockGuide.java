package dev.meander.storage;

import dev.meander.geo.Span;
import java.util.List;
import java.util.function.Predicate;

/** What the indexes of the blocks, which are in memory, say about the stored rows. Any thread may ask. */
public interface BlockGuide {
    /** What the span's rows take on the disk, dead ones included, to within a few blocks. */
    long bytesIn(Span span);

    /** The span with the keys on each side that reading it would fetch anyway. */
    Span blocksAround(Span span);

    /**
     * A test, by the indexes in memory alone, that fails only for spans in which {@link Disk#readStored} would find no row of these
     * layers.
     *
     * @param prefixes with which the names of each layer start: a length, and so many bytes
     */
    Predicate<Span> mayHoldLayers(List<byte[]> prefixes);
}
