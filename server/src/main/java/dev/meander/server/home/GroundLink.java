package dev.meander.server.home;

import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.StepRequest;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Carries the calls of this server's homes to one other server, and notices when that server falls silent. Steps are
 * answered only once they are complete, so their delay proves nothing. A call without steps is <i>quick</i>: it is answered
 * at once. The server is silent if it has owed such an answer for long, and said nothing else. Then only pings go.
 */
final class GroundLink implements Detour.Traveller {
    private static final long WATCH_NANOS = 250_000_000;
    private static final long SEEK_NANOS = 600_000_000;
    private static final long MIN_PATIENCE_NANOS = 400_000_000;
    private static final long MAX_PATIENCE_NANOS = 1_500_000_000;
    private static final long MIN_PING_GAP_NANOS = 100_000_000;
    private static final long MAX_PING_GAP_NANOS = 1_000_000_000L;
    private static final long WANTED_NANOS = 1_000_000_000L;
    private static final long FORGET_NANOS = 60_000_000_000L;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;
    private static final long NEVER = Long.MAX_VALUE;

    private record Sent(long number, long nanos, boolean quick) {}

    final long node;
    final Detour detour;

    private final Services services;
    private final GroundCaller caller;
    private final Map<Sent, Consumer<Message>> awaited = new LinkedHashMap<>();
    /** The calls after the last that has been answered. A link keeps its order, so all earlier ones have been read. */
    private final ArrayDeque<Sent> unread = new ArrayDeque<>();
    /** Those of some range on the server, which are likely to reach it. */
    private Members neighbours = Members.getDefaultInstance();

    private long calls;
    private long wantedNanos;
    private long pingedNanos = LONG_AGO;
    private long heardNanos = LONG_AGO;
    private long delayNanos;
    /** When an unread call failed on its way, if nothing has been heard since. */
    private long lostNanos = NEVER;

    GroundLink(Services services, GroundCaller caller, long node) {
        this.services = services;
        this.caller = caller;
        this.node = node;
        this.detour = new Detour(services, node, this);
    }

    void wantedFor(Members members) {
        long now = services.loop().nanos();
        if (now - wantedNanos > WANTED_NANOS && isUntested(now) && awaited.isEmpty()) {
            // Or a server that has long been back would count against a range's majority without being asked.
            reset();
        }
        neighbours = members;
        wantedNanos = now;
    }

    @Override
    public boolean isSilent() {
        return lostNanos != NEVER || silenceNanos(services.loop().nanos()) > patienceNanos();
    }

    @Override
    public void rerouted() {
        reset();
        List.copyOf(awaited.keySet()).forEach(this::giveUp);
    }

    boolean mayRelay() {
        return detour.isDirect() && (!isSilent() || isUntested(services.loop().nanos()));
    }

    boolean isForgotten(long nowNanos) {
        return nowNanos - wantedNanos > FORGET_NANOS;
    }

    void call(StepRequest.Builder request, Consumer<Message> onReply) {
        if (isSilent()) {
            mindSilence(services.loop().nanos());
            services.loop().execute(() -> onReply.accept(silence(Failure.Code.NOT_SENT)));
        } else {
            awaited.put(send(request), onReply);
        }
    }

    void tick(long nowNanos) {
        detour.tick(nowNanos);
        if (!awaited.isEmpty()) {
            awaited.keySet().stream()
                    .filter(call -> call.quick && nowNanos - call.nanos > patienceNanos())
                    .toList()
                    .forEach(this::giveUp);
        }
        if (isSilent()) {
            mindSilence(nowNanos);
        } else if (!awaited.isEmpty()
                && owedNanos() == NEVER
                && nowNanos - (unread.isEmpty() ? heardNanos : unread.getFirst().nanos) > WATCH_NANOS) {
            send(Detour.ping());
        }
    }

    /** A silence that has not been tested lately may be over. */
    private boolean isUntested(long nowNanos) {
        return nowNanos - pingedNanos > 2 * MAX_PING_GAP_NANOS;
    }

    /** Since when a quick answer has been owed, or {@link #NEVER}. */
    private long owedNanos() {
        for (Sent call : unread) {
            if (call.quick) {
                return Math.min(lostNanos, call.nanos);
            }
        }
        return lostNanos;
    }

    private long silenceNanos(long nowNanos) {
        return Math.max(0, nowNanos - Math.max(owedNanos(), heardNanos));
    }

    private long patienceNanos() {
        return Math.clamp(3 * delayNanos, MIN_PATIENCE_NANOS, MAX_PATIENCE_NANOS);
    }

    private void mindSilence(long nowNanos) {
        long silence = silenceNanos(nowNanos);
        if ((nowNanos - wantedNanos < WANTED_NANOS || !awaited.isEmpty())
                && nowNanos - pingedNanos >= Math.clamp(silence / 2, MIN_PING_GAP_NANOS, MAX_PING_GAP_NANOS)) {
            send(Detour.ping());
            if (silence >= SEEK_NANOS) {
                detour.seek(caller.relaysTo(node, neighbours));
            }
        }
    }

    private Sent send(StepRequest.Builder request) {
        Sent call = new Sent(++calls, services.loop().nanos(), request.getStepsCount() == 0);
        unread.add(call);
        pingedNanos = call.quick ? call.nanos : pingedNanos;
        detour.call(
                request,
                call.quick
                        ? Detour.PING_TIMEOUT_NANOS
                        : services.map().failover().callNanos(),
                reply -> replied(call, reply));
        return call;
    }

    private void replied(Sent call, Message reply) {
        long now = services.loop().nanos();
        if (!Detour.isLost(reply)) {
            heardNanos = now;
            lostNanos = NEVER;
            delayNanos = call.quick ? now - call.nanos : Math.min(delayNanos, now - call.nanos);
            while (!unread.isEmpty() && unread.getFirst().number <= call.number) {
                unread.remove();
            }
        } else if (unread.contains(call)) {
            lostNanos = Math.min(owedNanos(), now);
            unread.remove(call);
        }
        Consumer<Message> onReply = awaited.remove(call);
        if (onReply != null) {
            onReply.accept(reply);
        }
    }

    private void reset() {
        unread.clear();
        lostNanos = NEVER;
    }

    private void giveUp(Sent call) {
        Consumer<Message> onReply = awaited.remove(call);
        if (onReply != null) {
            onReply.accept(silence(Failure.Code.IN_DOUBT));
        }
    }

    private Message silence(Failure.Code code) {
        return Wire.failed(code, services.nameOf(node) + " does not answer").build();
    }
}
