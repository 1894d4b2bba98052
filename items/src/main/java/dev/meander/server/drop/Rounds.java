package dev.meander.server.drop;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Gets the steps of one drop, or of an index's phase, to many ranges, and repeats each until it is taken. */
final class Rounds {
    private static final long MAX_REST_NANOS = 100_000_000;
    private static final long FIRST_PAUSE_NANOS = 1_000_000;
    private static final int MAX_PAUSE_DOUBLINGS = 8;

    /** Keys that have yet to take the present step, and how often their first has been asked. */
    private record Part(Span span, int attempts) {}

    private final Services services;
    private final OwnerCalls calls;
    private final LayerHome home;
    private final BooleanSupplier ended;

    /** How many ranges have taken a step. */
    long steps;

    /** What a range has last said against a step that is still to be taken. */
    String obstacle = "";

    private long heardNanos;
    private long longestSilenceNanos;

    /** @param ended once it is true, nothing more is sent or run */
    Rounds(OwnerCalls calls, LayerHome home, BooleanSupplier ended) {
        this.services = home.services();
        this.calls = calls;
        this.home = home;
        this.ended = ended;
        this.heardNanos = services.loop().nanos();
    }

    /** The longest time so far in which no range has taken a step. */
    long longestSilenceNanos() {
        return Math.max(longestSilenceNanos, services.loop().nanos() - heardNanos);
    }

    /** Since a range last took a step, or said that it is at work on an index. */
    long silenceNanos() {
        return services.loop().nanos() - heardNanos;
    }

    /**
     * One step, for all keys of some spans. Only the spans in the replies count, so the map may be wrong in any way.
     *
     * @param request the one for the range at a key
     * @param taken hears each range's reply, with the first key that it was asked for
     */
    void run(
            List<Span> spans,
            Function<Key, DropStepRequest.Builder> request,
            BiConsumer<Key, DropStepReply> taken,
            Runnable then) {
        Round round = new Round(request, taken, then);
        for (Span keys : spans) {
            Key from = keys.start();
            for (ClusterMap.Route route : keys.isEmpty()
                    ? List.<ClusterMap.Route>of()
                    : services.map().routes(keys)) {
                if (from.isBefore(route.span().start())) {
                    round.add(new Span(from, route.span().start()));
                    from = route.span().start();
                }
            }
            round.add(new Span(from, keys.end()));
        }
        if (round.open == 0) {
            then.run();
        }
        round.advance();
    }

    void after(long nanos, Runnable next) {
        services.loop().schedule(nanos, () -> {
            if (!ended.getAsBoolean()) {
                next.run();
            }
        });
    }

    private final class Round {
        final Function<Key, DropStepRequest.Builder> requestFrom;
        final BiConsumer<Key, DropStepReply> taken;
        final Runnable then;
        final ArrayDeque<Part> waiting = new ArrayDeque<>();

        /** Parts that have not been taken, wherever they are. */
        int open;

        /** How many servers the calls in progress keep busy. */
        int busy;

        Round(Function<Key, DropStepRequest.Builder> requestFrom, BiConsumer<Key, DropStepReply> taken, Runnable then) {
            this.requestFrom = requestFrom;
            this.taken = taken;
            this.then = then;
        }

        void add(Span span) {
            if (!span.isEmpty()) {
                open++;
                waiting.add(new Part(span, 0));
            }
        }

        /** About one range for each server at a time. Clearing holds up the loops of all three of a home's servers. */
        void advance() {
            while (!ended.getAsBoolean() && busy < services.map().serverCount() && !waiting.isEmpty()) {
                Part part = waiting.remove();
                Key key = part.span.start();
                DropStepRequest.Builder request =
                        requestFrom.apply(key).setKey(Wire.of(key)).setSender(services.node());
                boolean clears = request.getStep().getKind() == DropStep.Kind.CLEAR;
                int servers = clears ? 3 : 1;
                busy += servers;
                long began = services.loop().nanos();
                calls.call(key, part.attempts, Message.newBuilder().setDropStep(request), reply -> {
                    // Clearing a full home takes tens of milliseconds. The writes that have waited get as long again.
                    long restNanos = clears && reply.getDropStepReply().getCut().getDeleted() > 0
                            ? Math.min(services.loop().nanos() - began, MAX_REST_NANOS)
                            : 0;
                    replied(part, reply);
                    after(restNanos, () -> {
                        busy -= servers;
                        advance();
                    });
                });
            }
        }

        void replied(Part part, Message reply) {
            DropStepReply result = reply.getDropStepReply();
            Span span = Wire.span(result.getSpan());
            if (reply.hasDropStepReply() && !result.getPending() && span.contains(part.span.start())) {
                steps++;
                longestSilenceNanos = longestSilenceNanos();
                heardNanos = services.loop().nanos();
                home.rollback().hear(result.getDisksList());
                home.leader().addHearsay(result.getDisksList());
                obstacle = part.attempts > 0 ? "" : obstacle;
                taken.accept(part.span.start(), result);
                add(new Span(span.end(), part.span.end()));
                if (--open == 0 && !ended.getAsBoolean()) {
                    then.run();
                }
                return;
            }
            if (result.getBuilding()) {
                heardNanos = services.loop().nanos();
            } else if (result.getPending()) {
                obstacle = "the ground has yet to take an earlier write of the layer";
            } else if (obstacle.isEmpty() || reply.getFailure().getCode() == Failure.Code.UNAVAILABLE) {
                // A call that was lost names only an address.
                ClusterMap.Route route = reply.getCall() == 0 ? services.map().route(part.span.start()) : null;
                obstacle = (route == null ? "" : "range " + route.range().getId() + ": ")
                        + reply.getFailure().getMessage();
            }
            after(FIRST_PAUSE_NANOS << Math.min(part.attempts, MAX_PAUSE_DOUBLINGS), () -> {
                waiting.add(new Part(part.span, part.attempts + 1));
                advance();
            });
        }
    }
}
