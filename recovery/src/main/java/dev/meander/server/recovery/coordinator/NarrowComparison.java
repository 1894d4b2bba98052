package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.home.state.HomeRow;
import dev.meander.wire.Change;
import dev.meander.wire.Evidence;
import dev.meander.wire.RecoveryRequest.Scan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Mends only the items that touch the revived ranges. The servers send nothing else, and all other writes go on. Every
 * range that is not revived must be <em>sound</em>: it has lost no write.
 *
 * <ul>
 *   <li>A revived home is held, so its items stand still. They are compared with all the ground. So are those of a
 *       sound home that an interrupted run has left held, since they may be half mended.
 *   <li>Revived ground is held too. An item whose sound home agrees with that ground needs nothing: a later write is
 *       pending until the ground is released, as in any outage.
 *   <li>Every other item of that ground is <em>doubtful</em>. Its home is held for a moment, together with a few others,
 *       while it is read again and mended. What the first read has found on the ground still counts: revived ground has
 *       not changed, and a note never does.
 * </ul>
 */
final class NarrowComparison {
    /** At most this share of the homes is held at a time, or else one. */
    private static final int HOMES_PER_HELD = 32;

    /** At the longest names, these fill half a message. */
    private static final int MAX_NAMES = 12_000;

    private final Session session;
    private final Reconciler reconciler;
    private final Mending mending;
    /** From before this comparison until after it. */
    private final SpanSet held;

    private final Report report;
    private final Scan.Only touchingHeld;
    private final NavigableMap<Key, Long> marks = new TreeMap<>();

    /** The home keys of the doubtful items that have a pending change. */
    private final TreeSet<Key> pending = new TreeSet<>();

    private boolean metDrop;

    NarrowComparison(Session session, Reconciler reconciler, Mending mending, SpanSet held, Report report) {
        this.session = session;
        this.reconciler = reconciler;
        this.mending = mending;
        this.held = held;
        this.report = report;
        this.touchingHeld = Scan.Only.newBuilder()
                .addAllHomes(Lists.transform(Mending.within(held, Span.HOMES), Wire::of))
                .addAllGround(Lists.transform(Mending.within(held, Span.GROUND), Wire::of))
                .build();
    }

    /** The revived ranges must be held. False if it has stopped at a drop that is under way, perhaps with some homes held. */
    CompletableFuture<Boolean> mend() {
        return reconciler
                .prepare(held.spans(), report)
                .thenCompose(_ -> {
                    metDrop = reconciler.isDropUnderWay();
                    return metDrop ? completedFuture(null) : reconciler.eachPass(shareOfItems(), this::mend);
                })
                .thenApply(_ -> !metDrop);
    }

    /**
     * After {@link #mend}, and before the revived ground is released. Sound homes may have acknowledged changes whose steps
     * that ground has lost.
     */
    CompletableFuture<Void> finishPending() {
        return session.inTurn(
                Iterables.partition(homesOf(pending), homesAtATime()).iterator(),
                homes -> mending.hold(homes)
                        .thenCompose(_ -> reconciler.finishPending(homes))
                        .thenCompose(_ -> release(homes)));
    }

    /** About. A pass that meets more takes fewer homes. */
    private double shareOfItems() {
        return Stream.of(Span.GROUND, Span.HOMES)
                .map(session.map::routes)
                .mapToDouble(routes -> routes.stream()
                                .filter(route -> route.range().getRevived())
                                .count()
                        / (double) routes.size())
                .sum();
    }

    private CompletableFuture<Void> mend(Pass pass) {
        if (metDrop) {
            return completedFuture(null);
        }
        List<Span> homes =
                touchingHeld.getGroundCount() > 0 ? List.of(pass.homes()) : Mending.within(held, pass.homes());
        return homes.isEmpty()
                ? completedFuture(null)
                : reconciler
                        .scan(homes, touchingHeld, pass, marks)
                        .thenCompose(_ -> reconciler.scan(List.of(Span.GROUND), touchingHeld, pass, marks))
                        .thenCompose(_ -> mend(pass.take()));
    }

    private CompletableFuture<Void> mend(Map<ItemName, List<Evidence>> items) {
        List<ItemName> doubtful = items.keySet().stream()
                .filter(name -> !held.contains(name.homeKey()) && isDoubtful(requireNonNull(items.get(name))))
                .sorted(Comparator.comparing(ItemName::homeKey))
                .toList();
        Map<ItemName, List<Evidence>> ofHeldHomes = new LinkedHashMap<>(items);
        ofHeldHomes.keySet().removeIf(name -> !held.contains(name.homeKey()));
        return reconciler
                .mendSome(ofHeldHomes, marks, report)
                .thenCompose(_ -> session.inTurn(
                        batches(doubtful).iterator(),
                        names -> metDrop ? completedFuture(null) : mendHeld(names, items)));
    }

