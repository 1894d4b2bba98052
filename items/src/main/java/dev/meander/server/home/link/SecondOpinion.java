package dev.meander.server.home.link;

import dev.meander.protocol.Ids;
import dev.meander.protocol.Relayed;
import dev.meander.server.base.Services;
import dev.meander.server.transport.Detour;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.StepRequest;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Asks a range's other voters, through third servers, when this server's own replica finds no majority. That replica and
 * the home share their links, so the home cannot check its word directly. No refusal waits for the answer.
 */
final class SecondOpinion {
    private static final long ASK_NANOS = 500_000_000;

    /** An answer outlasts the asking for the next. */
    private static final long HOLDS_NANOS = 2 * ASK_NANOS;

    private final Services services;
    private final BiFunction<Long, Members, List<Long>> relaysTo;
    private long askedNanos = Long.MIN_VALUE / 2;
    private long disputedNanos = Long.MIN_VALUE / 2;

    SecondOpinion(Services services, BiFunction<Long, Members, List<Long>> relaysTo) {
        this.services = services;
        this.relaysTo = relaysTo;
    }

    /** Whether another voter has just seen no want of a majority. */
    boolean disputes() {
        return services.loop().nanos() - disputedNanos < HOLDS_NANOS;
    }

    void seek(Members range, StepRequest.Builder question) {
        long now = services.loop().nanos();
        if (now - askedNanos < ASK_NANOS) {
            return;
        }
        askedNanos = now;
        List<Long> others = range.getVotersList().stream()
                .map(Ids::nodeOf)
                .filter(node -> node != services.node())
                .toList();
        for (long voter : others) {
            for (long relay : relaysTo.apply(voter, range)) {
                String address = services.addressOf(relay);
                if (address != null && !others.contains(relay)) {
                    Relayed.call(
                            services.calls(),
                            address,
                            voter,
                            Message.newBuilder().setStep(question),
                            Detour.PING_TIMEOUT_NANOS,
                            reply -> answered(now, reply));
                }
            }
        }
    }

    private void answered(long sentNanos, Message reply) {
        if (!Detour.isLost(reply) && (!reply.hasFailure() || reply.getFailure().getCode() == Failure.Code.MISROUTED)) {
            reply.getFailure().getHintsList().forEach(services.map()::learn);
            disputedNanos = Math.max(disputedNanos, sentNanos);
        }
    }
}
