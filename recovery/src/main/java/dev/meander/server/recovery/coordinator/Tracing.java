package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.EvidenceOrder;
import dev.meander.server.recovery.coordinator.Spares.Spare;
import dev.meander.wire.Evidence;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
                .thenCompose(_ -> askServingHomes())
                .thenCompose(_ -> session.inTurn(lost(Span.GROUND).iterator(), this::askLostGround))
                .thenCompose(_ -> searchServingGround());
    }

    /** Its servers read all their rows for that, so it is the last resort. */
    private CompletableFuture<Void> searchServingGround() {
        List<Spare> sought = spares.all().stream().filter(Spare::needsSearch).toList();
        return session.inTurn(
                serving(Span.GROUND).stream().filter(_ -> !sought.isEmpty()).iterator(),
                ground -> EvidenceScan.run(
                        session,
                        ground,
                        () -> Span.HOMES,
                        only(sought),
                        (_, page) -> page.getEvidenceList().forEach(spares::learn)));
    }

    private static RecoveryRequest.Scan.Only only(List<Spare> asked) {
        return RecoveryRequest.Scan.Only.newBuilder()
                .addAllNames(Lists.transform(asked, spare -> spare.place.getName()))
                .build();
    }

    private CompletableFuture<Void> askServingHomes() {
        // What an interrupted run has founded serves this one, and may lack anything.
        SpanSet sound = new SpanSet(serving(Span.ALL));
        session.revived().spans().forEach(sound::remove);
        Map<Span, List<Spare>> byHome = spares.all().stream()
                .filter(spare -> !plan.lost().contains(spare.name().homeKey()))
                .collect(groupingBy(
                        spare -> requireNonNull(session.map.route(spare.name().homeKey()))
                                .span(),
                        LinkedHashMap::new,
                        toList()));
        return session.each(byHome.entrySet(), home -> askServingHome(home.getKey(), home.getValue(), sound));
    }

    private CompletableFuture<Void> askServingHome(Span homes, List<Spare> asked, SpanSet sound) {
        TreeMap<Key, Long> marks = new TreeMap<>();
        return EvidenceScan.run(session, homes, () -> Span.HOMES, only(asked), (start, page) -> {
                    marks.put(start, page.getMark());
                    for (Evidence row : page.getEvidenceList()) {
                        if (EvidenceOrder.mayBeUncommitted(row, page.getMark())) {
                            spares.homeUnsure(row.getName());
                        } else {
                            spares.learn(row);
                        }
                    }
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
        return RecoveryRequest.Deny.newBuilder().setWitness(revival.source()).setSpan(Wire.of(revival.span()));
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
