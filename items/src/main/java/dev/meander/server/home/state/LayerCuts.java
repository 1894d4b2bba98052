package dev.meander.server.home.state;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.meander.geo.Span;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.protocol.WriteRecord;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeMeta;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one home knows of the drops of layers: see {@code dev.meander.server.drop}. A cleared cut is kept for as long as a
 * receipt, to tell a repeat of a write whose receipt went with its row. The latest are kept longer, for a drop that has yet
 * to hear their counts, and for a recovery.
 */
public final class LayerCuts {
    public static final int MAX_EARLIER = 64;

    private final ListMultimap<String, Cut> byLayer = LinkedListMultimap.create();

    /** The last cut of each of the latest layers, once no write needs it any more, oldest first. */
    private final List<Cut> earlier;

    final Version2Cuts version2;

    public final LayerPolicies policies;

    public LayerCuts(RangeMeta meta) {
        earlier = new ArrayList<>(meta.getErasedList());
        meta.getCutsList().forEach(this::put);
        version2 = new Version2Cuts(this, meta);
        policies = new LayerPolicies(meta);
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return version2.describe(policies.describe(meta)).addAllCuts(all()).addAllErased(earlier);
    }

    List<Cut> all() {
        return List.copyOf(byLayer.values());
    }

    /** Those that are not cleared. */
    public List<Cut> underWay() {
        return byLayer.isEmpty()
                ? List.of()
                : byLayer.values().stream().filter(cut -> cut.getCleared() == 0).toList();
    }

    public @Nullable Cut underWay(String layer) {
        return find(layer, cut -> cut.getCleared() == 0);
    }

    /** The drop that keeps the item's layer closed to writes, if any. */
    public @Nullable Cut closing(ItemName name) {
        return byLayer.isEmpty()
                ? null
                : byLayer.get(name.layer()).stream()
                        .filter(cut -> cut.getCleared() == 0 && cut.getRun() != 0)
                        .findFirst()
                        .orElse(null);
    }

    /** Clients send a write again that is turned away like this. */
    public static Failure closed(ItemName name) {
        return Wire.failure(
                Failure.Code.NOT_SENT,
                LayerNames.CLOSED,
                "the layer " + name.layer() + " takes no writes until its drop has ended");
    }

    /** The one that a step of this drop and run belongs to. */
    @Nullable
    Cut of(Drop drop, long run) {
        return find(
                drop.getLayer(),
                cut -> cut.getRun() == run && (run != 0 || cut.getDrop().equals(drop)));
    }

    /** The one that a caller asks for, under whatever stamp. */
    public @Nullable Cut named(Drop drop) {
        return find(drop.getLayer(), cut -> cut.getDrop().getId() == drop.getId());
    }

    /** In the layer's own home: the drop itself if it has begun, or else one that was not asked for earlier. */
    public @Nullable Cut doingWorkOf(Drop drop) {
        Cut own = named(drop);
        return own != null && own.getRun() != 0
                ? own
                : find(
                        drop.getLayer(),
                        cut -> cut.getRun() != 0 && cut.getDrop().getStamp() >= drop.getStamp());
    }

    private @Nullable Cut find(String layer, Predicate<Cut> test) {
        return known(layer).filter(test).findFirst().orElse(null);
    }

    /** A late step may bring back a cut that is not the last. */
    long highestKnown(String layer) {
        return known(layer).mapToLong(Cut::getVersion).max().orElse(0);
    }

    private Stream<Cut> known(String layer) {
        return Stream.concat(
                byLayer.get(layer).stream(),
                earlier.stream().filter(cut -> cut.getDrop().getLayer().equals(layer)));
    }

    /** In place of any of the same drop. */
    void put(Cut cut) {
        remove(of(cut.getDrop(), cut.getRun()));
        byLayer.put(cut.getDrop().getLayer(), cut);
    }

    void remove(@Nullable Cut cut) {
        if (cut != null) {
            byLayer.remove(cut.getDrop().getLayer(), cut);
        }
    }

    /**
     * Takes a step that closes or cuts, and says whether it was new. In the layer's own home, only the step by which that
     * begins a drop can add one: a late step would have it run the drop again.
     *
     * @param forgotten the home has forgotten the cuts that it cleared up to this version
     */
    boolean take(DropStep step, Span home, long forgotten) {
        Drop drop = step.getDrop();
        Cut known = of(drop, step.getRun());
        boolean isNew = known != null
                ? known.getVersion() == 0 && step.getVersion() != 0
                : !home.contains(LayerNames.homeKey(drop.getLayer())) || begins(step, forgotten);
        if (isNew) {
            put(Cut.newBuilder()
                    .setDrop(drop)
                    .setRun(step.getRun())
                    .setVersion(step.getVersion())
                    .setFence(step.getFence())
                    .build());
        }
        return isNew;
    }

    private boolean begins(DropStep step, long forgotten) {
        Drop drop = step.getDrop();
        return step.hasOwnHome()
                && step.getKind() == DropStep.Kind.CLOSE
                && (step.getRestore() != 0 || !policies.protects(drop.getLayer()))
                && underWay(drop.getLayer()) == null
                && doingWorkOf(drop) == null
                && drop.getStamp() >= forgotten;
    }

    void noteProgress(DropStep step) {
        Cut cut = of(step.getDrop(), step.getRun());
        if (cut != null && cut.getCleared() == 0) {
            put(cut.toBuilder().setProgress(step.getProgress()).build());
        }
    }

