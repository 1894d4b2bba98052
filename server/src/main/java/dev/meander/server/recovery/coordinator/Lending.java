package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.Copy;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes up for the bad blocks of the best copies, before their servers found the ground. Other copies lend their items.
 * The homes would remove those that have been deleted, but they may be lost too. So every copy that can tell is asked
 * here, about the lent items and the best copy's own.
 */
final class Lending {
    private final Session session;
    private final Plan plan;

    Lending(Session session, Plan plan) {
        this.session = session;
        this.plan = plan;
    }

    CompletableFuture<Void> run() {
        return session.each(plan.loans(), this::lend)
                .thenCompose(_ -> session.each(plan.revivals(), this::lendPatched));
    }

    private CompletableFuture<Void> lend(Plan.Loan loan) {
        Function<Copy, CompletableFuture<?>> borrow = lender -> eachPage(
                lender,
                loan.span(),
                List.of(),
                items -> gone(loan, lender, items)
                        .thenCompose(gone -> give(
                                loan.best(),
                                items.stream()
                                        .filter(item -> !gone.contains(placeOf(item)))
                                        .toList())));
        return session.inTurn(loan.lenders().iterator(), borrow).thenCompose(_ -> prune(loan));
    }

    /** The block may have held what removed an older row, which then shows again. */
    private CompletableFuture<Void> prune(Plan.Loan loan) {
        if (loan.witness() == null && plan.damagedHomes().isEmpty()) {
            return completedFuture(null);
        }
        return eachPage(
                loan.best(),
                loan.span(),
                List.of(),
                items -> gone(loan, loan.best(), items)
                        .thenCompose(gone -> give(
                                loan.best(),
                                items.stream()
                                        .filter(item -> gone.contains(placeOf(item)))
                                        .map(item -> item.toBuilder()
                                                .clearValue()
                                                .setDeleted(true)
                                                .build())
                                        .toList())));
    }

    /** A patch in the best copy's log may take an item from a bad block to any key, and another copy have taken it. */
    private CompletableFuture<Void> lendPatched(Plan.Revival revival) {
        List<Copy> copies = revival.copies();
        if (copies.isEmpty() || copies.getFirst().getPatchesCount() == 0) {
            return completedFuture(null);
        }
        Copy best = copies.getFirst();
        return session.inTurn(
                copies.stream().skip(1).iterator(),
                lender -> session.inTurn(
                        lender.getPartsList().stream()
                                .map(Wire::span)
                                .filter(revival.span()::overlaps)
                                .map(revival.span()::intersect)
                                .iterator(),
                        span -> eachPage(lender, span, best.getPatchesList(), items -> give(best, items))));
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

    private static Place placeOf(Change item) {
        return Place.newBuilder()
                .setName(item.getName())
                .setCell(item.getCell())
                .setVersion(item.getVersion())
                .build();
    }
}
