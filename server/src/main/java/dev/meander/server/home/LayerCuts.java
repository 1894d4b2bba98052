package dev.meander.server.home;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one home knows of the drops of layers. A <em>cut</em> deletes the layer's items up to a version. It is kept for
 * as long as a receipt, to tell a repeat of its drop, or of a write whose receipt went with its row.
 */
public final class LayerCuts {
    /** Covers a retry after a change of leader. Keeping all receipts would make a drop as slow as the import before it. */
    private static final long RECEIPTS_KEPT_MICROS = 2_000_000;

    private final ListMultimap<String, Cut> byLayer = LinkedListMultimap.create();

    public LayerCuts(List<Cut> cuts) {
        cuts.forEach(this::put);
    }

    /** The receipts of the dropped rows go with them up to this version, and later ones expire as usual. */
    static long clearsReceiptsUpTo(Cut cut) {
        return cut.getDrop().getStamp() - RECEIPTS_KEPT_MICROS;
    }

    List<Cut> all() {
        return List.copyOf(byLayer.values());
    }

    @Nullable
    Cut of(Drop drop) {
        return byLayer.get(drop.getLayer()).stream()
                .filter(cut -> cut.getDrop().equals(drop))
                .findAny()
                .orElse(null);
    }

    /** In place of any of the same drop. */
    void put(Cut cut) {
        List<Cut> cuts = byLayer.get(cut.getDrop().getLayer());
        cuts.removeIf(old -> old.getDrop().equals(cut.getDrop()));
        cuts.add(cut);
    }

    /** Whether a drop has deleted this version of the item. */
    public boolean covers(ItemName name, long version) {
        return !byLayer.isEmpty() && byLayer.get(name.layer()).stream().anyMatch(cut -> version <= cut.getVersion());
    }

    /** The highest version that a drop has deleted in the item's layer, or 0. */
    public long upTo(ItemName name) {
        return byLayer.isEmpty() ? 0 : upTo(name.layer());
    }

    long upTo(String layer) {
        return byLayer.get(layer).stream().mapToLong(Cut::getVersion).max().orElse(0);
    }

    /** Whether a write of this stamp may have had a receipt that a drop has cleared. */
    boolean mayHaveCleared(ItemName name, long stamp) {
        return !byLayer.isEmpty()
                && byLayer.get(name.layer()).stream()
                        .anyMatch(cut -> cut.getCleared() != 0 && stamp < clearsReceiptsUpTo(cut));
    }

    Stream<Drop> unfinished() {
        return byLayer.values().stream().filter(cut -> cut.getCleared() == 0).map(Cut::getDrop);
    }

    /** After a recovery a cut may stand uncleared here, though other homes have long cleared and forgotten theirs. */
    void distrust() {
        all().stream()
                .filter(Cut::getFirst)
                .forEach(cut -> put(cut.toBuilder().clearFirst().build()));
    }

    /** The home has forgotten its receipts up to this version. */
    void forget(long version) {
        byLayer.values().removeIf(cut -> cut.getCleared() != 0 && cut.getCleared() <= version);
    }
}
