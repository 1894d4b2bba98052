package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.Copy;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Makes up for the bad blocks of the best copies, before their servers found the ground. Other copies lend their items.
 * The homes would remove those that have been deleted, but they may be lost too. So every copy that can tell is asked
 * here, about the lent items and the best copy's own. Outside the blocks only {@link Spares} are lent. All goes into the
 * first state of the new ranges, so an interruption loses none of it.
 */
final class Lending {
    private final Session session;
    private final Plan plan;
    private final Harms harms;
    private final long batchBytes;
    private Spares spares;

    /** @param batchBytes how much memory the spares that are traced at a time may take */
    Lending(Session session, Plan plan, Harms harms, long batchBytes) {
        this.session = session;
        this.plan = plan;
        this.harms = harms;
        this.batchBytes = batchBytes;
        this.spares = new Spares(batchBytes);
    }

    /** One at a time, since each question has a server rebuild a range. */
    CompletableFuture<Void> run() {
        plan.loans().forEach(loan -> harms.addBadBlock(loan.span()));
        return session.inTurn(plan.loans().iterator(), this::lend)
                .thenCompose(_ -> session.inTurn(plan.revivals().iterator(), this::lendPatched))
                .thenCompose(_ -> session.inTurn(plan.revivals().iterator(), this::findSpares))
                .thenCompose(_ -> lendSpares())
                .thenCompose(_ -> harms.save(Key.FIRST_HOME));
    }

    /** A small block can lie between nearly all keys, so only what the best copy lacks is lent. */
    private CompletableFuture<Void> lend(Plan.Loan loan) {
        if (loan.lenders().isEmpty() && plan.damagedHomes().isEmpty()) {
            return completedFuture(null);
        }
        Map<Place, Long> held = new HashMap<>();
        return eachPage(loan.best(), loan.span(), List.of(), items -> {
                    items.forEach(item -> held.put(keyOf(item), item.getVersion()));
                    return prune(loan, items);
                })
                .thenCompose(_ -> session.inTurn(
                        loan.lenders().iterator(),
                        lender -> eachPage(
                                lender,
                                loan.span(),
                                List.of(),
                                items -> lend(
                                        loan,
                                        lender,
                                        items.stream()
                                                .filter(item -> item.getVersion() > held.getOrDefault(keyOf(item), 0L))
                                                .toList()))));
    }

    private CompletableFuture<Void> lend(Plan.Loan loan, Copy lender, List<Change> lacking) {
        return gone(loan, lender, lacking)
                .thenCompose(gone -> borrow(
                        lender,
                        loan.span(),
                        lacking.stream()
                                .map(Lending::placeOf)
                                .filter(item -> !gone.contains(item))
                                .toList(),
                        items -> give(loan.best(), items)));
    }

    /** The block may have held what removed an older row of the best copy, which then shows again. */
    private CompletableFuture<?> prune(Plan.Loan loan, List<Change> items) {
        return gone(loan, loan.best(), items)
                .thenCompose(gone -> give(
                        loan.best(),
                        items.stream()
                                .filter(item -> gone.contains(placeOf(item)))
                                .map(item -> item.toBuilder().setDeleted(true).build())
                                .toList()));
    }

    /** A patch in the best copy's log may take an item from a bad block to any key, and another copy have taken it. */
    private CompletableFuture<Void> lendPatched(Plan.Revival revival) {
        List<Copy> copies = revival.copies();
        if (copies.isEmpty() || copies.getFirst().getPatchesCount() == 0) {
            return completedFuture(null);
        }
        Copy best = copies.getFirst();
        return eachLender(
                revival, (lender, span) -> eachPage(lender, span, best.getPatchesList(), items -> give(best, items)));
    }

    private CompletableFuture<Void> findSpares(Plan.Revival revival) {
        List<Copy> copies = revival.copies();
        if (harms.badBlocks().isEmpty()
                || !Span.GROUND.overlaps(revival.span())
                || copies.stream()
                        .allMatch(
                                copy -> copy.getLastIndex() == copies.getFirst().getLastIndex())) {
            return completedFuture(null);
        }
        Map<ByteString, Long> held = new HashMap<>();
        return eachPage(copies.getFirst(), revival.span(), List.of(), items -> {
                    items.forEach(item -> held.merge(item.getName(), item.getVersion(), Math::max));
                    return completedFuture(null);
                })
                .thenCompose(_ -> eachLender(
                        revival,
                        (lender, span) -> eachPage(
                                lender,
                                span,
                                List.of(),
                                items -> addSpares(
                                        items.stream()
                                                .filter(item ->
                                                        item.getVersion() > held.getOrDefault(item.getName(), 0L))
                                                .iterator(),
                                        new Spares.Source(lender, span, copies.getFirst())))));
    }

    private CompletableFuture<Void> addSpares(Iterator<Change> items, Spares.Source source) {
        while (items.hasNext()) {
            spares.add(placeOf(items.next()), source);
            if (spares.isFull()) {
                return lendSpares().thenComposeAsync(_ -> addSpares(items, source), session.loop);
            }
        }
        return completedFuture(null);
    }

