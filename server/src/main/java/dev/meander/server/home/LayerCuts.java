package dev.meander.server.home;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.RangeMeta;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one home knows of the drops of layers. A <em>cut</em> deletes the layer's items up to a version. It is kept for
 * as long as a receipt, to tell a repeat of its drop, or of a write whose receipt went with its row.
 */
public final class LayerCuts {
    private final ListMultimap<String, Cut> byLayer = LinkedListMultimap.create();

    /** See {@code RangeMeta.forgotten_drop}. */
    private long forgottenDrop;

    private final long markWhenLost;
    private long forgottenDropWhenLost;

    public LayerCuts(RangeMeta meta) {
        markWhenLost = meta.getMarkWhenLost();
        forgottenDropWhenLost = meta.getForgottenDropWhenLost();
        meta.getCutsList().forEach(this::put);
        forgottenDrop = meta.getForgottenDrop();
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return meta.addAllCuts(all())
                .setForgottenDrop(forgottenDrop)
                .setMarkWhenLost(markWhenLost)
                .setForgottenDropWhenLost(forgottenDropWhenLost);
    }

    /** Of a tracked drop: whether this home has never cut for it, nor for a later one of the layer. */
    boolean isNew(Drop drop) {
        return drop.getStamp() > Math.max(forgottenDrop, upTo(drop.getLayer()));
    }

    /** As {@link #isNew}, of the copy that this home was revived from. */
    public boolean wasNewWhenLost(Drop drop) {
        return drop.getStamp() > Math.max(forgottenDropWhenLost, upTo(drop.getLayer()));
    }

    /** If the copy that this home was revived from had not cut for the drop, any cut that was lost came after all that it holds. */
    long backdatedVersion(DropStep step) {
        Drop drop = step.getDrop();
        boolean newWhenLost = step.getTracked() && wasNewWhenLost(drop);
        return Math.max(drop.getStamp(), newWhenLost ? markWhenLost : 0);
    }

    /** The receipts of the dropped rows go with them up to this version, and later ones expire as usual. */
    static long clearsReceiptsUpTo(Cut cut) {
        return cut.getDrop().getStamp() - Clocks.DROP_GRACE_MICROS;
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

    /**
     * A dropped item whose row is replaced will not be there to count when its cut is cleared. A cut of cluster version 1
     * leaves it out, as on servers of 0.3.0.
     */
    void countReplaced(ItemName name, HomeRow old, HomeRow row) {
        if (byLayer.isEmpty() || !old.exists() || (row.exists() && covers(name, row.version()))) {
            return;
        }
        byLayer.get(name.layer()).stream()
                .filter(cut -> cut.getTracked() && cut.getCleared() == 0 && old.version() <= cut.getVersion())
                .findFirst()
                .ifPresent(cut ->
                        put(cut.toBuilder().setDeleted(cut.getDeleted() + 1).build()));
    }

    /** The highest version that a drop has deleted in the item's layer, or 0. */
    public long upTo(ItemName name) {
        return byLayer.isEmpty() ? 0 : upTo(name.layer());
    }

    long upTo(String layer) {
        return byLayer.get(layer).stream().mapToLong(Cut::getVersion).max().orElse(0);
    }

    /**
     * Whether a write of this stamp is from before a drop, which it would outlive, and which may have cleared its receipt.
     * A cut of cluster version 1 counts only once it is cleared, as on servers of 0.3.0.
     */
    boolean outdates(ItemName name, long stamp) {
        return !byLayer.isEmpty()
                && byLayer.get(name.layer()).stream()
                        .filter(cut -> cut.getCleared() != 0 || cut.getTracked() || cut.getBackdated())
                        .anyMatch(cut -> stamp < clearsReceiptsUpTo(cut));
    }

    Stream<Drop> unfinished() {
        return byLayer.values().stream().filter(cut -> cut.getCleared() == 0).map(Cut::getDrop);
    }

    /**
     * The home has been revived, and may lack any cut up to this version. And a cut may stand uncleared here, though other
     * homes have long cleared and forgotten theirs.
     */
    void setBack(long version) {
        forgottenDrop = Math.max(forgottenDrop, version);
        all().stream()
                .filter(Cut::getFirst)
                .forEach(cut -> put(cut.toBuilder().clearFirst().build()));
    }

    /** The home has forgotten its receipts up to this version. */
    void forget(long version) {
        for (Cut cut : all()) {
            if (cut.getCleared() != 0 && cut.getCleared() <= version) {
                byLayer.remove(cut.getDrop().getLayer(), cut);
                forgottenDrop =
                        Math.max(forgottenDrop, cut.getTracked() ? cut.getDrop().getStamp() : 0);
                if (cut.getVersion() <= markWhenLost) {
                    // The copy did have it, however long the recovery takes.
                    forgottenDropWhenLost =
                            Math.max(forgottenDropWhenLost, cut.getDrop().getStamp());
                }
            }
        }
    }
}
