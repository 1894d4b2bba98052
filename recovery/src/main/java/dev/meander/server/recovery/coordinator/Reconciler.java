package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.StepService;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.recovery.EvidenceOrder;
import dev.meander.wire.Change;
import dev.meander.wire.Evidence;
import dev.meander.wire.HomeMend;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the homes with the ground, and mends what differs. It takes the names in passes, a stretch of the home keys
 * at a time, so that its memory is bounded; each pass reads all the ground.
 */
final class Reconciler {
    static final int BATCH_BYTES = 128 << 10;
    /** What a pass holds of an item with a short name. */
    private static final int ITEM_BYTES = 400;

    private final Session session;
    private final Claims claims;
    private final PendingWrites pending;
    private final SpanSet revived;
    private final SpanSet behind;
    private final SpanSet badBlocks;
    private final BiConsumer<ItemName, List<Evidence>> onCompared;
    private final long passBytes;
    private final Consumer<String> progress;
    private final long items;

    /** Of the next pass, in cells. */
    private long width;

    private long highestVersion;

    private final DroppedLayers drops = new DroppedLayers();

    /**
     * @param revived the keys whose ranges have been founded anew, and so may have gone back in time
     * @param behind those, and the keys of any other ranges that may lack saved writes
     * @param badBlocks the keys at which the ground may lack rows that its copies once had
     * @param items about how many there are
     */
    Reconciler(
            Session session,
            SpanSet revived,
            SpanSet behind,
            SpanSet badBlocks,
            BiConsumer<ItemName, List<Evidence>> onCompared,
            long items,
            long passBytes,
            Consumer<String> progress) {
        this.session = session;
        this.claims = new Claims(session);
        this.pending = new PendingWrites(session, claims);
        this.revived = revived;
        this.behind = behind;
        this.badBlocks = badBlocks;
        this.passBytes = passBytes;
        this.progress = progress;
        this.items = items;
        this.onCompared = onCompared;
    }

    /** Of everything that has been read. */
    long highestVersion() {
        return Math.max(highestVersion, drops.highestCut());
    }

    /**
     * Counts the items on which homes and ground disagree, and changes nothing. Writes may go on: an item counts only
     * if it looks just the same when all is read a second time, and no drop of its layer was under way in between.
     */
    CompletableFuture<Long> audit() {
        long[] count = {0};
        return eachPass(
                        1,
                        pass -> disagreements(pass)
                                .thenCompose(first -> first.isEmpty()
                                        ? completedFuture(null)
                                        : countAgain(pass, first).thenAccept(same -> count[0] += same)))
                .thenApply(_ -> count[0]);
    }

    private CompletableFuture<Long> countAgain(Pass pass, Set<Set<Evidence>> first) {
        RangeMetas homes = new RangeMetas();
        return homes.ask(session, pass.homes())
                .thenCompose(_ -> disagreements(pass))
                .thenApply(second -> Sets.intersection(first, second).stream()
                        .filter(item -> !homes.isBeingDropped(
                                ItemName.of(item.iterator().next().getName())))
                        .count());
    }

    private CompletableFuture<Set<Set<Evidence>>> disagreements(Pass pass) {
        // Notes are forgotten in time, so they are left out.
        return judge(pass)
                .thenApply(suspects -> suspects.stream()
                        .filter(suspect -> suspect.itemRepair.changesAnything())
                        .map(suspect -> suspect.evidence.stream()
                                .filter(each ->
                                        each.getKind() == Evidence.Kind.HOME || each.getKind() == Evidence.Kind.ITEM)
                                .collect(toSet()))
                        .collect(toSet()));
    }

    /** Every home must be held. The report is told of each item that is changed or harmed. */
    CompletableFuture<Void> mend(Report report) {
        return prepare(List.of(Span.HOMES), report)
                .thenCompose(_ ->
                        eachPass(1, pass -> judge(pass).thenCompose(suspects -> mend(pass.homes(), suspects, report))));
    }

    /**
     * Before anything is read for mending. This run must hold the keys until it has finished. Dropped rows leave the unsure
     * ones here, so that the comparison lists an item as lost if it was put again after the drop.
     */
    CompletableFuture<Void> prepare(List<Span> held, Report report) {
        return claims.claimAll(held)
                .thenCompose(_ -> drops.ask(session, report.hasUnsureFiles()))
                .thenRun(() -> report.removeDropped(drops::cutOf));
    }

    /** As of {@link #prepare}. */
    boolean isDropUnderWay() {
        return drops.isUnderWay();
    }

