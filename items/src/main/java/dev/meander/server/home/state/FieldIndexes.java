package dev.meander.server.home.state;

import com.google.common.collect.Lists;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.IndexGuard;
import dev.meander.protocol.ItemName;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.wire.IndexTable;
import dev.meander.wire.IndexUpdate;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.WireIndex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One home's copy of the cluster's indexes. */
public final class FieldIndexes {
    /** The indexes of one layer whose entries the home keeps. */
    public record Kept(List<IndexEntries> indexes, IndexGuard guard) {}

    private IndexTable table = IndexTable.getDefaultInstance();
    private final Map<String, Kept> byLayer = new HashMap<>();

    FieldIndexes(RangeMeta meta) {
        take(meta.getIndexes());
    }

    public IndexTable table() {
        return table;
    }

    /** Null if its layer has none. */
    public @Nullable Kept of(ItemName item) {
        return byLayer.isEmpty() ? null : byLayer.get(item.layer());
    }

    public boolean keepsAny() {
        return !byLayer.isEmpty();
    }

    public @Nullable WireIndex numbered(long number) {
        return IndexEntries.numbered(table, number);
    }

    void apply(IndexUpdate update, RestoreFence fence) {
        if ((!update.hasReplaces() || update.getReplaces() == table.getRevision())
                && fence.whyNotOpen(update.getRestore()) == null) {
            take(update.getTable());
        }
    }

    /** Unless it has a later one. */
    private void take(IndexTable next) {
        if (next.getRevision() <= table.getRevision()) {
            return;
        }
        table = next;
        byLayer.clear();
        next.getIndexesList().stream()
                .filter(index -> index.getPhase() != WireIndex.Phase.ERASING)
                .collect(Collectors.groupingBy(WireIndex::getLayer))
                .forEach((layer, own) -> byLayer.put(
                        layer,
                        new Kept(
                                own.stream().map(IndexEntries::new).toList(),
                                new IndexGuard(Lists.transform(own, WireIndex::getField)))));
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return table.getRevision() == 0 ? meta : meta.setIndexes(table);
    }
}
