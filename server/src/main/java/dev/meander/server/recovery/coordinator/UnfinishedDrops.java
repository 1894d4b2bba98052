package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.home.LayerCuts;
import dev.meander.server.range.Erasures;
import dev.meander.wire.Copy;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.Evidence;
import dev.meander.wire.HomeMend;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The drops that revived ranges have yet to finish. Some are under way, and no home vouches for them as the first, since
 * that one was revived. Others have got further on other ranges than in the copies. Each may have ended in the history
 * that is lost, so it may take only what was surely written before its end.
 */
final class UnfinishedDrops {
    private final List<Copy> damagedHomes;
    private final RangeMetas ranges = new RangeMetas();
    private final Set<Drop> underWay = new LinkedHashSet<>();

    /** By layer, those that some ground has erased or some home has cleared. */
    private final Multimap<String, Drop> erased = LinkedHashMultimap.create();

    /** Of those, the ones of which every home that has had a cut keeps a trace. */
    private final Set<Drop> tracked = new HashSet<>();

    private final Map<Drop, Boolean> notEnded = new HashMap<>();

    /** For each home's reply, by layer. */
    private final IdentityHashMap<RecoveryReply, Map<String, Missed>> missed = new IdentityHashMap<>();

    /**
     * What the erased drops of one layer mean for one revived home.
     *
     * @param upTo they have deleted every version up to this
     * @param unseen those that its copy had surely not cut for
     */
    private record Missed(long upTo, List<Drop> unseen) {}

    /**
     * What a home, or the copies that it has taken the place of, can tell of its cuts.
     *
     * @param mark it knows nothing of later versions
     * @param forgottenDrop it may have forgotten drops up to this stamp
     */
    private record Memory(List<Cut> cuts, long mark, long forgottenDrop) {}

    /** @param damagedHomes see {@link Harms#damagedHomes} */
    UnfinishedDrops(List<Copy> damagedHomes) {
        this.damagedHomes = damagedHomes;
    }

    /** Every home must be held. Also tells the revived ones of the restores that they have missed. */
    CompletableFuture<Void> ask(Session session) {
        return ranges.ask(session, Span.HOMES).thenCompose(_ -> {
            Set<Drop> vouched = new HashSet<>();
            for (RecoveryReply home : ranges.in(Span.HOMES)) {
                home.getUnfinishedList().forEach(cut -> (cut.getFirst() ? vouched : underWay).add(cut.getDrop()));
                home.getMeta().getCutsList().stream()
                        .filter(cut -> cut.getCleared() != 0)
                        .forEach(this::addErased);
            }
            underWay.removeAll(vouched);
            return ranges.ask(session, Span.GROUND)
                    .thenRun(() -> ranges.in(Span.GROUND)
                            .forEach(ground -> ground.getMeta().getErasedList().forEach(this::addErased)))
                    .thenCompose(_ -> shareRestores(session));
        });
    }

    private void addErased(Cut cut) {
        erased.put(cut.getDrop().getLayer(), cut.getDrop());
        if (cut.getFirst()) {
            tracked.add(cut.getDrop());
        }
    }

    /** A restore ends with a drop. One that is open only in a copy may have ended since, so it is not passed on. */
    private CompletableFuture<Void> shareRestores(Session session) {
        long open = 0;
        long ended = erased.get(LayerNames.RESTORE).stream()
                .mapToLong(Drop::getStamp)
                .max()
                .orElse(0);
        for (RecoveryReply home : ranges.in(Span.HOMES)) {
            open = Math.max(
                    open, RangeMetas.isRevived(home) ? 0 : home.getMeta().getRestoreOpen());
            ended = Math.max(ended, home.getMeta().getRestoreEnded());
        }
        return open == 0 && ended == 0
                ? completedFuture(null)
                : session.toEachLeader(
                        Span.HOMES,
                        RecoveryRequest.newBuilder()
                                .setMend(HomeMend.newBuilder()
                                        .setRestoreOpen(open)
                                        .setRestoreEnded(ended)));
    }

    /** For revived homes, before they serve again: a patch would lift its item above the cut. */
    List<DropStep> backdatedCuts() {
        return underWay.stream()
                .map(drop -> DropStep.newBuilder()
                        .setDrop(drop)
                        .setTracked(true)
                        .setBackdated(true)
                        .setEndsRestore(drop.getLayer().equals(LayerNames.RESTORE))
                        .build())
                .toList();
    }

    /** What the drops say of the page's items. */
    List<Evidence> deletions(RecoveryReply page, boolean revived) {
        List<Evidence> deletions = new ArrayList<>();
        if (underWay.isEmpty() && erased.isEmpty()) {
            return deletions;
        }
        // What lies above the floor was not in the copy: an interrupted run has put it there.
        Predicate<Evidence> inCopy =
                each -> each.getKind() == Evidence.Kind.ITEM && (!revived || each.getVersion() <= page.getMark());
        IdentityHashMap<RecoveryReply, Long> newestByHome = new IdentityHashMap<>();
        page.getEvidenceList().stream()
                .filter(inCopy)
                .forEach(each -> newestByHome.merge(
                        ranges.at(ItemName.of(each.getName()).homeKey()), each.getVersion(), Math::max));
        for (Evidence each : page.getEvidenceList()) {
            ItemName name = ItemName.of(each.getName());
            RecoveryReply home = ranges.at(name.homeKey());
            Missed drops = missedBy(home, name.layer());
            long upTo = Math.max(drops.upTo, cutWhenDamaged(name));
            if (inCopy.test(each) && escapes(each, memoryOf(name, newestByHome), drops.unseen, revived)) {
                deletions.add(deletion(each, each.getVersion()));
            } else if (upTo != 0 && (each.getVersion() <= upTo || each.getKind() == Evidence.Kind.HOME)) {
                // An item that was put again must not be set back to before the drop.
                deletions.add(deletion(each, upTo));
            }
        }
        return deletions;
    }

