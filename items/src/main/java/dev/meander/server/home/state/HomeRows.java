package dev.meander.server.home.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.common.collect.TreeMultiset;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.range.state.RangeState.Shed;
import dev.meander.storage.Changes;
import java.util.List;
import java.util.Map;

/**
 * Those rows of one home that are in memory: all of them, when it is <em>whole</em>, or else the ones that were lately
 * written or read. Home keys are hashes, so neighbours have nothing in common, and the row is the unit that comes and goes.
 *
 * <p>Each change of a row puts a new version in it or in one of its receipts. So a row is <em>clean</em>, the same as on the
 * disk, if it has none above what the home had given out at the last durable checkpoint. Invariant: a row that is not in
 * memory is clean, and was so when the oldest read in progress began. So a read can fill in whatever memory lacks.
 */
public final class HomeRows {
    private static final int SWEEP_PAGES = 8;

    /** A sweep reads every receipt, however few have expired. */
    private static final int SWEEPS_PER_RETENTION = 4;

    /** Rows that are about to expire stay, up to this many, since finding them again takes a walk of the home. */
    private static final int MAX_KEPT_DUE = 8192;

    private Span span;
    private HomeTable table;
    private boolean whole;

    /** The highest version of the last durable checkpoint. */
    private long durable;

    /** For each read in progress, what {@link #durable} was when it began. */
    private final TreeMultiset<Long> reads = TreeMultiset.create();

    /** The last pass drops, or has dropped, the rows up to this version. */
    private long shedUpTo;

    private boolean shedsHalf;
    private int keptDue;

    /** The key at which that pass goes on, or one past the home. */
    private long shedAt = Long.MAX_VALUE;

    /** What the home took in memory after that. */
    private long shedToBytes;

    /** Rows have changed without a new version, and it stays whole until this one is clean. */
    private long wholeUntil;

    /** An entry waits to be applied to these, so they stay. */
    private List<ItemName> pinned = List.of();

    /** Finds the rows that have expired, by their deadlines. */
    final RowSweep expiries = new RowSweep();

    /** Finds the rows of deleted items whose receipts have expired, by their newest versions. */
    final RowSweep tombstones = new RowSweep();

    private long sweptFor;
    private long sweepAt = Long.MAX_VALUE;

    /** With none in memory. The disk's rows have no version above this. */
    HomeRows(Span span, long durable) {
        this.span = span;
        this.durable = durable;
        this.table = new HomeTable(span.start().cell(), span.end().cell());
        if (durable == 0) {
            tombstones.clear();
        }
    }

    Span span() {
        return span;
    }

    HomeTable table() {
        return table;
    }

    boolean isWhole() {
        return whole;
    }

    /** Whether the table's answer for this name is the truth. */
    public boolean knows(ItemName name) {
        return whole || table.has(name);
    }

    long memoryBytes() {
        return table.memoryBytes();
    }

    void saved(long highestVersion) {
        durable = Math.max(durable, highestVersion);
    }

    /** Rows and receipts up to this version may leave memory. */
    long clean() {
        return reads.isEmpty() ? durable : reads.elementSet().first();
    }

    /** Each must be ended with {@link #endRead}, after its rows have been offered. */
    long beginRead() {
        reads.add(durable);
        return durable;
    }

    boolean isBeingRead() {
        return !reads.isEmpty();
    }

    void endRead(long begun) {
        checkState(reads.remove(begun), "a read ends twice");
    }

    /** Takes what a read has found, unless memory knows better. */
    void offer(ItemName name, HomeRow row, long forgotten) {
        if (span.contains(name.homeKey()) && !knows(name)) {
            table.put(name.homeKey().cell(), name.bytes(), row.asLoaded(Math.min(forgotten, clean())));
            // The sweep may have passed this key.
            sweptFor = row.exists() || row.equals(HomeRow.ABSENT) ? sweptFor : 0;
        }
    }

    void pin(List<ItemName> names) {
        pinned = names;
    }

    void setWhole(HomeTable all) {
        table = all;
        whole = true;
        shedAt = Long.MAX_VALUE;
        sweptFor = 0;
        expiries.clear();
        tombstones.clear();
    }

    /** For a whole home, some of whose rows have changed without a new version, before this one was given out. */
    void changedBefore(long version) {
        wholeUntil = version;
        sweptFor = -1;
    }

    /**
     * Takes a step of a pass that drops clean rows: all of them if the home is whole or memory is urgent, and otherwise
     * their older half. No pass begins if there is too little to gain.
     */
    Shed shed(boolean urgent) {
        boolean passing = shedAt < span.end().cell();
        if (clean() < wholeUntil
                || (!whole && !passing && clean() <= shedUpTo && memoryBytes() <= shedToBytes * 3 / 2)) {
            return Shed.NOTHING;
        }
        if (!passing || (urgent && shedsHalf)) {
            shedsHalf = !whole && !urgent;
            shedUpTo = shedsHalf ? Math.min(clean(), clean() - (clean() - shedUpTo) / 2) : clean();
            shedAt = span.start().cell();
            keptDue = 0;
        }
        Map<ItemName, HomeRow> needed = Maps.toMap(
                Collections2.filter(pinned, name -> span.contains(name.homeKey()) && knows(name)), table::get);
        shedAt = table.sift(shedAt, this::keeps);
        whole = false;
        Maps.filterKeys(needed, name -> !table.has(name))
                .forEach((name, row) -> table.put(name.homeKey().cell(), name.bytes(), row));
        shedToBytes = memoryBytes();
        return new Shed(1, shedAt < span.end().cell());
    }

    private boolean keeps(long newest, boolean exists, long deadline) {
        if (newest > shedUpTo || (deadline != 0 && deadline <= expiries.horizon() && keptDue++ < MAX_KEPT_DUE)) {
            return true;
        }
        if (deadline != 0) {
            expiries.leftOut(deadline);
        } else if (!exists && newest != 0) {
            tombstones.leftOut(newest);
        }
        return false;
    }

    /** Takes a slice of dropping the receipts up to this version, and the rows that were there only for those. True if there is more. */
    boolean sweep(long forgotten, Changes changes) {
        // Until a delete is on the disk, its row must hide the item that is there.
        long expired = Math.min(forgotten, clean());
        if (sweepAt >= span.end().cell()
                && sweptFor < expired
                && expired - sweptFor >= (durable - expired) / SWEEPS_PER_RETENTION) {
            sweptFor = expired;
            sweepAt = span.start().cell();
        }
        for (int i = 0; i < SWEEP_PAGES && sweepAt < span.end().cell(); i++) {
            sweepAt = table.sweep(sweepAt, expired, changes);
        }
        return sweepAt < span.end().cell();
    }

    /** Of a whole home: gives away the rows from this key on. */
    HomeRows splitOff(Key from) {
        checkState(whole, "a home splits in memory");
        HomeRows right = new HomeRows(new Span(from, span.end()), clean());
        right.setWhole(table.splitOff(from.cell()));
        right.wholeUntil = wholeUntil;
        span = new Span(span.start(), from);
        return right;
    }
}
