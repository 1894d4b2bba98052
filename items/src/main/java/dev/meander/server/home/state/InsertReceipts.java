package dev.meander.server.home.state;

import dev.meander.wire.InsertReceipt;
import dev.meander.wire.RangeMeta;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of one home's recent bulk inserts, from which it answers a retry. Their rows have no receipts of their
 * own. Both parts of a split keep them all.
 */
final class InsertReceipts {
    private final Map<Long, InsertReceipt.Builder> byId = new LinkedHashMap<>();

    InsertReceipts(RangeMeta meta) {
        meta.getInsertsList().forEach(this::add);
    }

    void add(InsertReceipt receipt) {
        byId.put(receipt.getId(), receipt.toBuilder());
    }

    @Nullable
    InsertReceipt get(long id) {
        InsertReceipt.Builder receipt = byId.get(id);
        return receipt == null ? null : receipt.build();
    }

    List<InsertReceipt> all() {
        return byId.values().stream().map(InsertReceipt.Builder::build).toList();
    }

    /** An insert's version is above its stamp, so the home refuses any copy of one that it has forgotten. */
    void forget(long version) {
        byId.values().removeIf(receipt -> receipt.getVersion() <= version);
    }

    /** A pending change has met a floor, and has a newer version now. */
    void renumber(long from, long to) {
        for (InsertReceipt.Builder receipt : byId.values()) {
            long end = receipt.getVersion() + receipt.getCount();
            if (receipt.getVersionsCount() == 0 && from >= receipt.getVersion() && from < end) {
                LongStream.range(receipt.getVersion(), end).forEach(receipt::addVersions);
            }
            for (int i = 0; i < receipt.getVersionsCount(); i++) {
                if (receipt.getVersions(i) == from) {
                    receipt.setVersions(i, to);
                    return;
                }
            }
        }
    }
}
