package dev.meander.server.recovery.coordinator;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Evidence;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What has been read of the items with one stretch of home keys. The stretch shrinks until that fits in its memory. */
final class Pass {
    /** Beside its name, which is held in the evidence and in the table's key. */
    private static final int EVIDENCE_BYTES = 150;

    private final long maxBytes;
    private Map<ItemName, List<Evidence>> items = new LinkedHashMap<>();
    private Span homes;
    private long bytes;

    Pass(Span homes, long maxBytes) {
        this.homes = homes;
        this.maxBytes = maxBytes;
    }

    Span homes() {
        return homes;
    }

    void add(Evidence evidence) {
        ItemName name = ItemName.of(evidence.getName());
        if (!homes.contains(name.homeKey())) {
            return;
        }
        // As it comes, its name keeps the whole page in memory, with the items that the pass later leaves out.
        Evidence own = evidence.toBuilder().setName(name.toWire()).build();
        items.computeIfAbsent(name, _ -> new ArrayList<>(2)).add(own);
        bytes += bytes(evidence);
        while (bytes > maxBytes && items.size() > 1 && width() > 1) {
            homes = new Span(homes.start(), new Key(homes.start().cell() + width() / 2, 0));
            items.keySet().removeIf(each -> !homes.contains(each.homeKey()));
            bytes = items.values().stream()
                    .flatMap(List::stream)
                    .mapToLong(Pass::bytes)
                    .sum();
        }
    }

    /** All that has been added of each item. The pass is then empty, for reading the same keys again. */
    Map<ItemName, List<Evidence>> take() {
        Map<ItemName, List<Evidence>> all = items;
        items = new LinkedHashMap<>();
        bytes = 0;
        return all;
    }

    long width() {
        return homes.end().cell() - homes.start().cell();
    }

    private static long bytes(Evidence evidence) {
        return EVIDENCE_BYTES + 2L * evidence.getName().size();
    }
}
