package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Makes up for the bad blocks of the best copies, before their servers found the ground. Other copies lend their items.
 * The homes would remove those that have been deleted, but they may be lost too. So every copy that can tell is asked
 * here, about the lent items and the best copy's own.
 */
final class Lending {
    private final Session session;
    private final Plan plan;
    private final Spares spares;

    Lending(Session session, Plan plan, Spares spares) {
        this.spares = spares;
        this.session = session;
        this.plan = plan;
    }

    /** One at a time, since each question has a server rebuild a range in memory. */
    CompletableFuture<Void> run() {
        plan.loans().forEach(loan -> spares.addBadBlock(loan.span()));
        return session.inTurn(plan.loans().iterator(), this::lend)
                .thenCompose(_ -> session.inTurn(plan.revivals().iterator(), this::lendPatched))
                .thenCompose(_ -> session.inTurn(plan.revivals().iterator(), this::takeSpares));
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
                                .filter(item -> !gone.contains(placeOf(item)))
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

    private CompletableFuture<Void> takeSpares(Plan.Revival revival) {
        List<Copy> copies = revival.copies();
        if (plan.loans().isEmpty()
                || spares.isFull()
                || !Span.GROUND.overlaps(revival.span())
                || copies.stream()
                        .allMatch(
                                copy -> copy.getLastIndex() == copies.getFirst().getLastIndex())) {
            return completedFuture(null);
        }
        Set<ByteString> held = new HashSet<>();
        return eachPage(copies.getFirst(), revival.span(), List.of(), items -> {
                    items.forEach(item -> held.add(item.getName()));
                    return completedFuture(null);
                })
                .thenCompose(_ -> eachLender(
                        revival,
                        (lender, span) -> eachPage(lender, span, List.of(), items -> {
                            List<Change> lacking = items.stream()
                                    .filter(item -> !held.contains(item.getName()))
                                    .toList();
                            return borrow(lender, span, lacking, found -> {
                                found.forEach(spares::add);
                                return completedFuture(null);
                            });
                        })));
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
            Copy lender, Span span, List<Change> listed, Function<List<Change>, CompletableFuture<?>> take) {
        Set<Place> wanted = listed.stream().map(Lending::placeOf).collect(toSet());
        return listed.isEmpty()
                ? completedFuture(null)
                : eachPage(
                        lender,
                        span,
                        Lists.transform(listed, Change::getVersion),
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
