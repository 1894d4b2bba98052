package dev.meander.transfer.archive;

import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.ItemName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The items that some records leave, in whatever order and however often those come. */
public final class Survivors {
    private final Map<ItemName, HistoryRecord> latest = new LinkedHashMap<>();

    /** By layer: the version up to which drops have deleted it. */
    private final Map<String, Long> cuts = new HashMap<>();

    public void add(HistoryRecord record) {
        if (record.isOfItem()) {
            latest.merge(record.name(), record, (old, next) -> next.version() > old.version() ? next : old);
        } else {
            cuts.merge(record.layer(), record.version(), Math::max);
        }
    }

    /** The last put of each. */
    public Stream<HistoryRecord> puts() {
        return latest.values().stream()
                .filter(record -> record.kind() == HistoryRecord.Kind.PUT)
                .filter(put -> cuts.isEmpty() || put.version() > cuts.getOrDefault(put.layer(), 0L));
    }
}
