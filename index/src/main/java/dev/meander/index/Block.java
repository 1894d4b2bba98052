package dev.meander.index;

import static dev.meander.index.RowSets.first;

import dev.meander.geo.Key;
import dev.meander.protocol.Rows;
import org.jspecify.annotations.Nullable;

/**
 * A leaf of a layer's tree: up to 64 neighbours on the curve in key order, so that any set of them is one {@code long}.
 * Hashes are not kept, since only ties need them.
 */
final class Block extends Columns {
    static final int MAX_ROWS = Long.SIZE;
    /** Bounds what a write shifts. A larger row has a block to itself. */
    static final int MAX_BYTES = 16 << 10;

    /** In the units of {@link Sieve#work}: testing every row against a filter. */
    static final int FILTER_WORK = 4;

    private static final int OBJECT_BYTES = 104;

    /** The rows that are on exactly the position of the row before. */
    long repeats;

    /** See {@link AttributeColumn}. */
    byte @Nullable [] attributes;

    /** See {@link Sketches}. */
    long @Nullable [] sketch;

    private final NameHash hasher;

    Block(NameHash hasher) {
        this.hasher = hasher;
    }

    @Override
    long hash(int row) {
        return hasher.of(this, row);
    }

    int prefetchFields() {
        return (int) repeats + (hasher == null ? 1 : 0);
    }

    /** Most cells have one row, which is usually the item's own and then needs no hash. */
    @Override
    int find(Probe probe) {
        int at = rank(probe.cell(), 0);
        if (at == size || cell(at) != probe.cell()) {
            return ~at;
        }
        Prefetch.keep(prefetchRow(at));
        return compareId(at, probe) == 0 ? at : super.find(probe);
    }

    /** Cheaper than the key's hash, for finding repeats. */
    long idHash(int row) {
        return Rows.idHash(data, headAt(row));
    }

    /** The first row after this one that is on another position. */
    int pileEnd(int row) {
        return row + 1 + Long.numberOfTrailingZeros(~(repeats >>> row >>> 1));
    }

    /** The row, and those next to it on the same position. */
    long pileOf(int row) {
        return first(pileEnd(row)) & -Long.highestOneBit(~repeats & first(row + 1));
    }

    boolean hasSameId(int row, Block other, int otherRow) {
        return compareId(row, other, otherRow) == 0;
    }

    int compareId(int row, Block other, int otherRow) {
        byte[] id = other.id(otherRow);
        return compareId(row, id, 0, id.length);
    }

    int attributeBytes(long rows) {
        return attributes == null ? 0 : AttributeColumn.bytes(attributes, rows);
    }

    /** In the stored layout of {@link Rows}. */
    byte[] copy(int row) {
        int bytes = attributeBytesOf(row);
        byte[] whole = copy(row, bytes);
        if (attributes != null) {
            System.arraycopy(
                    attributes, AttributeColumn.start(attributes, size, row), whole, whole.length - bytes, bytes);
        }
        return whole;
    }

    /** Replaces a row if the new one has the same sizes and position. */
    boolean overwrite(int at, NewRow row) {
        int bytes = row.end() - row.attributesAt();
        if (attributeBytesOf(at) != bytes || !overwrite(at, row.bytes(), row.at())) {
            return false;
        }
        if (attributes != null) {
            System.arraycopy(
                    row.bytes(), row.attributesAt(), attributes, AttributeColumn.start(attributes, size, at), bytes);
            Sketches.close(sketch, at);
            addToSketch(at);
        }
        return true;
    }

    boolean hasRoom(NewRow row) {
        return canHold(size + 1, bytes() + row.length() - Rows.HEADER_BYTES);
    }

    /** Any one row fits, whatever this says. */
    static boolean canHold(int rows, long bytes) {
        return rows <= MAX_ROWS && mostBytes(rows, bytes) <= MAX_BYTES;
    }

