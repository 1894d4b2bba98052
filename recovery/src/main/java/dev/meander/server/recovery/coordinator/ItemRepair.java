package dev.meander.server.recovery.coordinator;

import dev.meander.geo.Key;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.server.ground.StepService;
import dev.meander.server.home.state.HomeRow;
import dev.meander.wire.Change;
import dev.meander.wire.Evidence;
import dev.meander.wire.Place;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How one item's home and the ground are made to agree. The highest version of which a copy is left wins, unless the
 * item is known to have been deleted since. Taking any of the steps leaves the winner the same, so a run that was
 * interrupted comes to the same verdict.
 *
 * @param departures remove the rows that lose; to be taken before the home is changed
 * @param row what the home must say instead, with the cell {@link HomeRow#NOWHERE} for no item;  null if it is right
 * @param wanted unless the harm is none: the lowest version that would be better than what is left
 */
record ItemRepair(List<Change> departures, @Nullable Place row, Harm harm, long wanted) {
    /** What became of the last write that the home or a note knew of. */
    enum Harm {
        NONE,
        /** Only an older version is left. */
        SET_BACK,
        /** No copy is left. */
        LOST,
        /** It is not in the cluster, and nothing tells whether it was deleted or lost. */
        UNSURE
    }

    /** False also for an item that only a note remembers. */
    boolean changesAnything() {
        return row != null || !departures.isEmpty();
    }

    /**
     * @param evidence all that is said of one name
     * @param homeMark its home knows every change up to this version
     * @param revived the keys whose ranges may have gone back in time
     */
    static ItemRepair of(List<Evidence> evidence, long homeMark, SpanSet revived) {
        ItemName name = ItemName.of(evidence.getFirst().getName());
        Evidence home = newest(evidence, Evidence.Kind.HOME);
        List<Evidence> items = itemsOf(evidence);
        if (home != null
                && home.hasPending()
                && home.getVersion() == latest(evidence)
                && canFinish(name, home.getPending(), items, revived)) {
            return new ItemRepair(clearWayFor(home.getPending(), items), null, Harm.NONE, 0);
        }
        return withoutPending(evidence, homeMark, revived);
    }

    /** Likewise, but that the home's pending change is called off. */
    static ItemRepair withoutPending(List<Evidence> evidence, long homeMark, SpanSet revived) {
        ItemName name = ItemName.of(evidence.getFirst().getName());
        Evidence home = newest(evidence, Evidence.Kind.HOME);
        Evidence best = newest(evidence, Evidence.Kind.ITEM);
        List<Evidence> items = itemsOf(evidence);
        long latest = latest(evidence);
        Evidence note = newest(evidence, Evidence.Kind.DELETED);
        long deleted = note == null ? 0 : note.getVersion();
        boolean listed = isListed(evidence);
        if (home != null && !listed) {
            deleted = Math.max(deleted, home.getVersion());
        }
        if (!listed && (best == null || revived.contains(name.groundKey(best.getCell())))) {
            // A home knows every version up to its mark. If it has no such item, the ground has missed a delete.
            deleted = Math.max(deleted, homeMark + 1);
        }
        Evidence winner = best != null && best.getVersion() >= deleted ? best : null;
        List<Change> departures = items.stream()
                .filter(item -> !item.equals(winner))
                .map(item -> departure(item, winner))
                .toList();
        Place row = Place.newBuilder()
                .setName(name.toWire())
                .setCell(winner == null ? HomeRow.NOWHERE : winner.getCell())
                .setVersion(winner == null ? latest : winner.getVersion())
                .setDeadlineMs(winner == null ? 0 : winner.getDeadlineMs())
                .build();
        boolean right = home == null
                ? winner == null
                : !home.hasPending()
                        && home.getCell() == row.getCell()
                        && (winner == null || home.getVersion() == row.getVersion());
        // If the home has gone back and the ground has not, it is the home that has missed a delete.
        boolean deletedSince = deleted >= latest
                || (home != null
                        && latest == home.getVersion()
                        && revived.contains(name.homeKey())
                        && !revived.contains(name.groundKey(home.getCell())));
        Harm harm = winner == null
                ? deletedSince ? Harm.NONE : Harm.LOST
                : winner.getVersion() < latest ? Harm.SET_BACK : Harm.NONE;
        return new ItemRepair(departures, right ? null : row, harm, winner == null ? deleted : winner.getVersion() + 1);
    }

    /** The same steps. If they keep the item, it counts as set back. */
    ItemRepair mayHaveMissedDelete(List<Evidence> evidence) {
        return keeps(evidence) && harm == Harm.NONE
                ? new ItemRepair(departures, row, Harm.SET_BACK, Long.MAX_VALUE)
                : this;
    }

    /** The same steps, for an item of which lost ground may have had a later row. */
    ItemRepair mayHaveMissedWrite(List<Evidence> evidence) {
        return harm == Harm.NONE
                ? new ItemRepair(departures, row, keeps(evidence) ? Harm.SET_BACK : Harm.UNSURE, wanted)
                : this;
    }

    private boolean keeps(List<Evidence> evidence) {
        return row == null ? isListed(evidence) : row.getCell() != HomeRow.NOWHERE;
    }

    /** Whether the item's home says that it exists. */
    static boolean isListed(List<Evidence> evidence) {
        Evidence home = newest(evidence, Evidence.Kind.HOME);
        return home != null && home.getCell() != HomeRow.NOWHERE;
    }

    /**
     * The note whose kept row may be better than what is left, if there is one.
     *
     * @param forgotten the highest version of a note that may have been forgotten at a key of the ground
     */
    @Nullable
    Place keptRow(List<Evidence> evidence, ToLongFunction<Key> forgotten) {
        Evidence note = evidence.stream()
                .filter(Evidence::hasKeptAt)
                .max(Comparator.comparingLong(Evidence::getVersion))
                .orElse(null);
        if ((!isListed(evidence) && harm != Harm.LOST) || note == null || note.getVersion() <= wanted) {
            return null;
        }
        boolean gone = row != null && row.getCell() == HomeRow.NOWHERE;
        // Ground that has forgotten later notes did get the item, and may have forgotten its delete too.
        boolean outlived =
                forgotten.applyAsLong(ItemName.of(note.getName()).groundKey(note.getCell())) >= note.getVersion();
        return outlived || (harm == Harm.NONE && !gone)
                ? null
                : Place.newBuilder()
                        .setName(note.getName())
                        .setCell(note.getKeptAt())
                        .setVersion(note.getVersion())
                        .build();
    }

    /**
     * A patch is only part of an item. Unless it has arrived, it needs the rest where it starts, and at the version that it
     * changes. If it does not name that, only ground that has not gone back is sure to have it.
     */
    private static boolean canFinish(ItemName name, Change pending, List<Evidence> items, SpanSet revived) {
        long start = StepService.cellOf(pending);
        boolean judgeable = pending.getBase() != 0 || !revived.contains(name.groundKey(start));
        return !pending.hasPatch()
                || items.stream()
                        .anyMatch(item -> item.getVersion() < pending.getVersion()
                                ? judgeable && item.getCell() == start && item.getVersion() >= pending.getBase()
                                : item.getCell() == pending.getCell());
    }

    /** The home finishes a pending change by itself, which takes care of the rows at its two keys. */
    private static List<Change> clearWayFor(Change pending, List<Evidence> items) {
        return items.stream()
                .filter(item -> !(pending.hasOrigin() && item.getCell() == pending.getOrigin()))
                .filter(item -> !(pending.getArrive()
                        && item.getCell() == pending.getCell()
                        && (!pending.getFresh() || item.getVersion() == pending.getVersion())))
                .map(item -> departure(item, null))
                .toList();
    }

    /** It leaves a note that leads to the winner, so a query that is running finds the item. */
    private static Change departure(Evidence stray, @Nullable Evidence winner) {
        Change.Builder step = Change.newBuilder().setName(stray.getName()).setOrigin(stray.getCell());
        if (winner == null) {
            return step.setVersion(stray.getVersion() + 1).setDeleted(true).build();
        }
        return step.setVersion(Math.max(winner.getVersion(), stray.getVersion() + 1))
                .setCell(winner.getCell())
                .setLat(winner.getLat())
                .setLon(winner.getLon())
                .build();
    }

    private static List<Evidence> itemsOf(List<Evidence> evidence) {
        return evidence.stream()
                .filter(each -> each.getKind() == Evidence.Kind.ITEM)
                .toList();
    }

    private static long latest(List<Evidence> evidence) {
        return evidence.stream().mapToLong(Evidence::getVersion).max().orElseThrow();
    }

    private static @Nullable Evidence newest(List<Evidence> evidence, Evidence.Kind kind) {
        return evidence.stream()
                .filter(each -> each.getKind() == kind)
                .max(Comparator.comparingLong(Evidence::getVersion))
                .orElse(null);
    }
}