    /** @param evidence only what touches the revived ground, of an item whose home is sound */
    private static boolean isDoubtful(List<Evidence> evidence) {
        if (evidence.stream().anyMatch(Evidence::hasPending)) {
            return true;
        }
        return !rowsOf(evidence, Evidence.Kind.HOME).equals(rowsOf(evidence, Evidence.Kind.ITEM));
    }

    private static List<List<Long>> rowsOf(List<Evidence> evidence, Evidence.Kind kind) {
        return evidence.stream()
                .filter(each -> each.getKind() == kind && each.getCell() != HomeRow.NOWHERE)
                .map(each -> List.of(each.getCell(), each.getVersion()))
                .toList();
    }

    /** @param names in order of their home keys */
    private List<List<ItemName>> batches(List<ItemName> names) {
        List<List<ItemName>> batches = new ArrayList<>();
        int most = homesAtATime();
        int homes = most;
        Span last = new Span(Key.FIRST, Key.FIRST);
        for (ItemName name : names) {
            boolean nextHome = !last.contains(name.homeKey());
            if ((nextHome && homes >= most) || batches.getLast().size() == MAX_NAMES) {
                batches.add(new ArrayList<>());
                homes = nextHome ? 0 : 1;
            }
            if (nextHome) {
                last = rangeAt(name.homeKey());
                homes++;
            }
            batches.getLast().add(name);
        }
        return batches;
    }

    private CompletableFuture<Void> mendHeld(List<ItemName> names, Map<ItemName, List<Evidence>> firstRead) {
        List<Span> homes = homesOf(Lists.transform(names, ItemName::homeKey));
        RangeMetas metas = new RangeMetas();
        return mending.hold(homes)
                .thenCompose(_ -> session.each(homes, home -> metas.ask(session, home)))
                .thenCompose(_ -> {
                    metDrop = metas.isDropUnderWay();
                    return metDrop
                            ? completedFuture(null)
                            : readAgain(names, homes, firstRead)
                                    .thenCompose(items -> reconciler.mendSome(items, marks, report))
                                    // That loads a home into memory, as mending a row has done.
                                    .thenCompose(rowsChanged ->
                                            rowsChanged ? mending.raiseMarks(homes) : completedFuture(null))
                                    .thenCompose(_ -> release(homes));
                });
    }

    /** Their homes, and the sound ground that those name. */
    private CompletableFuture<Map<ItemName, List<Evidence>>> readAgain(
            List<ItemName> names, List<Span> homes, Map<ItemName, List<Evidence>> firstRead) {
        Scan.Only only = Scan.Only.newBuilder()
                .addAllNames(Lists.transform(names, ItemName::toWire))
                .build();
        Pass pass = new Pass(Span.HOMES, Long.MAX_VALUE);
        return reconciler.scan(homes, only, pass, marks).thenCompose(_ -> {
            List<Evidence> rows =
                    pass.take().values().stream().flatMap(List::stream).toList();
            rows.forEach(pass::add);
            rows.stream()
                    .filter(Evidence::hasPending)
                    .forEach(row -> pending.add(ItemName.of(row.getName()).homeKey()));
            names.stream()
                    .flatMap(name -> requireNonNull(firstRead.get(name)).stream())
                    .filter(each -> each.getKind() != Evidence.Kind.HOME)
                    .forEach(pass::add);
            SpanSet ground = new SpanSet(rows.stream()
                    .filter(row -> row.getKind() == Evidence.Kind.HOME)
                    .flatMap(NarrowComparison::keysOf)
                    .filter(key -> !held.contains(key))
                    .map(this::rangeAt)
                    .toList());
            return reconciler.scan(ground.spans(), only, pass, marks).thenApply(_ -> pass.take());
        });
    }

    /** Where a home's row says that its item is, or may still be. */
    private static Stream<Key> keysOf(Evidence row) {
        Change pending = row.getPending();
        return Stream.of(row.getCell(), pending.hasOrigin() ? pending.getOrigin() : HomeRow.NOWHERE)
                .filter(cell -> cell != HomeRow.NOWHERE)
                .map(ItemName.of(row.getName())::groundKey);
    }

    /** A home may have grown since its keys were looked up. The hold has told of that. */
    private CompletableFuture<Void> release(List<Span> homes) {
        SpanSet grown = new SpanSet(homes.stream()
                .flatMap(keys -> session.map.routes(keys).stream())
                .map(route -> route.span())
                .toList());
        return mending.release(grown.spans());
    }

    private List<Span> homesOf(Collection<Key> keys) {
        return keys.stream().map(this::rangeAt).distinct().toList();
    }

    private Span rangeAt(Key key) {
        return requireNonNull(session.map.route(key)).span();
    }

    private int homesAtATime() {
        return Math.max(1, session.map.routes(Span.HOMES).size() / HOMES_PER_HELD);
    }
}
