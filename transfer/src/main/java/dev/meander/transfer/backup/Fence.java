package dev.meander.transfer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Has the servers keep other clients' writes out of a restore. A home does so from the restore's first write to it. */
final class Fence {
    /** Far more than the homes of any cluster need. One that is missed is closed by its first item. */
    private static final int MAX_NAMES = 1 << 22;

    private Fence() {}

    /** Sends each home a delete of a name that has no item. */
    static void raise(MeanderClient client, long number) {
        List<Key> starts = client.readMap(map -> map.routes(Span.HOMES).stream()
                .map(ClusterMap.Route::span)
                .map(Span::start)
                .toList());
        NavigableSet<Key> homes = new TreeSet<>(starts);
        homes.add(Span.HOMES.start());
        Set<Key> reached = new HashSet<>();
        List<Write> deletes = new ArrayList<>();
        for (int i = 0; i < MAX_NAMES && reached.size() < homes.size(); i++) {
            String id = "fence-" + i;
            ItemName name = ItemName.of(Ledger.LAYER.getBytes(UTF_8), id.getBytes(UTF_8));
            if (reached.add(homes.floor(name.homeKey()))) {
                deletes.add(Write.delete(Ledger.LAYER, id).restoring(number));
            }
        }
        for (Outcome outcome : client.batch(deletes)) {
            MeanderException error = outcome.error();
            if (error != null) {
                throw error;
            }
        }
    }
}
