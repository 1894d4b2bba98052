package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.SortedSetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.reconfig.Barriers;
import dev.meander.wire.Copy;
import dev.meander.wire.DiskState;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RecoveryReply.Survey;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether a plan takes some range from a disk that has gone back in time, and if so whether all ranges are of one moment.
 * A range whose best copy only lags, or has no copy, has had an ordinary loss of its majority.
 *
 * @param barrier the one whose mark all ranges have, if some come from restored disks; otherwise 0
 * @param misfit why the recovery would be a <em>salvage</em>, which may lose or bring back any item that was written between
 *     the moments; empty if it is none
 */
public record RestoredDisks(long barrier, String misfit) {
    static final RestoredDisks NONE = new RestoredDisks(0, "");
    private static final int NAMED = 8;

    public boolean needSalvage() {
        return !misfit.isEmpty();
    }

    static RestoredDisks of(Census census, Plan plan) {
        // The control range is founded from no copy.
        List<Plan.Revival> revivals = plan.revivals().stream()
                .filter(revival -> !revival.copies().isEmpty() && !Span.CONTROL.overlaps(revival.span()))
                .toList();
        if (revivals.stream().noneMatch(revival -> restsOnRestored(revival, census))) {
            return NONE;
        }
        SortedSetMultimap<Long, String> holders = TreeMultimap.create();
        for (Plan.Revival revival : revivals) {
            Copy best = revival.copies().getFirst();
            addMark(partAt(revival.span().start(), best), best, census, holders);
        }
        census.leaders().stream()
                .filter(leader -> !plan.lost().overlaps(Wire.span(leader.getRange())))
                .forEach(leader -> addMark(leader.getRange(), leader, census, holders));
        if (holders.keySet().size() <= 1 && !holders.containsKey(0L)) {
            return new RestoredDisks(holders.keySet().stream().findAny().orElse(0L), "");
        }
        if (holders.keySet().size() == 1) {
            return new RestoredDisks(
                    0, "disks have been restored from copies that were made without `meander snapshot begin`");
        }
        return new RestoredDisks(
                0,
                holders.asMap().entrySet().stream()
                        .map(mark -> "of " + (mark.getKey() == 0 ? "no barrier" : "barrier " + mark.getKey()) + " on "
                                + some(mark.getValue()))
                        .collect(joining(
                                "; ", "disks have been restored, and the newest copies of the ranges are ", "")));
    }

    /** Throws if it needs a salvage. */
    void requireFit() {
        if (needSalvage()) {
            throw new RecoveryException(
                    Failure.Code.CONFLICT,
                    misfit + ". Restore every disk from the snapshots of one barrier, or restore a backup. If there"
                            + " is neither, --salvage takes what these disks have");
        }
    }

    /** What an interrupted run has founded has been judged by that run. */
    private static void addMark(
            RangeDescriptor range, Copy copy, Census census, SortedSetMultimap<Long, String> holders) {
        if (!range.getRevived() && RangeKind.of(range) != RangeKind.CONTROL) {
            holders.put(Barriers.markOf(range), surveyOf(copy, census).getSelf().getName());
        }
    }

    private static RangeDescriptor partAt(Key key, Copy copy) {
        return copy.getPartsList().stream()
                .filter(part -> Wire.span(part).contains(key))
                .findFirst()
                .orElseThrow();
    }

    /** Of copies with equal logs any may count as the best. */
    private static boolean restsOnRestored(Plan.Revival revival, Census census) {
        Copy best = revival.copies().getFirst();
        return revival.copies().stream()
                .filter(copy -> copy.getRange().getId() == best.getRange().getId()
                        && copy.getLastTerm() == best.getLastTerm()
                        && copy.getLastIndex() == best.getLastIndex())
                .allMatch(copy -> isRestored(copy, census));
    }

    /** Nobody can prove the last of several restored disks old. It is known by the others, and by the lack of a witness. */
    private static boolean isRestored(Copy copy, Census census) {
        Survey server = surveyOf(copy, census);
        if (!copy.getFolder().isEmpty()) {
            return server.getRestoredFoldersList().contains(copy.getFolder());
        }
        return isProvedRestored(server)
                || (server.getDisk().getAmongOldCopies()
                        && Stream.concat(census.answers().values().stream(), census.returned().values().stream())
                                .anyMatch(RestoredDisks::isProvedRestored));
    }

    /** A damaged log makes a disk outdated too. */
    private static boolean isProvedRestored(Survey server) {
        return server.getDisk().getVerdict() == DiskState.Verdict.OUTDATED
                && !server.getDisk().getLostWrites();
    }

    private static Survey surveyOf(Copy copy, Census census) {
        Survey answer = census.answers().get(copy.getNode());
        return answer != null ? answer : requireNonNull(census.returned().get(copy.getNode()));
    }

    private static String some(Collection<String> names) {
        return names.stream().limit(NAMED).collect(joining(", "))
                + (names.size() > NAMED ? " and " + (names.size() - NAMED) + " more" : "");
    }
}
