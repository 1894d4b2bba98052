package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.server.home.state.LayerCuts;
import dev.meander.wire.Cut;
import dev.meander.wire.Evidence;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The cuts that any range knows of. Each holds for all ranges, so those that have missed a drop get it from the others. */
final class DroppedLayers {
    /** By layer, the version up to which it is deleted. */
    private final Map<String, Long> cuts = new HashMap<>();

    private LostCuts lostCuts = new LostCuts(new RangeMetas());
    private boolean underWay;

    /**
     * The revived homes must be held. Also gives them and the ground their {@link MissedState}.
     *
     * @param ofAnyAge whether rows of lagging copies are to be judged too, which may be older than any drop
     */
    CompletableFuture<Void> ask(Session session, boolean ofAnyAge) {
        RangeMetas ranges = new RangeMetas();
        return ranges.ask(session, Span.HOMES)
                .thenCompose(_ -> ranges.ask(session, Span.GROUND))
                .thenCompose(_ -> {
                    for (RecoveryReply range : ranges.in(Span.ALL)) {
                        range.getMeta().getCutsList().forEach(this::add);
                        range.getMeta().getErasedList().forEach(this::add);
                    }
                    lostCuts = new LostCuts(ranges);
                    underWay = ranges.isDropUnderWay();
                    return readOlderCuts(session, ranges, ofAnyAge)
                            .thenCompose(_ ->
                                    new MissedState(session, ranges).share(cuts.getOrDefault(LayerNames.RESTORE, 0L)));
                });
    }

    /** Of the items in the ranges, only one whose home and ground have both gone back can have missed a drop on both. */
    private CompletableFuture<Void> readOlderCuts(Session session, RangeMetas ranges, boolean ofAnyAge) {
        OptionalLong oldestMissed = ofAnyAge
                ? OptionalLong.of(0)
                : ranges.in(Span.HOMES).stream()
                        .filter(RangeMetas::isRevived)
                        .map(RecoveryReply::getMeta)
                        // A cut is no lower than the mark that any home had when it closed the layer.
                        .mapToLong(home -> home.getCutsList().stream().anyMatch(RangeMetas::isUnderWay)
                                ? 0
                                : home.getMarkWhenLost())
                        .min();
        if (oldestMissed.isEmpty()
                || !session.revived().overlaps(Span.GROUND)
                || ranges.in(Span.HOMES).stream()
                        .allMatch(home -> home.getMeta().getErasedCount() < LayerCuts.MAX_EARLIER)) {
            return completedFuture(null);
        }
        RecoveryRequest.Scan.Only only = RecoveryRequest.Scan.Only.newBuilder()
                .setCutsFrom(oldestMissed.getAsLong())
                .build();
        return EvidenceScan.run(session, Span.HOMES, () -> Span.HOMES, only, (_, page) -> {
            for (Evidence cut : page.getEvidenceList()) {
                cuts.merge(ItemName.layerOf(cut.getName()), cut.getVersion(), Math::max);
            }
        });
    }

    long highestCut() {
        return cuts.values().stream().mapToLong(Long::longValue).max().orElse(0);
    }

    boolean covers(ItemName name, long version) {
        return version <= cutOf(name);
    }

    /** The version up to which drops have deleted the item, or 0. */
    long cutOf(ItemName name) {
        return Math.max(cuts.getOrDefault(name.layer(), 0L), lostCuts.missedUpTo(name));
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** Whether nothing tells if a drop has deleted the item. */
    boolean isInDoubt(ItemName name, List<Evidence> evidence) {
        return lostCuts.mayCover(name, evidence);
    }

    /** A drop of version 2 has a cut for each home, and all of them are above its stamp. */
    private void add(Cut cut) {
        long version = cut.getRun() == 0 ? cut.getDrop().getStamp() : cut.getVersion();
        if (version != 0) {
            cuts.merge(cut.getDrop().getLayer(), version, Math::max);
        }
    }

    /** What the cuts say of the page's items. One that was put again must not be set back to before its cut. */
    List<Evidence> deletions(RecoveryReply page) {
        List<Evidence> deletions = new ArrayList<>();
        for (Evidence each : cuts.isEmpty() ? List.<Evidence>of() : page.getEvidenceList()) {
            ItemName name = ItemName.of(each.getName());
            long cut = cutOf(name);
            if (cut != 0 && (each.getVersion() <= cut || each.getKind() == Evidence.Kind.HOME)) {
                deletions.add(Evidence.newBuilder()
                        .setKind(Evidence.Kind.DELETED)
                        .setName(each.getName())
                        .setVersion(cut + 1)
                        .build());
            }
        }
        return deletions;
    }
}