    private CompletableFuture<Void> lendSpares() {
        Spares batch = spares;
        spares = new Spares(batchBytes);
        return new Tracing(session, plan, batch).run().thenCompose(_ -> {
            Map<Spares.Source, List<Place>> bySource = new LinkedHashMap<>();
            needed(batch)
                    .forEach(spare -> bySource.computeIfAbsent(spare.source, _ -> new ArrayList<>())
                            .add(spare.place));
            return session.inTurn(bySource.entrySet().iterator(), entry -> {
                Spares.Source source = entry.getKey();
                return borrow(
                        source.lender(),
                        source.span(),
                        entry.getValue(),
                        items -> give(
                                source.best(),
                                Lists.transform(
                                        items,
                                        item -> item.toBuilder()
                                                .setOrigin(item.getCell())
                                                .build())));
            });
        });
    }

    /** Also lists the harm that no home will be left to tell the comparison of. */
    private List<Spares.Spare> needed(Spares batch) {
        Set<Long> patches = new HashSet<>();
        SpanSet emptyHomes = new SpanSet();
        for (Plan.Revival revival : plan.revivals()) {
            if (revival.copies().isEmpty()) {
                emptyHomes.add(revival.span());
            } else {
                patches.addAll(revival.copies().getFirst().getPatchesList());
            }
        }
        SpanSet badBlocks = harms.badBlocks();
        List<Spares.Spare> needed = new ArrayList<>();
        for (Spares.Spare spare : batch.all()) {
            if (spare.leadsTo(badBlocks, patches)) {
                needed.add(spare);
                if (emptyHomes.contains(spare.name().homeKey())) {
                    harms.add(spare.name(), Verdict.Harm.SET_BACK);
                }
            } else if (spare.isUntraced()
                    && !badBlocks.contains(spare.key())
                    && !patches.contains(spare.place.getVersion())) {
                // No loan has taken it. Far more of those have been deleted than have moved into the block.
                harms.add(spare.name(), Verdict.Harm.LOST);
            }
        }
        return needed;
    }

    /** A copy from before an earlier recovery may hold what has been deleted since. */
    private CompletableFuture<Void> eachLender(
            Plan.Revival revival, BiFunction<Copy, Span, CompletableFuture<?>> work) {
        long epoch = Ids.epochOf(revival.copies().getFirst().getGeneration());
        return session.inTurn(
                revival.copies().stream()
                        .skip(1)
                        .filter(copy -> Ids.epochOf(copy.getGeneration()) == epoch)
                        .iterator(),
                lender -> session.inTurn(
                        lender.getPartsList().stream()
                                .map(Wire::span)
                                .filter(revival.span()::overlaps)
                                .map(revival.span()::intersect)
                                .iterator(),
                        span -> work.apply(lender, span)));
    }

    /** Gets the whole of items that have been listed. Others may share their versions. */
    private CompletableFuture<Void> borrow(
            Copy lender, Span span, List<Place> listed, Function<List<Change>, CompletableFuture<?>> take) {
        Set<Place> wanted = Set.copyOf(listed);
        return listed.isEmpty()
                ? completedFuture(null)
                : eachPage(
                        lender,
                        span,
                        Lists.transform(listed, Place::getVersion),
                        items -> take.apply(items.stream()
                                .filter(item -> wanted.contains(placeOf(item)))
                                .toList()));
    }

    private CompletableFuture<Void> eachPage(
            Copy source, Span span, List<Long> versions, Function<List<Change>, CompletableFuture<?>> take) {
        if (span.isEmpty()) {
            return completedFuture(null);
        }
        RecoveryRequest.Builder borrow = RecoveryRequest.newBuilder().setKey(Wire.of(span.start()));
        borrow.getBorrowBuilder().setSource(source).setEnd(Wire.of(span.end())).addAllVersions(versions);
        return session.ask(source.getNode(), borrow).thenCompose(page -> {
            Key next = Wire.key(page.getNext());
            return take.apply(page.getFoundList())
                    .thenCompose(_ -> eachPage(source, new Span(next, span.end()), versions, take));
        });
    }

    private CompletableFuture<?> give(Copy best, List<Change> items) {
        RecoveryRequest.Builder lend = RecoveryRequest.newBuilder();
        lend.getLendBuilder().addAllSteps(items);
        return items.isEmpty() ? completedFuture(null) : session.ask(best.getNode(), lend);
    }

    private CompletableFuture<Set<Place>> gone(Plan.Loan loan, Copy source, List<Change> items) {
        List<Place> places = items.stream().map(Lending::placeOf).toList();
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

    private static Place keyOf(Change item) {
        return Place.newBuilder()
                .setName(item.getName())
                .setCell(item.getCell())
                .build();
    }

    private static Place placeOf(Change item) {
        return keyOf(item).toBuilder().setVersion(item.getVersion()).build();
    }
}
