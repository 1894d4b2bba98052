package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.Evidence;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The drops that are under way, and that no home vouches for as the first, since that one was revived. Each may have ended
 * in the history that is lost, so it may take only what was surely written before its end.
 */
final class UnfinishedDrops {
    private final Set<Drop> drops = new LinkedHashSet<>();

    /** What each home has said, by its first key. */
    private final NavigableMap<Key, RecoveryReply> homes = new TreeMap<>();

    /** Every home must be held. */
    CompletableFuture<Void> ask(Session session) {
        Set<Drop> vouched = new HashSet<>();
        return session.walk(Span.HOMES, rest -> {
                    RecoveryRequest.Scan.Builder noRows = RecoveryRequest.Scan.newBuilder()
                            .setEnd(Wire.of(rest.start()))
                            .setHomes(Wire.of(Span.HOMES));
                    return session.askLeader(
                                    rest.start(), RecoveryRequest.newBuilder().setScan(noRows))
                            .thenApply(page -> {
                                homes.put(rest.start(), page);
                                page.getUnfinishedList()
                                        .forEach(cut -> (cut.getFirst() ? vouched : drops).add(cut.getDrop()));
                                return Wire.span(page.getRange().getRange()).end();
                            });
                })
                .thenRun(() -> drops.removeAll(vouched));
    }

    /** For revived homes, before they serve again: a patch would lift its item above the cut. */
    List<DropStep> backdatedCuts() {
        return drops.stream()
                .map(drop -> DropStep.newBuilder()
                        .setDrop(drop)
                        .setTracked(true)
                        .setBackdated(true)
                        .setEndsRestore(drop.getLayer().equals(LayerNames.RESTORE))
                        .build())
                .toList();
    }

    /**
     * Of the page's items, those that a drop takes though they are newer than all that their homes know, and so than a
     * backdated cut. No drop ends before all ground has erased it, so ground that has not holds nothing from after its end.
     */
    List<Evidence> deletions(RecoveryReply page, boolean revived) {
        long erased = revived ? page.getErasedDropWhenLost() : page.getErasedDrop();
        List<Drop> unerased =
                drops.stream().filter(drop -> drop.getStamp() > erased).toList();
        return page.getEvidenceList().stream()
                .filter(item -> !unerased.isEmpty() && item.getKind() == Evidence.Kind.ITEM)
                // What lies above the floor was not in the copy: an interrupted run has put it there.
                .filter(item -> !revived || item.getVersion() <= page.getMark())
                .filter(item -> unerased.stream().anyMatch(drop -> escapes(item, drop)))
                .map(item -> Evidence.newBuilder()
                        .setKind(Evidence.Kind.DELETED)
                        .setName(item.getName())
                        .setVersion(item.getVersion() + 1)
                        .build())
                .toList();
    }

    /** A home that has its cut has had its turn, and what is newer may stay. */
    private boolean escapes(Evidence item, Drop drop) {
        ItemName name = ItemName.of(item.getName());
        RecoveryReply home = requireNonNull(homes.floorEntry(name.homeKey())).getValue();
        return name.layer().equals(drop.getLayer())
                && item.getVersion() > home.getMark()
                && home.getUnfinishedList().stream()
                        .noneMatch(cut -> cut.getDrop().equals(drop));
    }
}
