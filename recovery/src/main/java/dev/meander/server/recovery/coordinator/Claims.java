package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.StepRequest;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One run's right to change the ground. {@code LeaderRequests} says why a run that is overtaken loses it. */
final class Claims {
    private final Session session;
    /** By the first key that each is for. */
    private final TreeMap<Key, Long> tickets = new TreeMap<>();

    /** The keys that this run holds until it has finished, and that a later one takes before it claims anything. */
    private List<Span> held = List.of();

    Claims(Session session) {
        this.session = session;
    }

    /** Once these keys are held, and before anything is read or sent. */
    CompletableFuture<Void> claimAll(List<Span> heldKeys) {
        held = heldKeys;
        tickets.clear();
        return session.walk(
                        Span.GROUND,
                        rest -> claim(rest.start()).thenApply(reply -> {
                            tickets.put(rest.start(), reply.getMark());
                            return Wire.key(reply.getNext());
                        }))
                .thenCompose(_ -> requireHeld());
    }

    /** Sends steps to the leader of the key's range. That may be a new one, which must be claimed too. */
    CompletableFuture<RecoveryReply> send(Key key, List<Change> steps) {
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder();
        request.getStepsBuilder()
                .addAllSteps(steps)
                .setGeneration(requireNonNull(tickets.floorEntry(key)).getValue());
        return session.askLeader(
                key,
                request,
                () -> claim(key)
                        .thenCompose(reply -> requireHeld().thenRun(() -> {
                            tickets.put(key, reply.getMark());
                            request.getStepsBuilder().setGeneration(reply.getMark());
                        })));
    }

    private CompletableFuture<RecoveryReply> claim(Key key) {
        return session.askLeader(key, RecoveryRequest.newBuilder().setSteps(StepRequest.getDefaultInstance()));
    }

    /** Fails unless this run still holds them all. */
    private CompletableFuture<Void> requireHeld() {
        RangeMetas ranges = new RangeMetas();
        return session.each(held, keys -> ranges.ask(session, keys)).thenRun(() -> {
            if (ranges.in(Span.ALL).stream()
                    .anyMatch(range -> range.getRange().getRange().getHeldBy() != session.run)) {
                throw new RecoveryException(Failure.Code.UNAVAILABLE, "another recovery has taken over");
            }
        });
    }
}
