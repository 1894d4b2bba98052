package dev.meander.server.cluster;

import dev.meander.server.transport.Detour;
import dev.meander.wire.Message;
import dev.meander.wire.Report;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Carries this server's calls to one leader of the control range, and seeks a detour while that is silent. */
final class ControlLink implements Detour.Traveller {
    private static final long NEVER = Long.MAX_VALUE;

    private record Call(Message request, long deadlineNanos, Consumer<Message> onReply) {}

    private final Host host;
    private final long leader;
    private final Detour detour;
    private final Map<Long, Call> awaited = new LinkedHashMap<>();
    private long lastCall;
    /** When the first call was sent since the leader last answered. */
    private long owedNanos = NEVER;

    private long seekNanos;

    ControlLink(Host host, long leader) {
        this.host = host;
        this.leader = leader;
        this.detour = host.wayTo(leader, this);
    }

    /** The request must be safe to repeat. */
    void call(Message.Builder request, long timeoutNanos, Consumer<Message> onReply) {
        send(new Call(request.build(), host.loop().nanos() + timeoutNanos, onReply));
    }

    void tick(Supplier<List<Long>> relays) {
        long now = host.loop().nanos();
        detour.tick(now);
        if (isSilent() && now >= seekNanos) {
            seekNanos = now + Timing.report(host.map());
            detour.seek(relays.get());
        }
    }

    void describe(Report.Builder report) {
        report.setRelay(detour.relay());
        if (detour.isNeeded()) {
            report.addDetoured(leader);
        }
    }

    /** Soon enough for a report to go round before this server counts as down. */
    @Override
    public boolean isSilent() {
        return owedNanos < host.loop().nanos() - Timing.report(host.map());
    }

    @Override
    public void rerouted() {
        owedNanos = NEVER;
        List<Call> stranded = List.copyOf(awaited.values());
        awaited.clear();
        stranded.forEach(this::send);
    }

    private void send(Call call) {
        long now = host.loop().nanos();
        long number = ++lastCall;
        owedNanos = Math.min(owedNanos, now);
        awaited.put(number, call);
        detour.call(call.request.toBuilder(), call.deadlineNanos - now, reply -> {
            if (!Detour.isLost(reply)) {
                owedNanos = NEVER;
            }
            if (awaited.remove(number) != null) {
                call.onReply.accept(reply);
            }
        });
    }
}
