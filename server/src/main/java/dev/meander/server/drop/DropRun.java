package dev.meander.server.drop;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.Drop;
import dev.meander.wire.DropReply;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Takes one drop through its three steps, each over all ranges of a kind before the next. */
final class DropRun {
    /** A watcher hears how far the drop is after this long, well before its call would time out. */
    private static final long REPORT_NANOS = 250_000_000;

    private static final long MAX_REST_NANOS = 100_000_000;
    private static final long FIRST_PAUSE_NANOS = 1_000_000;
    private static final int MAX_PAUSE_DOUBLINGS = 8;

    /** Keys that have yet to take the present step, and how often their first has been asked. */
    private record Part(Span span, int attempts) {}

    private final Services services;
    private final OwnerCalls calls;
    private final Drop drop;
    private final BooleanSupplier isCurrent;
    private final List<Consumer<Message.Builder>> watchers = new ArrayList<>();

    /** By the first key of each part of the homes. */
    private final SortedMap<Key, Long> cuts = new TreeMap<>();

    private boolean started;
    private boolean done;
    private boolean ended;
    private long steps;
    private long deleted;
    private String obstacle = "";

    DropRun(Services services, OwnerCalls calls, Drop drop, BooleanSupplier isCurrent) {
        this.services = services;
        this.calls = calls;
        this.drop = drop;
        this.isCurrent = isCurrent;
    }

    /** Once true it stays so. */
    boolean hasEnded() {
        ended |= done || !isCurrent.getAsBoolean();
        return ended;
    }

    /** Starts the drop if need be, and replies when it is done or a moment has passed. */
    void watch(Consumer<Message.Builder> reply) {
        watchers.add(reply);
        if (watchers.size() == 1) {
            services.loop().schedule(REPORT_NANOS, this::report);
        }
        if (!started) {
            started = true;
            cut();
        }
    }

    private void cut() {
        new Round(
                        DropStep.Kind.CUT,
                        Span.HOMES,
                        (from, home) -> cuts.put(from, home.getCut().getVersion()),
                        this::erase)
                .advance();
    }

    private void erase() {
        // A floor that is ahead of the clock would pull the clock forward.
        long highest = cuts.values().stream().mapToLong(Long::longValue).max().orElseThrow();
        long earlyMicros = highest - services.clock().now();
        if (earlyMicros > 0) {
            services.loop().schedule(1000 * earlyMicros, this::erase);
        } else {
            new Round(DropStep.Kind.ERASE, Span.GROUND, (_, _) -> {}, this::clear).advance();
        }
    }

    private void clear() {
        BiConsumer<Key, DropStepReply> count =
                (_, home) -> deleted += home.getCut().getDeleted();
        new Round(DropStep.Kind.CLEAR, Span.HOMES, count, () -> {
                    done = true;
                    report();
                })
                .advance();
    }

    private void report() {
        List<Consumer<Message.Builder>> waiting = List.copyOf(watchers);
        watchers.clear();
        for (Consumer<Message.Builder> watcher : waiting) {
            watcher.accept(
                    done && cuts.containsValue(0L)
                            ? Wire.failed(
                                    Failure.Code.CONFLICT, "it took longer to reach a home than notes.retention-ms")
                            : Message.newBuilder()
                                    .setDropReply(DropReply.newBuilder()
                                            .setDrop(drop)
                                            .setDone(done)
                                            .setSteps(steps)
                                            .setObstacle(obstacle)
                                            .setDeleted(deleted)));
        }
    }

    /** One step, for all keys of a span. Only the spans in the replies count, so the map may be wrong in any way. */
    private final class Round {
        final DropStep step;
        final BiConsumer<Key, DropStepReply> taken;
        final Runnable then;
        final ArrayDeque<Part> waiting = new ArrayDeque<>();

        /** Parts that have not been taken, wherever they are. */
        int open;

        int calling;

        Round(DropStep.Kind kind, Span keys, BiConsumer<Key, DropStepReply> taken, Runnable then) {
            DropStep.Builder builder = DropStep.newBuilder().setKind(kind).setDrop(drop);
            if (kind == DropStep.Kind.ERASE) {
                cuts.forEach((from, version) -> builder.addCuts(
                        DropStep.HomeCut.newBuilder().setFrom(from.cell()).setVersion(version)));
            }
            this.step = builder.build();
            this.taken = taken;
            this.then = then;
            Key from = keys.start();
            for (ClusterMap.Route route : services.map().routes(keys)) {
                add(new Span(from, route.span().start()));
                from = route.span().start();
            }
            add(new Span(from, keys.end()));
        }

        void add(Span span) {
            if (!span.isEmpty()) {
                open++;
                waiting.add(new Part(span, 0));
            }
        }

        /** About one range for each server at a time. Clearing holds up the loops of a home's three servers, so it has a third of that. */
        void advance() {
            int most = Math.ceilDiv(services.map().serverCount(), step.getKind() == DropStep.Kind.CLEAR ? 3 : 1);
            while (!hasEnded() && calling < most && !waiting.isEmpty()) {
                Part part = waiting.remove();
                calling++;
                long began = services.loop().nanos();
                DropStepRequest.Builder request = DropStepRequest.newBuilder()
                        .setKey(Wire.of(part.span.start()))
                        .setStep(step)
                        .setSender(services.node());
                calls.call(
                        part.span.start(),
                        part.attempts,
                        Message.newBuilder().setDropStep(request),
                        reply -> replied(part, reply, services.loop().nanos() - began));
            }
        }

        void replied(Part part, Message reply, long tookNanos) {
            DropStepReply result = reply.getDropStepReply();
            Span span = Wire.span(result.getSpan());
            if (reply.hasDropStepReply() && !result.getPending() && span.contains(part.span.start())) {
                steps++;
                obstacle = part.attempts > 0 ? "" : obstacle;
                taken.accept(part.span.start(), result);
                add(new Span(span.end(), part.span.end()));
                if (--open == 0 && !hasEnded()) {
                    then.run();
                }
            } else {
                if (result.getPending()) {
                    obstacle = "the ground has yet to take an earlier write of the layer";
                } else if (obstacle.isEmpty() || reply.getFailure().getCode() == Failure.Code.UNAVAILABLE) {
                    obstacle = reply.getFailure().getMessage();
                }
                services.loop().schedule(FIRST_PAUSE_NANOS << Math.min(part.attempts, MAX_PAUSE_DOUBLINGS), () -> {
                    waiting.add(new Part(part.span, part.attempts + 1));
                    advance();
                });
            }
            // Clearing a full home takes tens of milliseconds. The writes that have waited for it get as long again.
            long restNanos =
                    step.getKind() == DropStep.Kind.CLEAR && result.getCut().getDeleted() > 0
                            ? Math.min(tookNanos, MAX_REST_NANOS)
                            : 0;
            services.loop().schedule(restNanos, () -> {
                calling--;
                advance();
            });
        }
    }
}
