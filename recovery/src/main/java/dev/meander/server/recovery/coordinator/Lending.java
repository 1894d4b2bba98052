package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.range.store.Remnants;
import dev.meander.server.recovery.Loans;
import dev.meander.server.recovery.RecoveryService;
import dev.meander.wire.Change;
import dev.meander.wire.Copy;
import dev.meander.wire.Failure;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.RecoveryRequest.Borrow;
import dev.meander.wire.RecoveryRequest.Lend;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Saves what only the other copies have, before the ground is founded from the best ones.
 *
 * <p>At the keys of a bad block, other copies lend their items. The homes would remove those that have been deleted, but
 * they may be lost too. So every copy that can tell is asked here, about the lent items and the best copy's own. Outside
 * the blocks only {@link Spares} are lent. All goes into the first state of the new ranges, and the spares that are in
 * doubt go to the {@link UnsureFile} before that, so an interruption loses none of it.
 */
final class Lending {
    private final Session session;
    private final Plan plan;
    private final DamageLists damageLists;
    private final Report report;
    private final long batchBytes;
    private final Set<Copy> borrowers = new HashSet<>();

    /** The highest version that is lent of each item, to any range. */
    private final Map<ItemName, Long> lent = new HashMap<>();

    /** For the range that is being dealt with: the highest version that the best copy has, or that is a spare already. */
    private final Map<ByteString, Long> seen = new HashMap<>();

    private Spares spares;

    /** @param batchBytes how much memory the spares that are traced at a time may take */
    Lending(Session session, Plan plan, Report report, long batchBytes) {
        this.session = session;
        this.plan = plan;
        this.damageLists = report.damageLists;
        this.report = report;
        this.batchBytes = batchBytes;
        this.spares = new Spares(batchBytes);
    }

    /** One at a time, since each question has a server rebuild a range. */
    CompletableFuture<Void> run() {
        plan.loans().forEach(loan -> damageLists.addBadBlock(loan.span()));
        Iterator<Plan.Revival> ground = plan.revivals().stream()
                .filter(revival -> Span.GROUND.overlaps(revival.span())
                        && !revival.copies().isEmpty())
                .iterator();
        return session.inTurn(ground, this::lend)
                .thenCompose(_ -> settleSpares())
                // An item's later row may have been lent at another key, before its spare was saved or after.
                .thenRun(() -> report.putBack(lent))
                .thenCompose(_ -> session.inTurn(plan.revivals().iterator(), this::listLeftOut))
                .thenCompose(_ -> damageLists.save(Key.FIRST_HOME));
    }

    /** A home with a bad block starts without some rows. Its log and its lagging copies may still name their items. */
    private CompletableFuture<Void> listLeftOut(Plan.Revival home) {
        Copy best = home.copies().isEmpty() ? plan.damagedHome(home.span()).orElse(null) : null;
        List<Span> ground = Mending.within(session.revived(), Span.GROUND);
        if (best == null || ground.isEmpty()) {
            return completedFuture(null);
        }
        return session.inTurn(
                plan.damagedHomes().stream()
                        .filter(copy -> Wire.span(copy.getRange()).overlaps(home.span()))
                        .iterator(),
                copy -> eachPage(
                        Borrow.newBuilder()
                                .setSource(copy)
                                .addAllGround(Lists.transform(ground, Wire::of))
                                .addAllBadBlocks(best.getDamagedList()),
                        home.span(),
                        items -> {
                            items.forEach(
                                    item -> damageLists.addUntraced(ItemName.of(item.getName()), item.getVersion()));
                            return completedFuture(null);
                        }));
    }

    /** Once it has run: whether a range that is founded from this copy reads from others. */
    boolean borrows(Copy best) {
        return borrowers.contains(best);
    }

    private CompletableFuture<Void> lend(Plan.Revival revival) {
        seen.clear();
        Iterator<Plan.Loan> loans = plan.loans().stream()
                .filter(loan -> revival.span().overlaps(loan.span()))
                .iterator();
        return session.inTurn(loans, this::lend)
                .thenCompose(_ -> lendPatched(revival))
                .thenCompose(_ -> findSpares(revival));
    }