    /** Mends these items, whose homes must be held, and says whether a home's row was wrong. */
    CompletableFuture<Boolean> mendSome(
            Map<ItemName, List<Evidence>> some, NavigableMap<Key, Long> marks, Report report) {
        List<Suspect> suspects = suspects(some, marks);
        return mend(new Span(Key.FIRST_HOME, Key.FIRST_HOME), suspects, report)
                .thenApply(_ -> suspects.stream().anyMatch(suspect -> suspect.itemRepair.row() != null));
    }

    /** After mending: lists the items that only a damaged home knew of. */
    CompletableFuture<Void> listUntraced(Report report) {
        report.damageLists.listUntraced(drops::covers);
        return report.damageLists.save(Key.FIRST_HOME);
    }

    /** After mending, which leaves alone the changes that homes can finish. They must be held. */
    CompletableFuture<Void> finishPending(List<Span> homes) {
        return session.each(homes, pending::finish);
    }

    ShapeRebuild shapeRebuild() {
        return new ShapeRebuild(session, claims);
    }

    /**
     * In rounds, each with as many rescued items as fit in memory.
     *
     * @param homes all items before these have been counted, and the suspects are all that are left in them
     */
    private CompletableFuture<Void> mend(Span homes, List<Suspect> suspects, Report report) {
        if (suspects.isEmpty()) {
            return completedFuture(null);
        }
        List<ByteString> harmed = suspects.stream()
                .filter(suspect -> suspect.itemRepair.harm() != ItemRepair.Harm.NONE)
                .map(Suspect::name)
                .toList();
        // A kept row is put back only if its home says that the item should exist.
        Set<ByteString> unsure = suspects.stream()
                .filter(suspect -> !ItemRepair.isListed(suspect.evidence))
                .map(Suspect::name)
                .collect(toCollection(HashSet::new));
        return Rescue.search(session, harmed, passBytes / 2)
                .thenCompose(rescue -> {
                    unsure.removeAll(rescue.found().keySet());
                    return recall(suspects, rescue);
                })
                .thenCompose(rescue -> saveLeftOut(suspects, rescue, report))
                .thenCompose(rescue -> {
                    Map<Boolean, List<Suspect>> covered =
                            suspects.stream().collect(partitioningBy(suspect -> rescue.covers(suspect.name())));
                    List<Suspect> later = requireNonNull(covered.get(false));
                    Key counted = later.isEmpty() ? homes.end() : homes.start();
                    return mend(requireNonNull(covered.get(true)), rescue.found(), unsure, counted, report)
                            .thenComposeAsync(_ -> mend(homes, later, report), session.loop);
                });
    }

    /** Adds the rows that the ground has kept of items which had left it. */
    private CompletableFuture<Rescue> recall(List<Suspect> suspects, Rescue rescue) {
        List<Place> notes = suspects.stream()
                .filter(suspect -> rescue.covers(suspect.name()))
                .map(Suspect::keptRow)
                .filter(Objects::nonNull)
                .toList();
        Map<ByteString, Place> missing = new LinkedHashMap<>(Maps.uniqueIndex(notes, Place::getName));
        return send(
                        Span.GROUND,
                        notes,
                        note -> ItemName.of(note.getName()).groundKey(note.getCell()),
                        (key, batch) -> session.askLeader(
                                        key,
                                        RecoveryRequest.newBuilder()
                                                .setRecall(RecoveryRequest.Recall.newBuilder()
                                                        .addAllNotes(batch)))
                                .thenApply(page -> {
                                    page.getFoundList().forEach(rescue::add);
                                    // Revived ground may have taken an older row in place of one that it lacked.
                                    page.getFoundList().stream()
                                            .filter(row -> !revived.contains(StepService.keyOf(row)))
                                            .forEach(row -> missing.remove(row.getName()));
                                    return page;
                                }))
                .thenCompose(_ -> rescue.searchKept(missing.values().stream()
                        .filter(note -> rescue.covers(note.getName()))
                        .toList()))
                .thenApply(_ -> rescue);
    }

    /** Writes to the file those changes of this round that are called off, and that may have been saved. */
    private CompletableFuture<Rescue> saveLeftOut(List<Suspect> suspects, Rescue rescue, Report report) {
        Map<ByteString, Long> wanted = new LinkedHashMap<>();
        for (Suspect suspect : suspects) {
            if (suspect.leftOut != null && suspect.leftOut.mayBeLastRow() && rescue.covers(suspect.name())) {
                wanted.put(suspect.name(), suspect.leftOut.version());
            }
        }
        Consumer<List<Change>> save = page -> report.saveUnsure(page.stream()
                .filter(change -> wanted.remove(change.getName(), change.getVersion()))
                .toList());
        List<ByteString> oldestFirst = wanted.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
        return session.inTurn(oldestFirst.iterator(), name -> {
                    Long version = wanted.get(name);
                    return version == null
                            ? completedFuture(null)
                            : pending.read(ItemName.of(name), version).thenAccept(save);
                })
                .thenApply(_ -> rescue);
    }

