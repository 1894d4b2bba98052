package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.range.store.Remnants;
import dev.meander.wire.Copy;
import dev.meander.wire.DiskState;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.Server;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery would give up, and what it would bring each lost key back from. A pure function of a census.
 *
 * @param lost the keys that need new ranges
 * @param givenUp the nodes that must never serve again with their present disks
 * @param revivals in key order; together they have exactly the lost keys
 * @param damagedHomes the copies of those homes that are rebuilt from the ground for a bad block in the best one
 * @param groundWithoutCopy the ground that would start empty
 */
record Plan(
        SpanSet lost,
        SortedSet<Long> givenUp,
        List<Revival> revivals,
        List<Loan> loans,
        List<Copy> damagedHomes,
        SpanSet groundWithoutCopy) {
    /**
     * The keys of a bad block in the best copy, at which it may lack items, or show some that had gone.
     *
     * @param lenders the next best copies, up to one that has no bad block there
     * @param witness the best copy that is sound throughout, and from after the same recovery
     */
    record Loan(
            Span span,
            Copy best,
            List<Copy> lenders,
            @Nullable Copy witness) {
        /** Whether the lender has had every entry that the best copy's rows are from. */
        boolean isCurrent(Copy lender) {
            return haveSameLog(lender, best) || lacksOnlyTail(lender, best);
        }

        /** Whether some lender has all that the block had. */
        boolean isWhole() {
            return lenders.stream()
                    .filter(this::isCurrent)
                    .anyMatch(lender ->
                            lender.getDamagedList().stream().map(Wire::span).noneMatch(span::overlaps));
        }
    }

    /**
     * One new range.
     *
     * @param former the newest descriptor that anybody remembers for its first key
     * @param copies of any of its keys, the best first; none if it starts empty
     */
    record Revival(Span span, @Nullable RangeDescriptor former, List<Copy> copies) {
        /** The best copy, which there must be. That of a home says how far its log is known to be committed. */
        Copy source() {
            Copy best = copies.getFirst();
            return Span.HOMES.overlaps(span)
                    ? best.toBuilder().setCommittedIndex(committedIndex(best)).build()
                    : best;
        }

        /** Raft's own rule: a majority of the voters has taken the entry in its own term. 0 amid a change of the range. */
        private long committedIndex(Copy best) {
            Members members = best.getRange().getMembers();
            if (best.getPartsCount() != 1
                    || !best.getParts(0).getMembers().equals(members)
                    || members.getOldVotersCount() > 0) {
                return 0;
            }
            return members.getVotersList().stream()
                    .map(voter -> copies.stream()
                            .filter(copy ->
                                    copy.getRange().getId() == best.getRange().getId()
                                            && copy.getReplica() == voter
                                            && copy.getLastTerm() == best.getLastTerm()
                                            && copy.getTerm() == best.getLastTerm())
                            .mapToLong(Copy::getLastIndex)
                            .max()
                            .orElse(0))
                    .sorted(Comparator.reverseOrder())
                    .skip(members.getVotersCount() / 2)
                    .findFirst()
                    .orElse(0L);
        }
    }

    /** One of the ranges that a copy's log ends in. */
    private record Part(Copy copy, RangeDescriptor range, Span span, SpanSet damaged) {}

    /** Raft's own order: of two logs of one range, the later holds every committed entry that the other does. */
    private static final Comparator<Part> BY_LOG = Comparator.comparingLong((Part part) -> part.copy.getLastTerm())
            .thenComparingLong(part -> part.copy.getLastIndex());

    /** Of two ranges that share a key, the one with the higher generation has taken over from the other. */
    private static final Comparator<Part> BY_DESCENT = Comparator.comparingLong(
                    (Part part) -> part.copy.getGeneration())
            .thenComparingLong(part -> part.range.getGeneration());

    /** The census must have asked about all of {@code leaderless}. If the plan has more keys, take another. */
    static Plan of(Census census, ClusterMap known, SpanSet leaderless) {
        ClusterMap newest = new ClusterMap(0);
        List<Part> parts = new ArrayList<>();
        for (Copy copy : census.copies()) {
            for (RangeDescriptor range : copy.getPartsList()) {
                SpanSet damaged = new SpanSet(Lists.transform(copy.getDamagedList(), Wire::span));
                // A home's parts are all made from its rows, so damage anywhere in the copy rules each one out.
                if (RangeKind.of(range) == RangeKind.HOME && damaged.overlaps(Wire.span(copy.getRange()))) {
                    damaged.add(Span.HOMES);
                }
                parts.add(new Part(copy, range, Wire.span(range), damaged));
                newest.learn(RangeHint.newBuilder().setRange(range).build());
            }
        }
        census.joined()
                .forEach(node ->
                        newest.learn(requireNonNull(census.answers().get(node)).getMap()));
        List<Revival> revivals = new ArrayList<>();
        List<Loan> loans = new ArrayList<>();
        for (Span span : leaderless.spans()) {
            divide(span, parts, newest, revivals, loans);
        }
        SortedSet<Long> givenUp = revivals.isEmpty() ? new TreeSet<>() : toGiveUp(census, known, newest, revivals);
        SpanSet lost = new SpanSet(leaderless.spans());
        for (Copy leader : census.leaders()) {
            if (isDraggedDown(leader.getRange(), census, leaderless, givenUp)) {
                lost.add(Wire.span(leader.getRange()));
            }
        }
        List<Copy> damagedHomes = revivals.stream()
                .filter(revival -> revival.copies.isEmpty() && Span.HOMES.contains(revival.span.start()))
                .flatMap(revival -> ofBestRange(rank(parts, revival.span.start())))
                .map(Part::copy)
                .distinct()
                .toList();
        return new Plan(lost, givenUp, revivals, loans, damagedHomes, withoutCopy(leaderless, parts));
    }

    /** Of a home that has no usable copy: the furthest of its damaged ones, if any. */
    Optional<Copy> damagedHome(Span keys) {
        return damagedHomes.stream()
                .filter(copy -> copy.getPartsList().stream().map(Wire::span).anyMatch(keys::overlaps))
                .findFirst();
    }

    /**
     * Whether a home can tell if the item with this key has been deleted since a lagging copy had it. It cannot with no copy,
     * with a bad block at that key, or from the lender's own old folder.
     */
    boolean knowsDeletes(Key homeKey, Copy lender) {
        Revival home = revivals.stream()
                .filter(revival -> revival.span.contains(homeKey))
                .findAny()
                .orElse(null);
        if (home == null) {
            return true;
        }
        Copy best = home.copies.isEmpty() ? damagedHome(home.span).orElse(null) : home.copies.getFirst();
        return best != null
                && Stream.concat(home.copies.stream(), damagedHomes.stream())
                        .filter(copy -> haveSameLog(copy, best))
                        .filter(copy -> copy.getFolder().isEmpty()
                                || copy.getNode() != lender.getNode()
                                || !copy.getFolder().equals(lender.getFolder()))
                        .anyMatch(copy ->
                                copy.getDamagedList().stream().map(Wire::span).noneMatch(bad -> bad.contains(homeKey)));
    }

    /** Whether all that the lender has missed is still in the best copy's log, where no bad block hides it. */
    static boolean lacksOnlyTail(Copy lender, Copy best) {
        return lender.getRange().getId() == best.getRange().getId()
                && best.getAppliedIndex() != 0
                && lender.getLastTerm() >= best.getAppliedTerm()
                && lender.getLastIndex() >= best.getAppliedIndex();
    }

    /**
     * Whether the best copy has a note, or an entry in its log, for every item that has left since the lender had it. A merge
     * joins two numberings of notes, so the range must have kept its keys.
     */
    static boolean knowsRemovalsSince(Copy lender, Copy best) {
        return lender.hasRemovals()
                && best.hasRemovals()
                && lender.getRange().getId() == best.getRange().getId()
                && lender.getRange().getSpan().equals(best.getRange().getSpan())
                && lender.getRange().getMerges() == best.getRange().getMerges()
                && lender.getRemovals().getDrops() == best.getRemovals().getDrops()
                && lender.getRemovals().getLastNote() >= best.getRemovals().getNotesAfter();
    }

    static boolean haveSameLog(Copy one, Copy other) {
        return one.getRange().getId() == other.getRange().getId()
                && one.getLastTerm() == other.getLastTerm()
                && one.getLastIndex() == other.getLastIndex();
    }

    /** The ground whose best copy has a bad block there. */
    SpanSet damagedGround() {
        SpanSet damaged = new SpanSet();
        for (Revival revival : revivals) {
            if (!revival.copies.isEmpty() && Span.GROUND.contains(revival.span.start())) {
                revival.copies.getFirst().getDamagedList().stream()
                        .map(Wire::span)
                        .filter(revival.span::overlaps)
                        .forEach(keys -> damaged.add(keys.intersect(revival.span)));
            }
        }
        return damaged;
    }

    /** A remnant has the descriptor of a whole range, and calls the keys that it lacks damaged. */
    private static SpanSet withoutCopy(SpanSet leaderless, List<Part> parts) {
        SpanSet bare = new SpanSet(leaderless.spans().stream()
                .filter(Span.GROUND::overlaps)
                .map(Span.GROUND::intersect)
                .toList());
        for (Part part : parts) {
            SpanSet keys = new SpanSet(List.of(part.span));
            if (Remnants.isName(part.copy.getFolder())) {
                part.damaged.spans().forEach(keys::remove);
            }
            keys.spans().forEach(bare::remove);
        }
        return bare;
    }

    /** Cuts the span wherever a copy, a bad block or a known range begins or ends, and joins neighbours with the same best copy. */
    private static void divide(Span span, List<Part> all, ClusterMap newest, List<Revival> revivals, List<Loan> loans) {
        List<Part> parts = all.stream().filter(part -> part.span.overlaps(span)).toList();
        TreeSet<Key> cuts = new TreeSet<>(List.of(Key.FIRST_HOME, Key.CONTROL, span.end()));
        Stream.concat(
                        parts.stream().map(Part::span),
                        newest.routes(span).stream().map(ClusterMap.Route::span))
                .forEach(each -> cuts.addAll(List.of(each.start(), each.end())));
        parts.stream()
                .filter(part -> RangeKind.of(part.range) == RangeKind.GROUND)
                .flatMap(part -> part.damaged.spans().stream()
                        .filter(part.span::overlaps)
                        .map(part.span::intersect))
                .forEach(each -> cuts.addAll(List.of(each.start(), each.end())));
        Key start = span.start();
        Part previous = null;
        for (Key end : cuts.subSet(span.start(), false, span.end(), true)) {
            List<Part> ranked = usable(rank(parts, start), start);
            Part best = ranked.isEmpty() ? null : ranked.getFirst();
            if (best != null && best.equals(previous)) {
                Revival last = revivals.removeLast();
                List<Copy> copies = Stream.concat(
                                last.copies.stream(), ranked.stream().map(Part::copy))
                        .distinct()
                        .toList();
                revivals.add(new Revival(new Span(last.span.start(), end), last.former, copies));
            } else {
                ClusterMap.Route route = newest.route(start);
                revivals.add(new Revival(
                        new Span(start, end),
                        route == null ? null : route.range(),
                        ranked.stream().map(Part::copy).toList()));
            }
            if (best != null && Span.GROUND.contains(start) && best.damaged.contains(start)) {
                loans.add(loan(new Span(start, end), ranked));
            }
            previous = best;
            start = end;
        }
    }

    private static Loan loan(Span span, List<Part> ranked) {
        List<Copy> copies = ranked.stream().map(Part::copy).toList();
        long damaged = ranked.stream()
                .takeWhile(part -> part.damaged.contains(span.start()))
                .count();
        long epoch = Ids.epochOf(copies.getFirst().getGeneration());
        Copy witness = copies.stream()
                .filter(copy -> copy.getDamagedCount() == 0 && Ids.epochOf(copy.getGeneration()) == epoch)
                .findFirst()
                .orElse(null);
        return new Loan(
                span, copies.getFirst(), copies.stream().skip(1).limit(damaged).toList(), witness);
    }

    /** The parts that have the key, best first. A bad block counts only between equal logs, since it may span many sound rows. */
    private static List<Part> rank(List<Part> parts, Key key) {
        Map<Long, Deque<Part>> byRange = parts.stream()
                .filter(part -> part.span.contains(key))
                .sorted(BY_LOG.thenComparing(part -> !part.damaged.contains(key))
                        .thenComparing(part -> part.damaged.isEmpty())
                        .thenComparing(part -> part.copy.getFolder().isEmpty())
                        .reversed())
                .collect(groupingBy(part -> part.copy.getRange().getId(), TreeMap::new, toCollection(ArrayDeque::new)));
        // A range may lose the key in a split and get it back in a merge, so its copies need not be next to each other.
        List<Part> ranked = new ArrayList<>();
        while (!byRange.isEmpty()) {
            ranked.add(Collections.max(byRange.values(), Comparator.comparing(Deque::getFirst, BY_DESCENT))
                    .removeFirst());
            byRange.values().removeIf(Deque::isEmpty);
        }
        return ranked;
    }

    private static Stream<Part> ofBestRange(List<Part> ranked) {
        return ranked.stream()
                .filter(part -> part.copy.getRange().getId()
                        == ranked.getFirst().copy.getRange().getId());
    }

    /** A home with rows missing would deny items that exist, and an older one would bring deleted ones back. It can be rebuilt from the ground instead. */
    private static List<Part> usable(List<Part> ranked, Key key) {
        return Span.HOMES.contains(key)
                ? ranked.stream().takeWhile(part -> !part.damaged.contains(key)).toList()
                : ranked;
    }

    /**
     * The disks that are proven old. Of the silent ones: the members of lost ranges, those that a restarted server waits
     * for, those that another has replaced under the same name, and all if nobody knows who holds some key.
     */
    private static SortedSet<Long> toGiveUp(
            Census census, ClusterMap known, ClusterMap newest, List<Revival> revivals) {
        List<RangeDescriptor> ranges = new ArrayList<>();
        for (Revival revival : revivals) {
            newest.routes(revival.span).forEach(route -> ranges.add(route.range()));
            revival.copies.stream().limit(1).forEach(best -> ranges.add(best.getRange()));
        }
        Set<Long> members = ranges.stream()
                .flatMap(range -> Wire.replicas(range.getMembers()).stream())
                .map(Ids::nodeOf)
                .collect(toCollection(HashSet::new));
        census.answers()
                .values()
                .forEach(answer -> members.addAll(answer.getDisk().getAwaitedList()));
        boolean holdersUnknown = revivals.stream().anyMatch(revival -> revival.former == null);
        Set<String> names = census.answers().values().stream()
                .map(survey -> survey.getSelf().getName())
                .collect(toSet());
        SortedSet<Long> givenUp = new TreeSet<>();
        for (Server server : known.servers()) {
            Survey answer = census.answers().get(server.getId());
            boolean unwanted = answer == null
                    ? holdersUnknown || members.contains(server.getId()) || names.contains(server.getName())
                    : answer.getDisk().getVerdict() == DiskState.Verdict.OUTDATED;
            if (unwanted && server.getState() != Server.State.GONE) {
                givenUp.add(server.getId());
            }
        }
        refuseNamesakes(census, known, givenUp);
        return givenUp;
    }

    /** A recovery lets in every server that answers, without the roster's say. */
    private static void refuseNamesakes(Census census, ClusterMap known, Set<Long> givenUp) {
        Map<String, Server> byName = new HashMap<>();
        census.answers().forEach((node, answer) -> {
            Server self = answer.getSelf();
            Server listed = known.server(node);
            if (givenUp.contains(node) || (listed != null && listed.getState() == Server.State.REPLACED)) {
                return;
            }
            Server other = byName.put(self.getName(), self);
            if (other != null && (listed == null || known.server(other.getId()) == null)) {
                throw new RecoveryException(
                        Failure.Code.INVALID,
                        "two servers run under the name " + self.getName() + ", at " + other.getAddress() + " and "
                                + self.getAddress() + ". Start the new one under another --name");
            }
        });
    }

    /**
     * Whether a range that still has a leader cannot outlive the recovery, and so must be founded anew too. That loses
     * nothing, since a majority of its logs is at hand.
     */
    private static boolean isDraggedDown(RangeDescriptor range, Census census, SpanSet lost, Set<Long> givenUp) {
        Span span = Wire.span(range);
        boolean mergesWithLost = (range.hasMerge() && lost.contains(span.end()))
                || (range.getFrozenInto() != 0
                        && lost.spans().stream().anyMatch(other -> other.end().equals(span.start())));
        boolean losesMajority = Stream.of(
                        range.getMembers().getVotersList(), range.getMembers().getOldVotersList())
                .filter(voters -> !voters.isEmpty())
                .anyMatch(voters -> 2
                                * voters.stream()
                                        .map(Ids::nodeOf)
                                        .filter(givenUp::contains)
                                        .count()
                        >= voters.size());
        // A member that has yet to apply a split may hold lost keys too, and is sealed for those.
        boolean losesMember = Wire.replicas(range.getMembers()).stream()
                .map(member -> census.answers().get(Ids.nodeOf(member)))
                .filter(Objects::nonNull)
                .flatMap(survey -> survey.getCopiesList().stream())
                .filter(copy -> copy.getFolder().isEmpty()
                        && copy.getRange().getId() == range.getId()
                        && Wire.isMember(range, copy.getReplica()))
                .anyMatch(copy -> copy.getSealed() || lost.overlaps(Wire.span(copy.getRange())));
        return mergesWithLost || losesMajority || losesMember;
    }
}
