package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.HomeMend;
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

    Claims(Session session) {
        this.session = session;
    }

    /** Once every home is held, and before anything is read or sent. */
    CompletableFuture<Void> claimAll() {
        return session.walk(
                        Span.GROUND,
                        rest -> claim(rest.start()).thenApply(reply -> {
                            tickets.put(rest.start(), reply.getMark());
                            return Wire.key(reply.getNext());
                        }))
                .thenCompose(_ -> requireHomes());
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
                        .thenCompose(reply -> requireHomes().thenRun(() -> {
                            tickets.put(key, reply.getMark());
                            request.getStepsBuilder().setGeneration(reply.getMark());
                        })));
    }

    private CompletableFuture<RecoveryReply> claim(Key key) {
        return session.askLeader(key, RecoveryRequest.newBuilder().setSteps(StepRequest.getDefaultInstance()));
    }

    /** Fails unless this run still holds them all. */
    private CompletableFuture<Void> requireHomes() {
        return session.toEachLeader(Span.HOMES, RecoveryRequest.newBuilder().setMend(HomeMend.getDefaultInstance()));
    }
}