    /** @param unsure the items whose rows in {@code found} go to the {@link UnsureFile}, and not back to the ground */
    private CompletableFuture<Void> mend(
            List<Suspect> suspects, Map<ByteString, Change> found, Set<ByteString> unsure, Key counted, Report report) {
        List<Change> unsureRows = new ArrayList<>();
        List<Change> arrivals = new ArrayList<>();
        Map<ItemName, Long> putBack = new HashMap<>();
        List<Change> departures = new ArrayList<>();
        List<Place> rows = new ArrayList<>();
        for (Suspect suspect : suspects) {
            ItemRepair itemRepair = suspect.itemRepair;
            ItemRepair.Harm harm = itemRepair.harm();
            ItemName name = ItemName.of(suspect.name());
            // An interrupted run may have put it back already.
            report.damageLists
                    .returning(name)
                    .filter(version -> suspect.evidence.stream()
                            .anyMatch(each -> each.getKind() == Evidence.Kind.ITEM && each.getVersion() > version))
                    .ifPresent(version -> putBack.put(name, version));
            Change row = found.get(suspect.name());
            Change rescued =
                    row != null && row.getVersion() >= itemRepair.wanted() && !drops.covers(name, row.getVersion())
                            ? row
                            : null;
            if (rescued != null && (unsure.contains(suspect.name()) || mayBeDeleted(suspect, rescued))) {
                if (!suspect.hasRowInFile()) {
                    unsureRows.add(rescued);
                }
                harm = ItemRepair.Harm.UNSURE;
            } else if (rescued != null) {
                boolean older = suspect.evidence.stream().anyMatch(each -> each.getVersion() > rescued.getVersion());
                // A home that has gone back may have missed its delete.
                harm = older || revived.contains(ItemName.of(suspect.name()).homeKey())
                        ? ItemRepair.Harm.SET_BACK
                        : ItemRepair.Harm.NONE;
                putBack.put(name, rescued.getVersion());
                // Under its own version, the ground would take it for a step that comes late.
                highestVersion = Math.max(highestVersion, session.clock()) + 1;
                arrivals.add(session.withAllowance(rescued).toBuilder()
                        .setVersion(highestVersion)
                        .build());
                itemRepair = ItemRepair.withoutPending(
                        Stream.concat(suspect.evidence.stream(), Stream.of(evidenceOf(arrivals.getLast())))
                                .toList(),
                        suspect.markAt.applyAsLong(ItemName.of(suspect.name()).homeKey()),
                        revived);
            }
            departures.addAll(itemRepair.departures());
            Optional.ofNullable(itemRepair.row())
                    .map(place -> withAllowance(place, suspect))
                    .ifPresent(rows::add);
            boolean mayBeDeleted = harm == ItemRepair.Harm.LOST && mayBeDeletedInBadBlock(suspect.evidence);
            report.mended(
                    ItemName.of(suspect.name()),
                    mayBeDeleted || suspect.hasRowInFile() ? ItemRepair.Harm.UNSURE : harm);
        }
        report.saveUnsure(unsureRows);
        putBack.forEach(report.damageLists::addReturning);
        return report.damageLists
                .save(counted)
                .thenCompose(_ -> step(arrivals))
                .thenRun(() -> report.putBack(putBack))
                .thenCompose(_ -> report.damageLists.save(counted))
                .thenCompose(_ -> step(departures))
                .thenCompose(_ -> send(
                        Span.HOMES,
                        rows,
                        row -> ItemName.of(row.getName()).homeKey(),
                        (key, batch) -> session.askLeader(
                                key,
                                RecoveryRequest.newBuilder()
                                        .setMend(HomeMend.newBuilder().addAllRows(batch)))));
    }

