package dev.meander.server.recovery.coordinator;

import dev.meander.geo.Key;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.recovery.EvidenceOrder;
import dev.meander.wire.Change;
import dev.meander.wire.Evidence;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pending change of a revived home that must not be carried out. The home's copy may lag by any time, so a change stands
 * only if both of these are proven.
 *
 * <ul>
 *   <li><b>It was committed.</b> The home's mark has reached it, or the ground has one of its steps. A deposed leader logs
 *       old requests under the present clock, so the version of any other change says nothing of its place among the writes.
 *   <li><b>The ground would remember its successor.</b> Ground that has forgotten later notes may have taken it, and then a
 *       delete.
 * </ul>
 *
 * @param evidence all that is said of the item, with the home's row as it would be without a change under way
 * @param inDoubt whether lost ground may have had a saved write of the item that nothing else tells of
 * @param mayBeLastRow whether that may be this change, and it has the whole item
 * @param mayBeDeleted whether the ground may have taken it, and forgotten the item's delete
 */
record LeftOutChange(
        long version, List<Evidence> evidence, boolean inDoubt, boolean mayBeLastRow, boolean mayBeDeleted) {
    /** Stands for the version of a row that a change has replaced, which only a patch names. */
    private static final long UNKNOWN_VERSION = 1;

    /**
     * Null if the home has no pending change of the item, or one that stands.
     *
     * @param evidence all that is said of an item whose home is revived
     * @param markAt a home's mark, or the highest version of a note that the ground may have forgotten
     * @param behind the ground that may lack saved writes
     */
    static @Nullable LeftOutChange of(List<Evidence> evidence, ToLongFunction<Key> markAt, SpanSet behind) {
        Evidence home = evidence.stream().filter(Evidence::hasPending).findAny().orElse(null);
        if (home == null) {
            return null;
        }
        ItemName name = ItemName.of(home.getName());
        Change change = home.getPending();
        long version = change.getVersion();
        long mark = markAt.applyAsLong(name.homeKey());
        List<Evidence> ground =
                evidence.stream().filter(each -> !each.equals(home)).toList();
        List<Evidence> items = ground.stream()
                .filter(each -> each.getKind() == Evidence.Kind.ITEM)
                .toList();
        boolean begun = ground.stream().anyMatch(each -> isStepOf(change, each));
        boolean outlived = change.getArrive()
                && markAt.applyAsLong(name.groundKey(change.getCell())) >= version
                && items.stream().noneMatch(item -> item.getVersion() >= version);
        if (begun) {
            return outlived ? new LeftOutChange(version, evidence, false, false, true) : null;
        }
        if (!outlived && !EvidenceOrder.mayBeUncommitted(home, mark)) {
            return null;
        }
        long before = change.getFresh() ? HomeRow.NOWHERE : change.hasOrigin() ? change.getOrigin() : change.getCell();
        Evidence former = home.toBuilder()
                .setCell(before)
                .setVersion(Math.max(UNKNOWN_VERSION, change.getBase()))
                .build();
        // A row above the mark is of a write that the copy has missed: a later one, or the one that took this one's
        // place.
        boolean settled = ground.stream().anyMatch(each -> each.getVersion() > version)
                || items.stream()
                        .anyMatch(item -> item.getVersion() > mark || !behind.contains(name.groundKey(item.getCell())));
        boolean arrivesBehind = change.getArrive() && behind.contains(name.groundKey(change.getCell()));
        boolean wasBehind = before != HomeRow.NOWHERE && behind.contains(name.groundKey(before));
        boolean inDoubt = !settled && (!items.isEmpty() || arrivesBehind || (wasBehind && change.getArrive()));
        return new LeftOutChange(
                version,
                Stream.concat(Stream.of(former), ground.stream()).toList(),
                inDoubt,
                inDoubt && !change.hasPatch() && (arrivesBehind || outlived),
                outlived && !settled);
    }

    private static boolean isStepOf(Change change, Evidence ground) {
        return ground.getVersion() == change.getVersion()
                && (ground.getKind() == Evidence.Kind.DELETED
                        ? change.getDeleted()
                        : change.getArrive() && ground.getCell() == change.getCell());
    }
}
