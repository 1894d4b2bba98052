package dev.meander.index;

import dev.meander.geo.Key;
import dev.meander.protocol.Filter;
import org.jspecify.annotations.Nullable;

/** A node of a layer's tree: entries in key order, which are rows in a block and children in a branch. */
abstract sealed class Node permits Columns, Branch {
    static final int ARRAY_HEADER_BYTES = 16;

    byte size;

    /** Of the rows in and under this node; see {@link Summaries}. Its parent keeps it, so a root's may be wrong. */
    long @Nullable [] summary;

    /** Of an entry's key. A child's is that of its first row. */
    abstract long cell(int entry);

    /** Dear in a block, so to be asked only when cells tie. */
    abstract long hash(int entry);

    /** Rows in and under this node. */
    abstract long count();

    /** Of ids, values and attributes. */
    abstract long bytes();

    abstract long memoryBytes();

    /** Moves the entries from this one on to a new node. */
    abstract Node cut(int from);

    /** Moves the rows at or after the key to a new node. Either may end up empty. */
    abstract Node splitOff(Key from);

    abstract boolean isSparse();

    /** Takes over the entries of the next sibling, if that leaves room to grow. */
    abstract boolean absorb(Node next);

    /** Writes the smallest box that holds every row; see {@link Boxes}. */
    abstract void measure(double[] boxes, int slot);

    /** The key of the row that has this many before it. */
    abstract Key keyOfRow(long rank);

    /** Reads what a write will need; see {@link Prefetch}. */
    abstract int prefetch();

    abstract int compareId(int entry, Probe probe);

    /** The first entry that can hold a row at or after the key. */
    abstract int firstFrom(Key key);

    /** Makes the summary anew. */
    abstract void summarize();

    /** False only if no row in or under this node matches. */
    final boolean mayMatch(Filter filter) {
        return Summaries.mayMatch(summary, filter);
    }

    /** Brings the summary up to date with a row that has come. */
    final void gained(NewRow row) {
        if (row.attributesAt() < row.end()) {
            summary = Summaries.with(summary, row.bytes(), row.attributesAt(), row.end());
        }
    }

    /** Likewise for a row that has left or been replaced. */
    final void lost() {
        if (summary != null && Summaries.lose(summary)) {
            summarize();
        }
    }

    final Key key(int entry) {
        return new Key(cell(entry), hash(entry));
    }

    /** Whether all rows in and under this node, of which there must be one, are before the key. */
    final boolean endsBefore(Key key) {
        return rank(key) == size && (!(this instanceof Branch branch) || branch.children[size - 1].endsBefore(key));
    }

    /** How many rows in and under this node are before the key. */
    final long rowsBefore(Key key) {
        int entries = rank(key);
        if (entries == 0 || !(this instanceof Branch branch)) {
            return entries;
        }
        long rows = branch.children[entries - 1].rowsBefore(key);
        for (int slot = 0; slot < entries - 1; slot++) {
            rows += branch.children[slot].count();
        }
        return rows;
    }

    /** How many entries are before the key. */
    final int rank(Key key) {
        // The ends of spans and pages fall outside most nodes, and two reads side by side can tell.
        if (size == 0 || key.cell() > cell(size - 1)) {
            return size;
        }
        return key.cell() < cell(0) ? 0 : rank(key.cell(), key.hash());
    }

    final int rank(long cell, long hash) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (cell(middle) < cell || (cell(middle) == cell && hash > 0 && hash(middle) < hash)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The entry that is, or starts with, this item; or else the complement of where such an entry would go. */
    int find(Probe probe) {
        int at = rank(probe.cell(), probe.hash());
        for (; at < size && cell(at) == probe.cell() && hash(at) == probe.hash(); at++) {
            int order = compareId(at, probe);
            if (order >= 0) {
                return order == 0 ? at : ~at;
            }
        }
        return ~at;
    }
}