    /** The highest version that these drops had cut in a damaged copy of the item's home. */
    private long cutWhenDamaged(ItemName name) {
        return damagedCopiesOf(name).stream()
                .flatMap(copy -> copy.getCutsList().stream())
                .filter(cut -> cut.getDrop().getLayer().equals(name.layer()))
                .filter(cut -> underWay.contains(cut.getDrop()) || erased.containsEntry(name.layer(), cut.getDrop()))
                .mapToLong(Cut::getVersion)
                .max()
                .orElse(0);
    }

    /** Those that the item's present home has taken the place of. An earlier one may have cut since. */
    private List<Copy> damagedCopiesOf(ItemName name) {
        long epoch = Ids.epochOf(ranges.at(name.homeKey()).getRange().getRange().getGeneration());
        return damagedHomes.stream()
                .filter(copy -> Wire.span(copy.getRange()).contains(name.homeKey()))
                .filter(copy -> Ids.epochOf(copy.getGeneration()) == epoch)
                .toList();
    }

    private Missed missedBy(RecoveryReply home, String layer) {
        if (!RangeMetas.isRevived(home) || !erased.containsKey(layer)) {
            return new Missed(0, List.of());
        }
        return missed.computeIfAbsent(home, _ -> new HashMap<>()).computeIfAbsent(layer, _ -> {
            RangeMeta meta = home.getMeta();
            // A home that has begun empty tells nothing.
            List<Drop> unseen = erased.get(layer).stream()
                    .filter(drop -> meta.getMarkWhenLost() != 0 && tracked.contains(drop))
                    .filter(new LayerCuts(meta)::wasNewWhenLost)
                    .toList();
            long stamp =
                    erased.get(layer).stream().mapToLong(Drop::getStamp).max().orElseThrow();
            return new Missed(Math.max(stamp, unseen.isEmpty() ? 0 : meta.getMarkWhenLost()), unseen);
        });
    }

    /** Null for a home that has begun empty, with no damaged copy to tell of it. */
    private @Nullable Memory memoryOf(ItemName name, IdentityHashMap<RecoveryReply, Long> newestByHome) {
        RecoveryReply home = ranges.at(name.homeKey());
        RangeMeta meta = home.getMeta();
        if (!RangeMetas.isRevived(home) || meta.getMarkWhenLost() != 0) {
            // A cut is cleared under a higher version than any that the home gave to a row of unerased ground.
            boolean forgotSince = newestByHome.getOrDefault(home, 0L) < meta.getForgotten();
            return new Memory(
                    meta.getCutsList(),
                    RangeMetas.isRevived(home) ? meta.getMarkWhenLost() : Long.MAX_VALUE,
                    forgotSince ? meta.getForgottenDrop() : 0);
        }
        List<Copy> copies = damagedCopiesOf(name);
        if (copies.isEmpty()) {
            return null;
        }
        List<Cut> cuts = new ArrayList<>(meta.getCutsList());
        copies.forEach(copy -> cuts.addAll(copy.getCutsList()));
        return new Memory(
                cuts,
                copies.stream().mapToLong(Copy::getMark).max().orElseThrow(),
                copies.stream().mapToLong(Copy::getForgottenDrop).max().orElseThrow());
    }

    /**
     * Whether a drop takes the item though a backdated cut may be too low for it. No drop ends before all ground has erased
     * it, so ground that has not holds nothing from after its end. But a home that has its cut has had its turn, and what
     * is newer stays. If the drop may have ended, and so have spared the item, the home must surely have had no cut yet.
     */
    private boolean escapes(Evidence item, @Nullable Memory home, List<Drop> unseen, boolean revived) {
        if (home == null) {
            return false;
        }
        ItemName name = ItemName.of(item.getName());
        Key key = name.groundKey(item.getCell());
        RangeMeta ground = ranges.at(key).getMeta();
        return Stream.concat(underWay.stream(), unseen.stream())
                .filter(drop -> drop.getLayer().equals(name.layer())
                        && !Erasures.lacking(ground, revived, drop, Span.of(key))
                                .isEmpty())
                .filter(drop ->
                        home.cuts.stream().noneMatch(cut -> cut.getDrop().equals(drop)))
                .anyMatch(drop ->
                        hasNotEnded(drop) || (item.getVersion() <= home.mark && drop.getStamp() > home.forgottenDrop));
    }

    /** Whether some ground that has lost no history has yet to erase it. */
    private boolean hasNotEnded(Drop drop) {
        return notEnded.computeIfAbsent(
                drop,
                _ -> ranges.in(Span.GROUND).stream()
                        .filter(ground -> !RangeMetas.isRevived(ground))
                        .anyMatch(ground -> !Erasures.lacking(
                                        ground.getMeta(),
                                        false,
                                        drop,
                                        Wire.span(ground.getRange().getRange()))
                                .isEmpty()));
    }

    private static Evidence deletion(Evidence of, long upTo) {
        return Evidence.newBuilder()
                .setKind(Evidence.Kind.DELETED)
                .setName(of.getName())
                .setVersion(upTo + 1)
                .build();
    }
}
