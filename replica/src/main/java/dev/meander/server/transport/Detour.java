package dev.meander.server.transport;

import static dev.meander.server.base.Counters.Event.DETOURS;

import dev.meander.protocol.Calls;
import dev.meander.protocol.Relayed;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.StepRequest;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The way from this server to another: direct, or through a third while only that works. A server that is down answers
 * by no way, so nothing changes for it.
 */
public final class Detour {
    /** Long enough for {@link dev.meander.protocol.Calls} to give up a silent connection and dial again. */
    public static final long PING_TIMEOUT_NANOS = 3_200_000_000L;

    private static final long CHECK_NANOS = 1_000_000_000L;
    private static final long GRACE_NANOS = 50_000_000;
    private static final int RELAYS_PER_TRY = 2;

    public interface Traveller {
        /** Whether the present way has stopped answering. */
        boolean isSilent();

        /** Calls that took the old way will not be answered. */
        void rerouted();
    }

    private final Services services;
    private final long node;
    private final Traveller traveller;
    /** 0 while the way is direct. */
    private long relay;

    private int turn;
    private long checkNanos;
    /** The direct way has been tried again since it was left, in vain. */
    private boolean confirmed;

    public Detour(Services services, long node, Traveller traveller) {
        this.services = services;
        this.node = node;
        this.traveller = traveller;
    }

    /** It names no range, so any server refuses it at once. A {@code Ping} between servers would pass for a reply. */
    public static StepRequest.Builder ping() {
        return StepRequest.newBuilder();
    }

    public static boolean isLost(Message reply) {
        return reply.getCall() == 0;
    }

    public boolean isDirect() {
        return relay == 0;
    }

    /** The node that passes the calls on, or 0. */
    public long relay() {
        return relay;
    }

    /** Whether the direct link has stayed broken while another way works. */
    public boolean isNeeded() {
        return confirmed && !traveller.isSilent();
    }

    public void call(Message.Builder request, long timeoutNanos, Consumer<Message> onReply) {
        call(relay, request, timeoutNanos, onReply);
    }

    /** See {@link Calls#callTogether}. The way must be direct. */
    public void callTogether(Message.Builder request, int count, long timeoutNanos, Calls.BundleReplies replies) {
        String address = services.addressOf(node);
        if (address != null) {
            services.calls().callTogether(address, request, count, timeoutNanos, replies);
        } else {
            call(
                    0,
                    request,
                    timeoutNanos,
                    unsent -> IntStream.range(0, count).forEach(call -> replies.replied(call, unsent)));
        }
    }

    /** Tries the next few of these relays. */
    public void seek(List<Long> relays) {
        long began = services.loop().nanos();
        for (int i = 0; i < Math.min(RELAYS_PER_TRY, relays.size()); i++) {
            long tried = relays.get(Math.floorMod(turn++, relays.size()));
            call(tried, Message.newBuilder().setStep(ping()), PING_TIMEOUT_NANOS, reply -> {
                if (!isLost(reply)) {
                    // A server that was only slow is about to answer the direct way too.
                    services.loop().schedule(GRACE_NANOS + (services.loop().nanos() - began) / 2, () -> take(tried));
                }
            });
        }
    }

    public void tick(long nowNanos) {
        if (relay != 0 && nowNanos >= checkNanos) {
            checkNanos = Long.MAX_VALUE;
            call(0, Message.newBuilder().setStep(ping()), PING_TIMEOUT_NANOS, this::checked);
        }
    }

    private void take(long found) {
        if (traveller.isSilent()) {
            services.counters().count(DETOURS);
            relay = found;
            traveller.rerouted();
        }
    }

    private void checked(Message reply) {
        checkNanos = services.loop().nanos() + CHECK_NANOS;
        confirmed = isLost(reply);
        if (!confirmed) {
            relay = 0;
            if (traveller.isSilent()) {
                traveller.rerouted();
            }
        }
    }

    private void call(long through, Message.Builder message, long timeoutNanos, Consumer<Message> onReply) {
        String address = services.addressOf(through == 0 ? node : through);
        if (address == null) {
            Message unsent =
                    Wire.failed(Failure.Code.NOT_SENT, "no address is known").build();
            services.loop().execute(() -> onReply.accept(unsent));
        } else if (through == 0) {
            services.calls().call(address, message, timeoutNanos, onReply);
        } else {
            Relayed.call(services.calls(), address, node, message, timeoutNanos, onReply);
        }
    }
}
