package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.Spares.Spare;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Asks the homes and the ground what has become of some spares, while the lost ranges are still only copies. */
final class Tracing {
    private final Session session;
    private final Plan plan;
    private final Spares spares;

    Tracing(Session session, Plan plan, Spares spares) {
        this.session = session;
        this.plan = plan;
        this.spares = spares;
    }

    CompletableFuture<Void> run() {
        return session.inTurn(lost(Span.HOMES).iterator(), this::askLostHome)
                .thenCompose(_ -> session.inTurn(serving(Span.HOMES).iterator(), this::askServingHomes))
                .thenCompose(_ -> session.inTurn(lost(Span.GROUND).iterator(), this::askLostGround))
                // That is a read of most of a large cluster, so it is the last resort.
                .thenCompose(_ -> spares.all().stream().anyMatch(Spare::needsSearch)
                        ? session.inTurn(serving(Span.GROUND).iterator(), this::scan)
                        : completedFuture(null));
    }

    private CompletableFuture<Void> askServingHomes(Span homes) {
        List<Spare> asked = within(homes);
        if (asked.isEmpty()) {
            return completedFuture(null);
        }
        // What an interrupted run has founded serves this one, and may lack anything.
        SpanSet sound = new SpanSet(serving(Span.ALL));
        session.revived().spans().forEach(sound::remove);
        TreeMap<Key, Long> marks = new TreeMap<>();
        return EvidenceScan.run(session, homes, () -> Span.HOMES, (start, page) -> {
                    marks.put(start, page.getMark());
                    page.getEvidenceList().forEach(spares::learn);
                    if (sound.contains(start)) {
                        page.getEvidenceList().forEach(row -> spares.learnFromSoundHome(row, sound));
                    }
                })
                .thenRun(() -> asked.forEach(spare -> {
                    spare.homeAnswered();
                    // A home knows every version up to its mark.
                    long mark = requireNonNull(marks.floorEntry(spare.name().homeKey()))
                            .getValue();
                    if (spare.isUntraced() && spare.place.getVersion() <= mark) {
                        spares.gone(spare.place);
                    }
                }));
    }

    private CompletableFuture<Void> askLostHome(Plan.Revival home) {
        if (!home.copies().isEmpty()) {
            return askHome(wholeOf(home), home.span());
        }
        return session.inTurn(plan.damagedHomes().iterator(), witness -> {
            Span keys = Wire.span(witness.getRange());
            return keys.overlaps(home.span())
                    ? askHome(RecoveryRequest.Deny.newBuilder().setWitness(witness), keys.intersect(home.span()))
                    : completedFuture(null);
        });
    }

    private CompletableFuture<Void> askHome(RecoveryRequest.Deny.Builder question, Span keys) {
        List<Spare> asked = within(keys);
        return ask(question, asked, reply -> {
            asked.forEach(Spare::homeAnswered);
            reply.getUnsureList().forEach(item -> spares.homeUnsure(item.getName()));
            reply.getGoneList().forEach(spares::gone);
        });
    }

    private static RecoveryRequest.Deny.Builder wholeOf(Plan.Revival revival) {
        return RecoveryRequest.Deny.newBuilder()
                .setWitness(revival.copies().getFirst())
                .setSpan(Wire.of(revival.span()));
    }

    /** That the best copy denies them at their keys is known. */
    private CompletableFuture<Void> askLostGround(Plan.Revival ground) {
        return ground.copies().isEmpty() ? completedFuture(null) : ask(wholeOf(ground), spares.all(), _ -> {});
    }

    private CompletableFuture<Void> ask(
            RecoveryRequest.Deny.Builder question, Collection<Spare> asked, Consumer<RecoveryReply> take) {
        if (asked.isEmpty()) {
            return completedFuture(null);
        }
        question.addAllItems(Lists.transform(List.copyOf(asked), spare -> spare.place));
        return session.ask(
                        question.getWitness().getNode(),
                        RecoveryRequest.newBuilder().setDeny(question))
                .thenAccept(reply -> {
                    reply.getEvidenceList().forEach(spares::learn);
                    take.accept(reply);
                });
    }

    private CompletableFuture<Void> scan(Span span) {
        return EvidenceScan.run(
                session,
                span,
                () -> Span.HOMES,
                (_, page) -> page.getEvidenceList().forEach(spares::learn));
    }

    private List<Spare> within(Span homes) {
        return spares.all().stream()
                .filter(spare -> homes.contains(spare.name().homeKey()))
                .toList();
    }

    private List<Plan.Revival> lost(Span kind) {
        return plan.revivals().stream()
                .filter(revival -> kind.overlaps(revival.span()))
                .toList();
    }

    private List<Span> serving(Span kind) {
        SpanSet keys = new SpanSet(List.of(kind));
        plan.lost().spans().forEach(keys::remove);
        return keys.spans();
    }
}
