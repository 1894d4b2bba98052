package dev.meander.server.cluster;

import dev.meander.server.transport.Detour;
import dev.meander.wire.Message;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Carries this server's calls to one leader of the control range, and seeks a detour while that is silent. */
final class ControlLink implements Detour.Traveller {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int SLOW_DELAYS = 4;

    private record Call(Message request, long deadlineNanos, Consumer<Message> onReply) {}

    private final Host host;
    private final long leader;
    private final Detour detour;
    private final Map<Long, Call> awaited = new LinkedHashMap<>();
    private long lastCall;
    /** When the first call was sent since the leader last answered. */
    private long owedNanos = NEVER;

    /** How long its last answer took. */
    private long delayNanos;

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

    void tick() {
        long now = host.loop().nanos();
        detour.tick(now);
        if (isSilent() && now >= seekNanos) {
            seekNanos = now + Math.min(now - owedNanos, Timing.silence(host.map()));
            detour.seek(oneRelay());
        }
    }

    /** At random: all servers find a dead leader silent at once, and would swamp its followers during their election. */
    private List<Long> oneRelay() {
        List<Long> others = host.map().servers().stream()
                .filter(Roster::holdsItsName)
                .map(Server::getId)
                .filter(node -> node != leader && node != host.self().getId())
                .toList();
        return others.isEmpty()
                ? others
                : List.of(others.get(host.loop().random().nextInt(others.size())));
    }

    void describe(Report.Builder report) {
        report.setRelay(detour.relay());
        if (detour.isNeeded()) {
            report.addDetoured(leader);
        }
    }

    /** Soon enough for a report to go round before this server counts as down, unless the leader is slow and pings would slow it more. */
    @Override
    public boolean isSilent() {
        return owedNanos < host.loop().nanos() - Math.max(Timing.report(host.map()), SLOW_DELAYS * delayNanos);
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
                delayNanos = host.loop().nanos() - now;
            }
            if (awaited.remove(number) != null) {
                call.onReply.accept(reply);
            }
        });
    }
}
