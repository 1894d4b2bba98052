package dev.meander.server.home.state;

import dev.meander.protocol.ItemName;
import dev.meander.protocol.WriteRecord;
import dev.meander.server.home.state.HomeRow.Receipt;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReceiptCount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts those receipts of a home that nothing else bounds, whether their rows are in memory or not: the ones in a
 * <em>bulky</em> row, which has gathered many, and the ones whose stamps are <em>ahead</em> of the clock, which may last for any
 * time. It guides the leader's admission, and is saved but not replicated, so it knows only of what this replica has applied.
 */
public final class ReceiptLedger {
    /** Room for one add to an item with the largest fields, or for the puts of 80 clients. */
    private static final int BULKY_BYTES = 2048;

    /** Receipts are counted by the second, about, in which they expire. */
    private static final int PERIOD_BITS = 20;

    /** The bytes that a write would add to each count. */
    public record Growth(long bulky, long ahead) {
        public static final Growth NONE = new Growth(0, 0);
    }

    private static final class Tally {
        private final NavigableMap<Long, Long> byPeriod = new TreeMap<>();

        /** The loop reads it while other threads apply a follower's entries. */
        private volatile long bytes;

        /** What is taken away may never have been counted. */
        @SuppressWarnings("NonAtomicVolatileUpdate") // one writer at a time
        void add(long period, long more) {
            long before = byPeriod.getOrDefault(period, 0L);
            long after = Math.max(0, before + more);
            byPeriod.compute(period, (_, _) -> after == 0 ? null : after);
            bytes += after - before;
        }

        void forget(long period) {
            Map.copyOf(byPeriod.headMap(period, true)).forEach((past, held) -> add(past, -held));
        }
    }

    private final Map<String, Tally> bulkyByLayer = new HashMap<>();
    private final Tally ahead = new Tally();
    private final Map<String, Tally> aheadByLayer = new HashMap<>();
    private long forgotten;

    void restore(ReceiptCount saved) {
        Tally tally =
                (saved.getAhead() ? aheadByLayer : bulkyByLayer).computeIfAbsent(saved.getLayer(), _ -> new Tally());
        saved.getBytesByPeriodMap().forEach(tally::add);
        if (saved.getAhead()) {
            saved.getBytesByPeriodMap().forEach(ahead::add);
        }
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        bulkyByLayer.forEach(
                (layer, tally) -> meta.addReceiptCountsBuilder().setLayer(layer).putAllBytesByPeriod(tally.byPeriod));
        aheadByLayer.forEach((layer, tally) ->
                meta.addReceiptCountsBuilder().setLayer(layer).setAhead(true).putAllBytesByPeriod(tally.byPeriod));
        return meta;
    }

    public void addBulkyBytesTo(Map<String, Long> byLayer) {
        bulkyByLayer.forEach((layer, tally) -> byLayer.merge(layer, tally.bytes, Long::sum));
    }

    public long aheadBytes() {
        return ahead.bytes;
    }

    public long aheadBytes(String layer) {
        Tally tally = aheadByLayer.get(layer);
        return tally == null ? 0 : tally.bytes;
    }

    /** For a write whose sums are resolved. Its receipt takes the place of its client's last, so a repeat adds nothing. */
    public Growth growth(HomeRow row, WriteRecord write, long clock) {
        Receipt last = row.receiptOf(write.client(), forgotten);
        if (write.client() == 0 || (last != null && write.stamp() <= last.stamp())) {
            return Growth.NONE;
        }
        boolean isAhead = HomeState.isAhead(write, clock);
        int more =
                Receipt.bytesWith(write.fieldsAfter()) - (last != null && last.isAhead() == isAhead ? last.bytes() : 0);
        int before = ordinaryBytes(row);
        if (more <= 0 || (!isAhead && before + more <= BULKY_BYTES)) {
            return Growth.NONE;
        }
        return isAhead ? new Growth(0, more) : new Growth(before > BULKY_BYTES ? more : before + more, 0);
    }

    void replace(ItemName name, HomeRow old, HomeRow row) {
        count(name, old, -1);
        count(name, row, 1);
    }

    private void count(ItemName name, HomeRow row, long sign) {
        Tally bulky =
                ordinaryBytes(row) > BULKY_BYTES ? bulkyByLayer.computeIfAbsent(name.layer(), _ -> new Tally()) : null;
        for (int i = 0; i < row.receipts().size(); i++) {
            Receipt receipt = row.receipts().get(i);
            long period = Receipt.lapse(receipt.stamp(), receipt.version()) >> PERIOD_BITS;
            if (receipt.isAhead() && receipt.outlasts(forgotten)) {
                ahead.add(period, sign * receipt.bytes());
                aheadByLayer.computeIfAbsent(name.layer(), _ -> new Tally()).add(period, sign * receipt.bytes());
            } else if (bulky != null && receipt.outlasts(forgotten)) {
                bulky.add(period, sign * receipt.bytes());
            }
        }
    }

    private int ordinaryBytes(HomeRow row) {
        int bytes = 0;
        for (int i = 0; i < row.receipts().size(); i++) {
            Receipt receipt = row.receipts().get(i);
            bytes += !receipt.isAhead() && receipt.outlasts(forgotten) ? receipt.bytes() : 0;
        }
        return bytes;
    }

    /** The home has forgotten its receipts up to this version. */
    void forget(long version) {
        forgotten = version;
        ahead.forget(version >> PERIOD_BITS);
        for (Map<String, Tally> byLayer : List.of(bulkyByLayer, aheadByLayer)) {
            byLayer.values().forEach(tally -> tally.forget(version >> PERIOD_BITS));
            byLayer.values().removeIf(tally -> tally.bytes == 0);
        }
    }
}