    /** A small block can lie between nearly all keys, so only what the best copy lacks is lent. */
    private CompletableFuture<Void> lend(Plan.Loan loan) {
        if (loan.lenders().isEmpty() && !plan.lost().overlaps(Span.HOMES)) {
            return completedFuture(null);
        }
        Map<Place, Long> held = new HashMap<>();
        return list(loan.best(), loan.span(), items -> {
                    items.forEach(item -> held.put(keyOf(item), item.getVersion()));
                    return prune(loan, items);
                })
                .thenCompose(_ -> session.inTurn(
                        loan.lenders().iterator(),
                        lender -> list(
                                lender,
                                loan.span(),
                                items -> lend(
                                        loan,
                                        lender,
                                        items.stream()
                                                .filter(item -> item.getVersion() > held.getOrDefault(keyOf(item), 0L))
                                                .toList()))));
    }

    /** A lagging copy's row may have been deleted since. Unless some home would know of that, it is only a spare. */
    private CompletableFuture<?> lend(Plan.Loan loan, Copy lender, List<Place> lacking) {
        Spares.Source source = new Spares.Source(lender, loan.span(), loan.best());
        boolean current = loan.isCurrent(lender);
        return gone(loan, lender, lacking).thenCompose(gone -> {
            Map<Boolean, List<Place>> sure = lacking.stream()
                    .filter(item -> !gone.contains(item))
                    .collect(partitioningBy(item -> current
                            || plan.knowsDeletes(ItemName.of(item.getName()).homeKey(), lender)));
            listDoubtful(loan, lender, requireNonNull(sure.get(true)));
            return lend(source, requireNonNull(sure.get(true)))
                    .thenCompose(_ -> lendIfStayed(loan, source, requireNonNull(sure.get(false))));
        });
    }

    private CompletableFuture<?> lendIfStayed(Plan.Loan loan, Spares.Source source, List<Place> items) {
        return stayed(loan, source.lender(), items).thenCompose(test -> {
            Map<Boolean, List<Place>> stayed = items.stream().collect(partitioningBy(test));
            List<Place> rows = requireNonNull(stayed.get(true));
            listDoubtful(loan, source.lender(), rows);
            return lend(source, rows)
                    .thenCompose(
                            _ -> addSpares(requireNonNull(stayed.get(false)).iterator(), source));
        });
    }

    /**
     * Of the rows that the new range takes from this copy. The block may have held a later write of any, and one in place leaves no
     * note. Only a home, or a copy that has all that the block had, would tell.
     */
    private void listDoubtful(Plan.Loan loan, Copy source, List<Place> rows) {
        if (!loan.isWhole()) {
            rows.stream()
                    .filter(row -> !isLent(row))
                    .map(row -> ItemName.of(row.getName()))
                    .filter(name -> !plan.knowsDeletes(name.homeKey(), source))
                    .forEach(name -> damageLists.add(name, ItemRepair.Harm.SET_BACK));
        }
    }

    /** Which of the lender's items are proven not to have left their keys by an entry that the best copy has applied. */
    private CompletableFuture<Predicate<Place>> stayed(Plan.Loan loan, Copy lender, List<Place> items) {
        if (items.isEmpty() || !Plan.knowsRemovalsSince(lender, loan.best())) {
            return completedFuture(_ -> false);
        }
        RecoveryRequest.Builder question = RecoveryRequest.newBuilder();
        question.getDenyBuilder()
                .setWitness(loan.best())
                .setSpan(Wire.of(loan.span()))
                .addAllItems(items);
        return session.ask(loan.best().getNode(), question).thenApply(reply -> {
            Map<ByteString, Long> traces = new HashMap<>();
            reply.getEvidenceList().forEach(trace -> traces.merge(trace.getName(), trace.getVersion(), Math::max));
            return item -> item.getVersion() >= traces.getOrDefault(item.getName(), 0L);
        });
    }

    private CompletableFuture<?> lend(Spares.Source source, List<Place> items) {
        return give(source, Lend.newBuilder().addAllItems(items));
    }

    /** Whether this row is, or a later one of its item. */
    private boolean isLent(Place row) {
        return lent.getOrDefault(ItemName.of(row.getName()), 0L) >= row.getVersion();
    }

    /** The block may have held what removed an older row of the best copy, which then shows again. Its item may have moved. */
    private CompletableFuture<?> prune(Plan.Loan loan, List<Place> items) {
        Spares.Source source = new Spares.Source(loan.best(), loan.span(), loan.best());
        return gone(loan, loan.best(), items).thenCompose(gone -> {
            List<Place> left = items.stream().filter(gone::contains).toList();
            listDoubtful(
                    loan,
                    loan.best(),
                    items.stream().filter(item -> !gone.contains(item)).toList());
            return give(source, Lend.newBuilder().addAllGone(left))
                    .thenCompose(_ -> addSpares(left.iterator(), source));
        });
    }