    /**
     * Whether the ground may have forgotten a delete that came after this row, and that its home has missed. The ground to
     * which the last trace of the item leads has then forgotten later notes, and has no bad block to account for the row.
     * Or the row is of a bad block, and {@link Lending} has not trusted it.
     */
    private boolean mayBeDeleted(Suspect suspect, Change row) {
        ItemName name = ItemName.of(suspect.name());
        Evidence last = Stream.concat(suspect.evidence.stream(), Stream.of(evidenceOf(row)))
                .filter(each -> each.getKind() != Evidence.Kind.DELETED && each.getCell() != HomeRow.NOWHERE)
                .max(EvidenceOrder.BY_AGE)
                .orElseThrow();
        Key key = name.groundKey(last.getCell());
        boolean forgotten = suspect.markAt.applyAsLong(key) >= last.getVersion() && !badBlocks.contains(key);
        return (suspect.leftOut != null && suspect.leftOut.mayBeDeleted())
                || (revived.contains(name.homeKey()) && (forgotten || badBlocks.contains(StepService.keyOf(row))));
    }

    private Place withAllowance(Place row, Suspect suspect) {
        Key home = ItemName.of(row.getName()).homeKey();
        if (row.getDeadlineMs() == 0 || !revived.contains(home)) {
            return row;
        }
        // Since the home's copy, its lost replicas may have had no right clock.
        long since = LongStream.concat(
                        suspect.evidence.stream().mapToLong(Evidence::getVersion),
                        LongStream.of(suspect.markAt.applyAsLong(home)))
                .filter(version -> version != 0)
                .reduce(row.getVersion(), Math::min);
        long allowance = session.allowanceMillis(row.getVersion(), since);
        return row.toBuilder().setAllowanceMs(allowance).build();
    }

    private static Evidence evidenceOf(Change arrival) {
        byte[] attributes = arrival.getAttributes().toByteArray();
        return Evidence.newBuilder()
                .setKind(Evidence.Kind.ITEM)
                .setName(arrival.getName())
                .setVersion(arrival.getVersion())
                .setCell(arrival.getCell())
                .setLat(arrival.getLat())
                .setLon(arrival.getLon())
                .setDeadlineMs(Attributes.deadline(attributes, 0, attributes.length))
                .build();
    }

    private CompletableFuture<Void> step(List<Change> steps) {
        return send(Span.GROUND, steps, StepService::keyOf, claims::send);
    }

    /** An item that something must be done or said about. */
    private record Suspect(
            List<Evidence> evidence,
            ToLongFunction<Key> markAt,
            ItemRepair itemRepair,
            @Nullable LeftOutChange leftOut,
            @Nullable Place keptRow) {
        ByteString name() {
            return evidence.getFirst().getName();
        }

        boolean hasRowInFile() {
            return leftOut != null && leftOut.mayBeLastRow();
        }
    }

    /** @param share about what part of all items will be read */
    CompletableFuture<Void> eachPass(double share, Function<Pass, CompletableFuture<?>> work) {
        long passes = (long) (share * items * ITEM_BYTES / passBytes) + 1;
        width = Math.ceilDiv(Key.CONTROL.cell() - Key.FIRST_HOME.cell(), passes);
        return eachPass(Key.FIRST_HOME.cell(), 1, work);
    }

    private CompletableFuture<Void> eachPass(long start, int number, Function<Pass, CompletableFuture<?>> work) {
        long left = Key.CONTROL.cell() - start;
        if (left == 0) {
            return completedFuture(null);
        }
        long count = number - 1 + Math.ceilDiv(left, width);
        progress.accept("Comparing homes and ground" + (count == 1 ? "" : ": pass " + number + " of " + count));
        Pass pass = new Pass(new Span(new Key(start, 0), new Key(start + Math.min(width, left), 0)), passBytes);
        return work.apply(pass)
                .thenComposeAsync(
                        _ -> {
                            width = pass.width();
                            return eachPass(start + width, number + 1, work);
                        },
                        session.loop);
    }

    /** The pass's items that something must be done about. The homes are read before the ground. */
    private CompletableFuture<List<Suspect>> judge(Pass pass) {
        TreeMap<Key, Long> marks = new TreeMap<>();
        return scan(List.of(pass.homes()), null, pass, marks)
                .thenCompose(_ -> scan(List.of(Span.GROUND), null, pass, marks))
                .thenApply(_ -> suspects(pass.take(), marks));
    }

