package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers one run's {@link Findings}. */
final class Report {
    final DamageLists damageLists;

    /** By the run's first plan. Its fences change what the servers say of their disks. */
    RestoredDisks restored = RestoredDisks.NONE;

    /** Of the run's first plan. */
    String code = "";

    private final Session session;
    private final UnsureFile file;
    /** The versions of the rows in the file. The comparison may find again what was saved before it. */
    private final Map<ItemName, Long> saved = new HashMap<>();

    private final Set<String> givenUp = new TreeSet<>();
    private List<Findings.LostRange> lost = List.of();
    private List<Findings.LostRange> lostEarlier = List.of();
    private List<String> unreadable = List.of();
    private boolean unfinished;
    private long disagreements;

    Report(Session session, UnsureFile file) {
        this.file = file;
        this.session = session;
        this.damageLists = new DamageLists(losses -> session.leaveWith(
                session.answering(), RecoveryRequest.newBuilder().setLosses(losses)));
    }

    /** A later plan takes the place of an earlier one, but what that one gave up stays given up. */
    void examined(Census census, Plan plan, boolean anyHeld) {
        Map<Long, Survey> servers = census.everyone();
        unfinished |= anyHeld;
        plan.givenUp().forEach(node -> givenUp.add(session.nameOf(node)));
        lost = plan.revivals().stream()
                .map(revival -> describe(revival, census, servers))
                .toList();
        unreadable = census.answers().values().stream()
                .flatMap(survey -> survey.getUnreadableList().stream()
                        .map(folder -> survey.getSelf().getName() + ": " + folder))
                .toList();
    }

    /** This run has begun that one again, and its plans lack what that one had done. */
    void continueFrom(Report earlier) {
        givenUp.addAll(earlier.givenUp);
        lostEarlier = earlier.allLost();
    }

    private List<Findings.LostRange> allLost() {
        SpanSet stillLost = new SpanSet();
        lost.forEach(range -> stillLost.add(range.span()));
        return Stream.concat(lostEarlier.stream().filter(range -> !stillLost.overlaps(range.span())), lost.stream())
                .toList();
    }

    void foundUnfinished(boolean found) {
        unfinished |= found;
    }

    void audited(long count) {
        disagreements = count;
    }

    long disagreements() {
        return disagreements;
    }

    void mended(ItemName name, ItemRepair.Harm harm) {
        disagreements++;
        damageLists.add(name, harm);
    }

    /** Writes the rows to the file, and lists their items. */
    void saveUnsure(List<Change> found) {
        List<Change> rows = found.stream()
                .filter(row -> row.getVersion() > saved.getOrDefault(ItemName.of(row.getName()), 0L))
                .toList();
        rows.forEach(row -> saved.put(ItemName.of(row.getName()), row.getVersion()));
        if (!rows.isEmpty()) {
            damageLists.addFile(
                    file.append(rows.stream().map(session::withAllowance).toList(), session.clusterMillis()));
            rows.forEach(row -> damageLists.add(ItemName.of(row.getName()), ItemRepair.Harm.UNSURE));
        }
    }

    /** These versions are back on the ground, or will be founded with it, so an import of their items' unsure rows could only set them back further. */
    void putBack(Map<ItemName, Long> versions) {
        if (!versions.isEmpty()) {
            damageLists.returned(
                    versions.keySet(), file.remove(damageLists.files(), name -> versions.getOrDefault(name, 0L)));
        }
    }

    /** Takes the rows that drops have deleted out of the files, which were written before any cut was known. */
    void removeDropped(ToLongFunction<ItemName> cutOf) {
        damageLists.returned(Set.of(), file.remove(damageLists.files(), cutOf));
    }

    boolean hasUnsureFiles() {
        return !damageLists.files().isEmpty();
    }

    /** False if all that is left of an earlier run is to show its lists. */
    boolean needsRepair() {
        return !lost.isEmpty() || unfinished || disagreements > 0;
    }

    Findings findings() {
        return new Findings(
                allLost(),
                needsRepair() || damageLists.hasInherited() ? code : "",
                restored,
                List.copyOf(givenUp),
                unreadable,
                unfinished || damageLists.hasInherited(),
                disagreements,
                damageLists.setBack(),
                damageLists.gone(),
                damageLists.unsure(),
                damageLists.files());
    }

    private static boolean hasReplica(@Nullable Survey server, Span span) {
        return server != null
                && server.getCopiesList().stream()
                        .anyMatch(copy -> copy.getFolder().isEmpty()
                                && Wire.span(copy.getRange()).overlaps(span));
    }

    private Findings.LostRange describe(Plan.Revival revival, Census census, Map<Long, Survey> servers) {
        RangeDescriptor range = requireNonNullElse(revival.former(), RangeDescriptor.getDefaultInstance());
        List<String> missing = range.getMembers().getVotersList().stream()
                .filter(voter -> !hasReplica(census.answers().get(Ids.nodeOf(voter)), revival.span()))
                .map(voter -> session.nameOf(Ids.nodeOf(voter)))
                .sorted()
                .toList();
        List<Findings.Remnant> copies = revival.copies().stream()
                .map(copy -> new Findings.Remnant(
                        requireNonNull(servers.get(copy.getNode())).getSelf().getName(),
                        copy.getFolder(),
                        copy.getItems(),
                        copy.getLastIndex(),
                        copy.getDamagedList().stream().map(Wire::span).anyMatch(revival.span()::overlaps)))
                .toList();
        return new Findings.LostRange(
                range.getId(), RangeKind.of(revival.span().start()), revival.span(), missing, copies);
    }
}
