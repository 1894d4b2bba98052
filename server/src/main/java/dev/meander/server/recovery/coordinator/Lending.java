package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.Copy;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the items of a plan's loans to the servers that are to found their ground. Those that have been deleted since
 * go in the comparison with the homes. A damaged home takes no part in that, so it is asked here.
 */
final class Lending {
    private final Session session;
    private final Plan plan;

    Lending(Session session, Plan plan) {
        this.session = session;
        this.plan = plan;
    }

    CompletableFuture<Void> run() {
        return session.each(plan.loans(), loan -> lend(loan, loan.span().start()));
    }

    private CompletableFuture<Void> lend(Plan.Loan loan, Key from) {
        if (from.equals(loan.span().end())) {
            return completedFuture(null);
        }
        RecoveryRequest.Builder borrow = RecoveryRequest.newBuilder().setKey(Wire.of(from));
        borrow.getBorrowBuilder()
                .setSource(loan.lender())
                .setEnd(Wire.of(loan.span().end()));
        return session.ask(loan.lender().getNode(), borrow).thenCompose(page -> {
            Set<ByteString> denied = new HashSet<>();
            return session.each(plan.damagedHomes(), home -> addDenied(home, page.getFoundList(), denied))
                    .thenCompose(_ -> {
                        RecoveryRequest.Builder lend = RecoveryRequest.newBuilder();
                        lend.getLendBuilder()
                                .addAllSteps(page.getFoundList().stream()
                                        .filter(item -> !denied.contains(item.getName()))
                                        .toList());
                        return session.ask(loan.best().getNode(), lend);
                    })
                    .thenCompose(_ -> lend(loan, Wire.key(page.getNext())));
        });
    }

    private CompletableFuture<Void> addDenied(Copy home, List<Change> items, Set<ByteString> denied) {
        Span keys = Wire.span(home.getRange());
        RecoveryRequest.Deny.Builder deny = RecoveryRequest.Deny.newBuilder().setHome(home);
        items.stream()
                .filter(item -> keys.contains(ItemName.of(item.getName()).homeKey()))
                .forEach(item ->
                        deny.addItems(Place.newBuilder().setName(item.getName()).setVersion(item.getVersion())));
        return deny.getItemsCount() == 0
                ? completedFuture(null)
                : session.ask(home.getNode(), RecoveryRequest.newBuilder().setDeny(deny))
                        .thenAccept(reply -> denied.addAll(reply.getDeniedList()));
    }
}