    /** A patch in the best copy's log may take an item from a bad block to any key, and another copy have taken it. */
    private CompletableFuture<Void> lendPatched(Plan.Revival revival) {
        Set<Long> patches = Set.copyOf(revival.copies().getFirst().getPatchesList());
        return session.inTurn(
                otherCopies(revival).filter(_ -> !patches.isEmpty()).iterator(),
                source -> list(
                        source.lender(),
                        source.span(),
                        items -> lend(
                                source,
                                items.stream()
                                        .filter(item -> patches.contains(item.getVersion()))
                                        .toList())));
    }

    private CompletableFuture<Void> findSpares(Plan.Revival revival) {
        List<Spares.Source> sources =
                otherCopies(revival).filter(this::mayHaveSpares).toList();
        if (sources.isEmpty()) {
            return completedFuture(null);
        }
        return list(revival.copies().getFirst(), revival.span(), items -> {
                    items.forEach(item -> seen.merge(item.getName(), item.getVersion(), Math::max));
                    return completedFuture(null);
                })
                .thenCompose(_ -> session.inTurn(
                        sources.iterator(),
                        source -> list(source.lender(), source.span(), items -> addSpares(items.iterator(), source))));
    }

    /** Nothing replaces a set-aside folder, and the comparison searches it for the items that it misses. A bad block can hide those. */
    private boolean mayHaveSpares(Spares.Source source) {
        Copy copy = source.lender();
        boolean replaced = copy.getFolder().isEmpty() || Remnants.isName(copy.getFolder());
        return !Plan.haveSameLog(copy, source.best())
                && (replaced || !damageLists.badBlocks().isEmpty());
    }

    private CompletableFuture<Void> addSpares(Iterator<Place> items, Spares.Source source) {
        while (items.hasNext()) {
            Place item = items.next();
            if (item.getVersion() > seen.getOrDefault(item.getName(), 0L)) {
                seen.put(item.getName(), item.getVersion());
                spares.add(item, source, isLent(item));
            }
            if (spares.isFull()) {
                return settleSpares().thenComposeAsync(_ -> addSpares(items, source), session.loop);
            }
        }
        return completedFuture(null);
    }

    /** Traces the batch. Those that have moved into a bad block are lent, and those in doubt are saved. */
    private CompletableFuture<Void> settleSpares() {
        Spares batch = spares;
        spares = new Spares(batchBytes);
        Set<Long> patches = new HashSet<>();
        SpanSet emptyHomes = new SpanSet();
        for (Plan.Revival revival : plan.revivals()) {
            if (revival.copies().isEmpty()) {
                emptyHomes.add(revival.span());
            } else {
                patches.addAll(revival.copies().getFirst().getPatchesList());
            }
        }
        ListMultimap<Spares.Source, Place> needed = LinkedListMultimap.create();
        ListMultimap<Spares.Source, Place> unsure = LinkedListMultimap.create();
        return new Tracing(session, plan, batch)
                .run()
                .thenCompose(_ -> {
                    for (Spares.Spare spare : batch.all()) {
                        if (spare.leadsTo(damageLists.badBlocks(), patches)) {
                            needed.put(spare.source, spare.place);
                            // No home will be left to tell the comparison of this.
                            if (emptyHomes.contains(spare.name().homeKey())) {
                                damageLists.add(spare.name(), ItemRepair.Harm.SET_BACK);
                            }
                        } else if (!spare.lent && !spare.isObsolete()) {
                            unsure.put(spare.source, spare.place);
                        }
                    }
                    return session.inTurn(
                            needed.keySet().iterator(),
                            source -> give(
                                    source, Lend.newBuilder().setSpares(true).addAllItems(needed.get(source))));
                })
                .thenCompose(
                        _ -> session.inTurn(unsure.keySet().iterator(), source -> save(source, unsure.get(source))));
    }