    private List<Suspect> suspects(Map<ItemName, List<Evidence>> some, NavigableMap<Key, Long> marks) {
        ToLongFunction<Key> markAt =
                key -> requireNonNull(marks.floorEntry(key)).getValue();
        List<Suspect> suspects = new ArrayList<>();
        some.forEach((name, all) -> {
            onCompared.accept(name, all);
            long mark = markAt.applyAsLong(name.homeKey());
            LeftOutChange leftOut = revived.contains(name.homeKey()) ? LeftOutChange.of(all, markAt, behind) : null;
            List<Evidence> evidence = leftOut == null ? all : leftOut.evidence();
            ItemRepair itemRepair = leftOut == null
                    ? ItemRepair.of(evidence, mark, revived)
                    : ItemRepair.withoutPending(evidence, mark, revived);
            if (leftOut != null && leftOut.inDoubt()) {
                itemRepair = itemRepair.mayHaveMissedWrite(evidence);
            }
            if (drops.isInDoubt(name, evidence)) {
                itemRepair = itemRepair.mayHaveMissedDelete(evidence);
            }
            if (itemRepair.changesAnything()
                    || (itemRepair.harm() != ItemRepair.Harm.NONE && !isOutlived(evidence, markAt))) {
                suspects.add(new Suspect(evidence, markAt, itemRepair, leftOut, itemRepair.keptRow(evidence, markAt)));
            }
        });
        return suspects;
    }

    /**
     * Whether only notes are left of the item, and the last leads to ground that did get it, since that has forgotten a
     * later note or erased a later drop. So it was deleted there, unless a bad block has taken its row or its next note.
     */
    private boolean isOutlived(List<Evidence> evidence, ToLongFunction<Key> floorAt) {
        Key key = destination(evidence);
        return key != null
                && floorAt.applyAsLong(key)
                        >= Collections.max(evidence, EvidenceOrder.BY_AGE).getVersion()
                && !mayBeDeletedInBadBlock(evidence);
    }

    /** Whether only notes are left of the item, and a bad block may have taken its row or the note of its delete. */
    private boolean mayBeDeletedInBadBlock(List<Evidence> evidence) {
        Key key = destination(evidence);
        return key != null
                && (badBlocks.contains(key)
                        || badBlocks.contains(
                                requireNonNull(session.map.route(key)).span().start()));
    }

    /** Where the last note leads, if nothing but notes of moves is left of the item. */
    private static @Nullable Key destination(List<Evidence> evidence) {
        Evidence last = Collections.max(evidence, EvidenceOrder.BY_AGE);
        return evidence.stream().allMatch(each -> each.getKind() == Evidence.Kind.MOVED)
                ? ItemName.of(last.getName()).groundKey(last.getCell())
                : null;
    }

    /** Notes in {@code marks}, at the key where each page begins, the mark of the range that it came from. */
    CompletableFuture<Void> scan(
            List<Span> spans, RecoveryRequest.Scan.@Nullable Only only, Pass pass, NavigableMap<Key, Long> marks) {
        return session.each(
                spans,
                span -> EvidenceScan.run(session, span, pass::homes, only, (start, page) -> {
                    for (Evidence each : page.getEvidenceList()) {
                        pass.add(each);
                        highestVersion = Math.max(highestVersion, each.getVersion());
                    }
                    // A revival raises the floor, which then tells nothing of the notes.
                    boolean raised = Span.GROUND.contains(start) && revived.contains(start);
                    drops.deletions(page).forEach(pass::add);
                    marks.subMap(start, Wire.key(page.getNext())).clear();
                    marks.put(start, raised ? page.getFloorWhenLost() : page.getMark());
                    highestVersion = Math.max(highestVersion, page.getMark());
                }));
    }

    /** Gets each entry to the leader of its key, in batches. */
    private <T extends MessageLite> CompletableFuture<Void> send(
            Span span,
            List<T> entries,
            Function<T, Key> keyOf,
            BiFunction<Key, List<T>, CompletableFuture<RecoveryReply>> deliver) {
        TreeMap<Key, List<T>> byKey = entries.stream().collect(groupingBy(keyOf, TreeMap::new, toList()));
        return session.walk(span, rest -> {
            SortedMap<Key, List<T>> left = byKey.subMap(rest.start(), rest.end());
            if (left.isEmpty()) {
                return completedFuture(rest.end());
            }
            Key end = endOfBatch(left, rest.end());
            List<T> batch =
                    left.headMap(end).values().stream().flatMap(List::stream).toList();
            return deliver.apply(left.firstKey(), batch).thenApply(reply -> Key.min(end, Wire.key(reply.getNext())));
        });
    }

    private static <T extends MessageLite> Key endOfBatch(SortedMap<Key, List<T>> entries, Key end) {
        long bytes = 0;
        for (Map.Entry<Key, List<T>> entry : entries.entrySet()) {
            if (bytes > BATCH_BYTES) {
                return entry.getKey();
            }
            bytes += entry.getValue().stream()
                    .mapToLong(MessageLite::getSerializedSize)
                    .sum();
        }
        return end;
    }
}
