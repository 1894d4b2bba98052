package dev.meander.server.range.memory;

import dev.meander.geo.Key;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Disk;

/**
 * Reads all rows of a range into a loader, unless they take far more memory than was set aside. A range's size on the disk
 * says little of that if it has many layers, each of which has a tree of its own.
 */
final class WholeRead implements Disk.RowReader {
    /** So that the fixed costs of a small range never end its read. */
    private static final long SLACK_BYTES = 256 << 10;

    final RangeState.Loader loader;
    final long reservedBytes;
    private long rows;

    WholeRead(RangeState.Loader loader, long reservedBytes) {
        this.loader = loader;
        this.reservedBytes = reservedBytes;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        rows++;
        loader.row(key, name, value);
    }

    @Override
    public void row(long cell, long hash, byte[] bytes, int nameAt, int valueAt, int end) {
        rows++;
        loader.row(cell, hash, bytes, nameAt, valueAt, end);
    }

    /** If so once the read has ended, the loader may lack rows. */
    @Override
    public boolean isFull() {
        return loader.memoryBytes() > 2 * reservedBytes + SLACK_BYTES;
    }

    @Override
    public void end() {
        loader.end();
    }

    /** What so many items would take, going by those that were read. No less than those took. */
    long bytesFor(long items) {
        return loader.memoryBytes() * Math.max(items, rows) / Math.max(1, rows);
    }
}