    private CompletableFuture<Void> save(Spares.Source source, List<Place> unsure) {
        // Other items may share their versions.
        Set<Place> wanted = Set.copyOf(unsure);
        List<Long> versions = unsure.stream().map(Place::getVersion).toList();
        return eachPage(source.lender(), source.span(), versions, page -> {
            report.saveUnsure(page.stream()
                    .filter(row -> wanted.contains(Loans.placeOf(row)))
                    .toList());
            return completedFuture(null);
        });
    }

    /** Not those from before an earlier recovery, which may hold what has been deleted since. */
    private static Stream<Spares.Source> otherCopies(Plan.Revival revival) {
        Copy best = revival.copies().getFirst();
        return revival.copies().stream()
                .skip(1)
                .filter(copy -> Ids.epochOf(copy.getGeneration()) == Ids.epochOf(best.getGeneration()))
                .flatMap(copy -> copy.getPartsList().stream()
                        .map(Wire::span)
                        .filter(revival.span()::overlaps)
                        .map(part -> new Spares.Source(copy, part.intersect(revival.span()), best)));
    }

    private CompletableFuture<Void> list(Copy source, Span span, Function<List<Place>, CompletableFuture<?>> take) {
        return eachPage(
                source,
                span,
                List.of(),
                items -> take.apply(items.stream().map(Loans::placeOf).toList()));
    }

    private CompletableFuture<Void> eachPage(
            Copy source, Span span, List<Long> versions, Function<List<Change>, CompletableFuture<?>> take) {
        return eachPage(Borrow.newBuilder().setSource(source).addAllVersions(versions), span, take);
    }

    private CompletableFuture<Void> eachPage(
            Borrow.Builder asked, Span span, Function<List<Change>, CompletableFuture<?>> take) {
        Copy source = asked.getSource();
        if (span.isEmpty()) {
            return completedFuture(null);
        }
        RecoveryRequest.Builder borrow = RecoveryRequest.newBuilder().setKey(Wire.of(span.start()));
        borrow.setBorrow(asked.setEnd(Wire.of(span.end())));
        // Nothing is left to save of a lagging copy that its server has erased since the survey.
        Predicate<Failure> harmless = failure -> failure.getCause().equals(RecoveryService.COPY_ERASED)
                && plan.revivals().stream()
                        .noneMatch(revival -> revival.copies().indexOf(source) == 0);
        return session.ask(source.getNode(), borrow, harmless).thenCompose(page -> {
            Key next = page.hasNext() ? Wire.key(page.getNext()) : span.end();
            return take.apply(page.getFoundList()).thenCompose(_ -> eachPage(asked, new Span(next, span.end()), take));
        });
    }

    private CompletableFuture<?> give(Spares.Source source, Lend.Builder lend) {
        if (lend.getItemsCount() + lend.getGoneCount() == 0) {
            return completedFuture(null);
        }
        borrowers.add(source.best());
        lend.getItemsList().forEach(item -> lent.merge(ItemName.of(item.getName()), item.getVersion(), Math::max));
        lend.setLender(source.lender()).setSpan(Wire.of(source.span()));
        return session.ask(source.best().getNode(), RecoveryRequest.newBuilder().setLend(lend));
    }

    private CompletableFuture<Set<Place>> gone(Plan.Loan loan, Copy source, List<Place> places) {
        List<RecoveryRequest.Deny.Builder> questions = new ArrayList<>();
        for (Copy home : plan.damagedHomes()) {
            Span keys = Wire.span(home.getRange());
            questions.add(RecoveryRequest.Deny.newBuilder()
                    .setWitness(home)
                    .addAllItems(places.stream()
                            .filter(item ->
                                    keys.contains(ItemName.of(item.getName()).homeKey()))
                            .toList()));
        }
        Copy ground = loan.witness();
        if (ground != null && !ground.equals(source)) {
            questions.add(RecoveryRequest.Deny.newBuilder()
                    .setWitness(ground)
                    .setSpan(Wire.of(loan.span()))
                    .addAllItems(places));
        }
        questions.removeIf(question -> question.getItemsCount() == 0);
        Set<Place> gone = new HashSet<>();
        return session.each(
                        questions,
                        question -> session.ask(
                                        question.getWitness().getNode(),
                                        RecoveryRequest.newBuilder().setDeny(question))
                                .thenAccept(reply -> gone.addAll(reply.getGoneList())))
                .thenApply(_ -> gone);
    }

    private static Place keyOf(Place item) {
        return Loans.at(item.getName(), item.getCell());
    }
}
