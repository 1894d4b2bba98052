package dev.meander.server.ground;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A range's anchors, by name, in a table that is probed linearly. A name has one anchor at most: a change makes a new
 * one only after it has dropped the last.
 */
final class Anchors {
    private static final int LEAST_SLOTS = 4;
    private static final int ARRAY_OVERHEAD_BYTES = 20;

    private byte[] @Nullable [] rows = new byte[LEAST_SLOTS][];
    private long[] hashes = new long[LEAST_SLOTS];
    private int count;
    private long rowBytes;

    long memoryBytes() {
        return rowBytes + (long) count * ARRAY_OVERHEAD_BYTES + (long) rows.length * (Long.BYTES + Integer.BYTES);
    }

    /** A change to it must be followed by {@link #save}. */
    @Nullable
    Anchor get(ItemName name) {
        byte[] row = count == 0 ? null : rows[slotOf(name)];
        return row == null ? null : new Anchor(row);
    }

    void save(ItemName name, Anchor anchor, Changes changes) {
        load(name, anchor);
        byte[] row = anchor.array();
        changes.putRow(
                name.groundKey(anchor.keyCell()),
                anchor.rowName(),
                row,
                anchor.valueAt(),
                row.length - anchor.valueAt());
    }

    void load(ItemName name, Anchor anchor) {
        int slot = slotOf(name);
        byte[] old = rows[slot];
        if (old == null) {
            add(anchor.array(), name.hash());
        } else if (old != anchor.array()) {
            rowBytes += anchor.array().length - old.length;
            rows[slot] = anchor.array();
        }
    }

    /** The name must have this anchor. */
    void remove(ItemName name, Anchor anchor, Changes changes) {
        changes.deleteRow(name.groundKey(anchor.keyCell()), anchor.rowName());
        int gap = slotOf(name);
        rowBytes -= requireNonNull(rows[gap]).length;
        count--;
        // Those behind it move up, since no probe passes a free slot.
        for (int slot = next(gap); rows[slot] != null; slot = next(slot)) {
            if (distance(first(hashes[slot]), slot) >= distance(gap, slot)) {
                rows[gap] = rows[slot];
                hashes[gap] = hashes[slot];
                gap = slot;
            }
        }
        rows[gap] = null;
    }

    void sealAll(Changes changes) {
        for (byte[] row : rows) {
            if (row != null) {
                Anchor anchor = new Anchor(row);
                anchor.seal();
                save(anchor.name(), anchor, changes);
            }
        }
    }

    /** Moves the anchors from this key on into a new table. */
    Anchors splitOff(Key from) {
        Anchors right = new Anchors();
        refill(
                LEAST_SLOTS,
                (row, hash) -> (new Key(new Anchor(row).keyCell(), hash).isBefore(from) ? this : right).add(row, hash));
        return right;
    }

    /** The other is not to be used again. */
    Anchors mergedWith(Anchors other) {
        other.refill(LEAST_SLOTS, this::add);
        return this;
    }

    private void add(byte[] row, long hash) {
        if (4 * (count + 1) > 3 * rows.length) {
            refill(2 * rows.length, this::add);
        }
        int slot = first(hash);
        while (rows[slot] != null) {
            slot = next(slot);
        }
        rows[slot] = row;
        hashes[slot] = hash;
        count++;
        rowBytes += row.length;
    }

    /** Empties the table, and then hands over all that it held. */
    private void refill(int slots, ObjLongConsumer<byte[]> to) {
        byte[] @Nullable [] oldRows = rows;
        long[] oldHashes = hashes;
        rows = new byte[slots][];
        hashes = new long[slots];
        count = 0;
        rowBytes = 0;
        for (int slot = 0; slot < oldRows.length; slot++) {
            byte[] row = oldRows[slot];
            if (row != null) {
                to.accept(row, oldHashes[slot]);
            }
        }
    }

    /** That of the name's anchor, or else a free one. */
    private int slotOf(ItemName name) {
        for (int slot = first(name.hash()); ; slot = next(slot)) {
            byte[] row = rows[slot];
            if (row == null || (hashes[slot] == name.hash() && new Anchor(row).isNamed(name))) {
                return slot;
            }
        }
    }

    private int first(long hash) {
        return (int) hash & (rows.length - 1);
    }

    private int next(int slot) {
        return (slot + 1) & (rows.length - 1);
    }

    private int distance(int from, int to) {
        return (to - from) & (rows.length - 1);
    }
}
