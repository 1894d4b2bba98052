package dev.meander.server.recovery.coordinator;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.range.state.Erasures;
import dev.meander.server.recovery.EvidenceOrder;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.Evidence;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What is left of the cuts of drops that began at cluster version 2, where each home makes its own. It goes with that version.
 *
 * <p>A lost cut was above its drop's stamp, and above all that a copy of its home holds which had not seen the drop. A newer
 * row on ground that has not erased the drop may be from before that cut or after it, and no disk tells which. It stays,
 * since a delete cannot be undone, and is reported.
 */
final class LostCuts {
    private final RangeMetas ranges;
    private final SetMultimap<String, Drop> byLayer = LinkedHashMultimap.create();
    private final Set<Drop> underWay = new HashSet<>();

    /** Those of which a home that has had its cut keeps a trace. */
    private final Set<Drop> tracked = new HashSet<>();

    LostCuts(RangeMetas ranges) {
        this.ranges = ranges;
        for (RecoveryReply range : ranges.in(Span.ALL)) {
            range.getMeta().getCutsList().forEach(cut -> add(cut, cut.getCleared() == 0));
            range.getMeta().getErasedList().forEach(cut -> add(cut, false));
        }
    }

    private void add(Cut cut, boolean isUnderWay) {
        if (Erasures.isOfVersion2(cut)) {
            byLayer.put(cut.getDrop().getLayer(), cut.getDrop());
            if (isUnderWay) {
                underWay.add(cut.getDrop());
            }
            if (cut.getFirst() || (isUnderWay && cut.getTracked())) {
                tracked.add(cut.getDrop());
            }
        }
    }

    /** The highest version of the item's home, if that has surely not seen one of the layer's drops, or else 0. */
    long missedUpTo(ItemName name) {
        Set<Drop> drops = byLayer.get(name.layer());
        if (drops.isEmpty()) {
            return 0;
        }
        RecoveryReply home = ranges.at(name.homeKey());
        long mark = RangeMetas.isRevived(home)
                ? home.getMeta().getMarkWhenLost()
                : home.getMeta().getMark();
        return drops.stream().anyMatch(drop -> hasNotSeen(home, drop)) ? mark : 0;
    }

    private boolean hasNotSeen(RecoveryReply home, Drop drop) {
        RangeMeta meta = home.getMeta();
        long forgotten = RangeMetas.isRevived(home) ? meta.getForgottenDropWhenLost() : meta.getForgottenDrop();
        return tracked.contains(drop)
                && drop.getStamp() > forgotten
                && meta.getCutsList().stream()
                        .noneMatch(cut -> cut.getDrop().getLayer().equals(drop.getLayer())
                                && cut.getVersion() >= drop.getStamp());
    }

    /** Whether a cut that no range knows may have deleted the item. */
    boolean mayCover(ItemName name, List<Evidence> evidence) {
        return !byLayer.isEmpty()
                && byLayer.get(name.layer()).stream()
                        .filter(drop -> ranges.at(name.homeKey()).getMeta().getCutsList().stream()
                                .noneMatch(cut -> cut.getDrop().equals(drop) && !cut.getBackdated()))
                        .anyMatch(drop -> evidence.stream()
                                .filter(each -> each.getKind() == Evidence.Kind.ITEM)
                                .max(EvidenceOrder.BY_AGE)
                                .filter(row -> mayLack(name.groundKey(row.getCell()), drop))
                                .isPresent());
    }

    /** A drop that has ended counts as erased by ground that has forgotten later ones. */
    private boolean mayLack(Key key, Drop drop) {
        RecoveryReply ground = ranges.at(key);
        RangeMeta meta = ground.getMeta();
        long forgotten = RangeMetas.isRevived(ground) ? meta.getErasedDropWhenLost() : meta.getErasedDrop();
        return (underWay.contains(drop) || drop.getStamp() > forgotten)
                && !Erasures.lacking(meta, drop, Span.of(key)).isEmpty();
    }
}