    /**
     * For a recovery: the drops that have no cut yet may have ended in history that is lost. The others repeat their steps,
     * which may be lost too.
     */
    void callOffUncut() {
        all().stream()
                .filter(Cut::hasProgress)
                .forEach(cut -> put(cut.toBuilder().clearProgress().build()));
        all().stream().filter(cut -> cut.getRun() != 0 && cut.getVersion() == 0).forEach(this::remove);
    }

    /** Describes the right part of a split. A count of items stays with one part: the layer's own, or else the left. */
    RangeMeta.Builder splitOff(Span right, RangeMeta.Builder meta) {
        Predicate<Cut> countMoves = cut -> cut.getRun() != 0
                && right.contains(LayerNames.homeKey(cut.getDrop().getLayer()));
        policies.splitOff(right, meta);
        meta.clearCuts().addAllCuts(Lists.transform(all(), cut -> countedIf(countMoves.test(cut), cut)));
        meta.clearErased().addAllErased(Lists.transform(earlier, cut -> countedIf(countMoves.test(cut), cut)));
        all().stream().filter(countMoves).forEach(cut -> put(countedIf(false, cut)));
        earlier.replaceAll(cut -> countedIf(!countMoves.test(cut), cut));
        return meta;
    }

    private static Cut countedIf(boolean counted, Cut cut) {
        return counted ? cut : cut.toBuilder().clearDeleted().build();
    }

    /** Whether a drop has deleted this version of the item. */
    public boolean covers(ItemName name, long version) {
        long cut = upTo(name);
        return cut != 0 && version <= cut;
    }

    /** The highest version that a drop has deleted in the item's layer, or 0. */
    public long upTo(ItemName name) {
        return byLayer.isEmpty() ? 0 : upTo(name.layer());
    }

    public long upTo(String layer) {
        return byLayer.get(layer).stream().mapToLong(Cut::getVersion).max().orElse(0);
    }

    /**
     * For a cut that is about to be cleared, at this time. If the layer has hardly been open since the drop before it, retries
     * that were held up by that one may still be waiting, so it keeps the same receipts.
     */
    Cut reopening(Cut cut, long clock) {
        long upTo = byLayer.get(cut.getDrop().getLayer()).stream()
                .filter(before -> before.getReopened() != 0 && before.getReopened() >= outdatesBelow(cut))
                .mapToLong(Cut::getReceiptsCleared)
                .reduce(outdatesBelow(cut), Math::min);
        return cut.toBuilder().setReopened(clock).setReceiptsCleared(upTo).build();
    }

    /** The receipts of the dropped rows go with them up to this version, and later ones expire as usual. */
    static long clearsReceiptsUpTo(Cut cut) {
        return cut.getReopened() == 0 ? outdatesBelow(cut) : cut.getReceiptsCleared();
    }

    /** Whether drops keep a write of this stamp out until it is forgotten, and have left it any receipt that it had. */
    boolean voids(ItemName name, long stamp) {
        List<Cut> cuts = byLayer.get(name.layer());
        return cuts.stream().anyMatch(cut -> stamp < Math.min(cut.getCleared(), outdatesBelow(cut)))
                && cuts.stream().allMatch(cut -> stamp >= clearsReceiptsUpTo(cut));
    }

    private static long outdatesBelow(Cut cut) {
        return cut.getDrop().getStamp() - Clocks.DROP_GRACE_MICROS;
    }

    /** Whether a write of this stamp is from before a drop, which it would outlive, and which may have cleared its receipt. */
    boolean outdates(ItemName name, long stamp) {
        return !byLayer.isEmpty()
                && byLayer.get(name.layer()).stream()
                        .filter(cut -> cut.getCleared() != 0 || Version2Cuts.outdatesAtOnce(cut))
                        .anyMatch(cut -> stamp < outdatesBelow(cut));
    }

    /** Whether another caller has asked for a drop of the layer after the write's fence. See {@link WriteFence}. */
    boolean overtakes(ItemName name, WriteRecord write) {
        return !byLayer.isEmpty()
                && byLayer.get(name.layer()).stream()
                        .map(Cut::getDrop)
                        .anyMatch(drop -> drop.getStamp() > write.fence() && drop.getCaller() != write.caller());
    }

    /** Whether no drop stands against a bulk insert of this stamp. */
    boolean admitsInsert(ItemName name, long stamp) {
        return closing(name) == null && !outdates(name, stamp);
    }

    /** A late step may have brought back a cut from before the one that is kept. */
    private void keep(Cut cut) {
        String layer = cut.getDrop().getLayer();
        earlier.removeIf(old -> old.getDrop().getLayer().equals(layer) && old.getVersion() < cut.getVersion());
        if (earlier.stream().noneMatch(old -> old.getDrop().getLayer().equals(layer))) {
            earlier.add(cut);
        }
        if (earlier.size() > MAX_EARLIER) {
            earlier.removeFirst();
        }
    }

    /** The home has forgotten its receipts up to this version. */
    void forget(long version) {
        for (Cut cut : all()) {
            if (cut.getCleared() != 0 && cut.getCleared() <= version) {
                remove(cut);
                if (cut.getRun() == 0) {
                    version2.forgot(cut);
                } else {
                    keep(cut);
                }
            }
        }
    }
}