    /** After {@link #setRows}. */
    void finishLoading(byte @Nullable [] attributeColumn) {
        attributes = attributeColumn;
        sketch = Sketches.of(attributes, size);
        for (int row = 1; row < size; row++) {
            markRepeat(row);
        }
    }

    void insert(int at, long cell, NewRow row) {
        attributes = AttributeColumn.insert(attributes, size, at, row.bytes(), row.attributesAt(), row.end());
        add(at, cell, row.bytes(), row.at());
        addToSketch(at);
        repeats = (repeats & first(at)) | (repeats & ~first(at)) << 1;
        markRepeat(at);
        markRepeat(at + 1);
    }

    byte[] remove(int at) {
        byte[] row = copy(at);
        attributes = AttributeColumn.remove(attributes, size, at);
        drop(at);
        Sketches.close(sketch, at);
        sketch = attributes == null ? null : sketch;
        repeats = (repeats & first(at)) | ((repeats >>> 1) & ~first(at));
        markRepeat(at);
        return row;
    }

    @Override
    Block cut(int from) {
        Block rest = new Block(hasher);
        if (from < size) {
            rest.takeRows(this, from);
            attributes = AttributeColumn.join(attributes, size, from, null, 0, 0);
            truncate(from);
            sketch = Sketches.of(attributes, size);
            repeats &= first(from);
        }
        return rest;
    }

    @Override
    Block splitOff(Key from) {
        return cut(rank(from));
    }

    @Override
    boolean isSparse() {
        return size < MAX_ROWS / 3 && mostBytes(size, bytes()) < MAX_BYTES / 3;
    }

    @Override
    boolean absorb(Node sibling) {
        Block next = (Block) sibling;
        if (size + next.size > MAX_ROWS * 7 / 8
                || mostBytes(size + next.size, bytes() + next.bytes()) > MAX_BYTES * 7 / 8) {
            return false;
        }
        takeRows(next, 0);
        return true;
    }

    @Override
    Block snapshot() {
        Block copy = new Block(hasher);
        copy.share(this);
        return copy;
    }

    @Override
    void summarize() {
        summary = attributes == null
                ? null
                : Summaries.with(
                        null,
                        attributes,
                        AttributeColumn.start(attributes, size, 0),
                        AttributeColumn.start(attributes, size, size));
    }

    @Override
    long bytes() {
        return super.bytes() + AttributeColumn.offset(attributes, size);
    }

    @Override
    long count() {
        return size;
    }

    @Override
    long memoryBytes() {
        return OBJECT_BYTES
                + ARRAY_HEADER_BYTES
                + (long) data.length
                + (attributes == null ? 0 : ARRAY_HEADER_BYTES + attributes.length)
                + Sketches.memoryBytes(sketch)
                + Summaries.memoryBytes(summary);
    }

    @Override
    Key keyOfRow(long rank) {
        return key((int) rank);
    }

    @Override
    int firstFrom(Key key) {
        return rank(key);
    }

    @Override
    int compareId(int row, Probe probe) {
        return compareId(row, probe.name(), probe.idOffset(), probe.name().length);
    }

    int attributeBytesOf(int row) {
        return AttributeColumn.offset(attributes, row + 1) - AttributeColumn.offset(attributes, row);
    }

    /** For a row that has just been put among the others. */
    private void addToSketch(int row) {
        if (attributes != null) {
            Sketches.open(sketch, row);
            sketch = Sketches.enter(sketch, attributes, size, row);
        }
    }

    private void takeRows(Block other, int from) {
        int seam = size;
        attributes = AttributeColumn.join(attributes, size, size, other.attributes, other.size, from);
        append(other, from);
        sketch = Sketches.of(attributes, size);
        repeats |= (other.repeats >>> from) << seam;
        markRepeat(seam);
    }

    private void markRepeat(int row) {
        if (row >= size) {
            return;
        }
        boolean same = row > 0 && cell(row) == cell(row - 1) && lat(row) == lat(row - 1) && lon(row) == lon(row - 1);
        repeats = same ? repeats | 1L << row : repeats & ~(1L << row);
    }
}
