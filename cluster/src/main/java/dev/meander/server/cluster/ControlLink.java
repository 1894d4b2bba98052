package dev.meander.server.cluster;

import dev.meander.server.transport.Detour;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.JoinRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Carries this server's calls to one leader of the control range. While that is silent, it seeks a detour through
 * servers whose later calls have been answered. A leader that is only behind has answered none, so it is sent nothing more.
 */
final class ControlLink implements Detour.Traveller {
    private static final long NEVER = Long.MAX_VALUE;

    /** In one round of all servers, unless there are more servers than this. */
    private static final int QUESTIONS_OF_ALL = 128;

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
    /** Since the leader last answered. */
    private int seeks;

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
            seekNanos = now + Math.min((now - owedNanos) / 2, Timing.silence(host.map()));
            someRelays().forEach(this::seekIfOvertakenBy);
        }
    }

    /** Another server leads now, so the calls that wait here had better go there. */
    void abandon() {
        Message failure = Replies.failed(Failure.Code.IN_DOUBT, "the control range has another leader");
        awaited.values().forEach(call -> host.loop().execute(() -> call.onReply.accept(failure)));
        awaited.clear();
    }

    private void seekIfOvertakenBy(Server relay) {
        long askedNanos = host.loop().nanos();
        JoinRequest.Builder greeting = JoinRequest.newBuilder().setCluster(host.cluster());
        host.calls()
                .call(
                        relay.getAddress(),
                        Message.newBuilder()
                                .setControl(ControlRequest.newBuilder().setJoin(greeting)),
                        Timing.CALL,
                        reply -> {
                            long sentNanos = askedNanos
                                    - reply.getControlReply().getJoin().getAnsweredCallAgeMs() * Timing.MILLI;
                            if (reply.hasControlReply() && sentNanos - delayNanos > owedNanos) {
                                detour.seek(List.of(relay.getId()));
                            }
                        });
    }

    /**
     * At random: all servers find a dead leader silent at once, and would swamp its followers during their election.
     * Every other time those of a third zone come first, as the link between two whole zones may be broken.
     */
    private List<Server> someRelays() {
        Server self = host.self();
        Server far = host.map().server(leader);
        List<Server> others = new ArrayList<>(host.map().servers());
        others.removeIf(
                other -> !Roster.holdsItsName(other) || other.getId() == leader || other.getId() == self.getId());
        Collections.shuffle(others, host.loop().random());
        if (seeks++ % 2 == 0 && far != null) {
            List<String> ends = List.of(self.getZone(), far.getZone());
            others.sort(Comparator.comparing(other -> ends.contains(other.getZone())));
        }
        return others.stream()
                .limit(Math.max(1, QUESTIONS_OF_ALL / Math.max(1, others.size())))
                .toList();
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
        return owedNanos < host.loop().nanos() - Timing.report(host.map()) - delayNanos;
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
                seeks = 0;
                delayNanos = host.loop().nanos() - now;
            }
            if (awaited.remove(number) != null) {
                call.onReply.accept(reply);
            }
        });
    }
}
