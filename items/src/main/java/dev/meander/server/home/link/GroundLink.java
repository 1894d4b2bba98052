package dev.meander.server.home.link;

import static java.util.Objects.requireNonNull;

import dev.meander.protocol.Calls;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.StepAnswer;
import dev.meander.protocol.StepBundle;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.LoadEstimator;
import dev.meander.server.transport.Detour;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries the calls of this server's homes to one other server, for all its ranges. While that server is behind with
 * its reading they go in spaced bursts, which share their packets. While it is silent only pings go.
 */
final class GroundLink implements Detour.Traveller {
    /** What a packet and a further call in it cost their receiver, in bytes of steps. */
    private static final int PACKET_BYTES = 2048;

    private static final int CALL_BYTES = 256;
    /** A bundle takes no more calls once it has this much. */
    private static final int FULL_BUNDLE_BYTES = 256 << 10;

    private static final long WATCH_NANOS = 500_000_000;
    private static final long SEEK_NANOS = 600_000_000;
    private static final long MIN_PING_GAP_NANOS = 100_000_000;
    private static final long MAX_PING_GAP_NANOS = 1_000_000_000L;
    private static final long WANTED_NANOS = 1_000_000_000L;
    private static final long FORGET_NANOS = 60_000_000_000L;

    /** Has steps to send on a link. */
    interface Waiter {
        void endRest();

        /** There may be room for them now. */
        void flushSoon();
    }

    private record Question(StepRequest.Builder request, Consumer<Message> onReply) {}

    final long node;
    final Detour detour;

    /** It is among those that its caller's next flush takes. */
    boolean due;

    private final Services services;
    private final GroundCaller caller;
    private final LinkWindow window = new LinkWindow();
    private final Map<LinkWindow.Sent, Consumer<Message>> awaited = new LinkedHashMap<>();
    private final List<Question> questions = new ArrayList<>();
    private final Set<Waiter> waiting = new LinkedHashSet<>();
    private final Set<Waiter> resting = new LinkedHashSet<>();
    private final Combiner combiner;

    /** The calls that the next flush sends together. */
    private @Nullable Bundle gathering;

    /** What the last bundle of answers has said of the server. */
    private StepReply heard = StepReply.getDefaultInstance();

    private long combinedNanos = Long.MIN_VALUE / 2;
    private long restEndNanos = Long.MIN_VALUE / 2;
    /** Those of some range on the server, which are likely to reach it. */
    private Members neighbours = Members.getDefaultInstance();

    private long wantedNanos;
    private long pingedNanos = Long.MIN_VALUE / 2;
    /** The bytes for each range in the burst that the next flush sends, or 0 if there is none. */
    private long share;

    private boolean sentInFlush;
    private long wakeNanos = Long.MAX_VALUE;

    GroundLink(Services services, GroundCaller caller, long node) {
        this.services = services;
        this.caller = caller;
        this.node = node;
        this.detour = new Detour(services, node, this);
        this.combiner = new Combiner(services.node(), caller, this);
        window.shareAmong(services.map().serverCount());
    }

    void wantedFor(Members members) {
        neighbours = members;
        wanted();
    }

    /** Passes on a call of any server's homes. */
    void combine(Combiner.Passed call) {
        wanted();
        combinedNanos = wantedNanos;
        combiner.add(call);
    }

    private void wanted() {
        long now = services.loop().nanos();
        if (window.isSilent(now) && isUntested(now) && now - wantedNanos > WANTED_NANOS && awaited.isEmpty()) {
            // Or a server that has long been back would count against a range's majority without being asked.
            window.reset();
        }
        wantedNanos = now;
    }

    @Override
    public boolean isSilent() {
        return window.isSilent(services.loop().nanos());
    }

    @Override
    public void rerouted() {
        window.reset();
        List.copyOf(awaited.keySet()).forEach(this::giveUp);
        wake();
    }

    boolean mayRelay() {
        return detour.isDirect() && (!isSilent() || isUntested(services.loop().nanos()));
    }

    /** A silence that has not been tested lately may be over. */
    private boolean isUntested(long nowNanos) {
        return nowNanos - pingedNanos > 2 * MAX_PING_GAP_NANOS;
    }

    boolean isForgotten(long nowNanos) {
        return nowNanos - wantedNanos > FORGET_NANOS;
    }

    /** The bytes of steps that one range may send in this flush. The last step may pass it. */
    long room() {
        return share > 0
                ? share
                : Math.max(0, window.room(services.loop().nanos()) - (gathering == null ? 0 : gathering.bytes));
    }

    /** The target is flushed once there is room. */
    void await(Waiter target) {
        if (waiting.add(target)) {
            caller.flushSoon(this);
        }
    }

    /** Lets the target send so long after the last such burst, together with all others that rest. */
    void rest(Waiter target, long nanos) {
        if (resting.add(target) && resting.size() == 1) {
            long now = services.loop().nanos();
            restEndNanos = Math.max(now, restEndNanos + nanos);
            services.loop().schedule(restEndNanos - now, () -> {
                resting.forEach(Waiter::endRest);
                resting.clear();
            });
        }
    }

    /** Steps go at once, so they need {@link #room}. A request without any waits its turn. */
    void call(StepRequest.Builder request, List<ChangeRecord> steps, int stepBytes, Consumer<Message> onReply) {
        if (steps.isEmpty()) {
            questions.add(new Question(request, onReply));
        } else {
            // Steps that are passed on have the time of their homes.
            services.clusterTime().saw(request.getTimeMs(), steps);
            request.setTimeMs(
                    request.getTimeMs() != 0
                            ? request.getTimeMs()
                            : services.clusterTime().millis());
            awaited.put(send(ChangeRecords.put(request, steps), stepBytes), onReply);
        }
        caller.flushSoon(this);
    }

    /** A relay passes on one call and its one reply. */
    boolean takesBundles() {
        return detour.isDirect();
    }

    /** It goes with this flush, so it needs {@link #room}. */
    void bundle(RangeCall call) {
        services.clusterTime().saw(0, call.steps());
        if (gathering == null) {
            gathering = new Bundle();
            caller.flushSoon(this);
        }
        gathering.calls.add(call);
        gathering.bytes += call.bytes() + CALL_BYTES;
        if (gathering.bytes >= FULL_BUNDLE_BYTES) {
            sendBundle();
        }
    }

    private void sendBundle() {
        Bundle bundle = gathering;
        if (bundle == null) {
            return;
        }
        gathering = null;
        StepRequest.Builder request = StepRequest.newBuilder()
                .setSender(services.node())
                .setTimeMs(services.clusterTime().millis())
                .addAllDisks(caller.disksOfHomes(bundle.calls))
                .setBundle(StepBundle.ofCalls(bundle.calls));
        LinkWindow.Sent sent = window.sent(
                services.loop().nanos(), bundle.bytes + (sentInFlush ? 0 : PACKET_BYTES - CALL_BYTES), false);
        sentInFlush = true;
        bundle.sent = sent;
        awaited.put(sent, lost -> bundle.calls.forEach(call -> call.refused(lost.getFailure())));
        detour.callTogether(
                Message.newBuilder().setStep(request),
                bundle.calls.size(),
                services.map().failover().callNanos(),
                bundle);
    }

    /** After the ranges have sent their steps. */
    void flush() {
        long now = services.loop().nanos();
        sendBundle();
        combiner.flush();
        if (!questions.isEmpty() && (sentInFlush || window.mayAsk(now))) {
            questions.forEach(question -> awaited.put(send(question.request, 0), question.onReply));
            questions.clear();
        }
        if (sentInFlush && window.wantsPing(now)) {
            send(Detour.ping(), 0);
        }
        share = 0;
        sentInFlush = false;
        if (window.isSilent(now)) {
            mindSilence(now);
        } else {
            wake();
        }
    }

    void tick(long nowNanos) {
        detour.tick(nowNanos);
        window.shareAmong(
                nowNanos - combinedNanos < WANTED_NANOS
                        ? LoadEstimator.GROUPS
                        : services.map().serverCount());
        if (!combiner.isIdle()) {
            combiner.flushSoon();
        }
        if (window.owesReply() || !awaited.isEmpty()) {
            awaited.keySet().stream()
                    .filter(call -> call.quick() && nowNanos - call.nanos() > window.patienceNanos())
                    .toList()
                    .forEach(this::giveUp);
            if (window.isSilent(nowNanos)) {
                mindSilence(nowNanos);
            } else if (!window.owesReply() && window.quietNanos(nowNanos) > WATCH_NANOS) {
                pingAlone();
            }
        }
    }

    private void mindSilence(long nowNanos) {
        long silence = window.silenceNanos(nowNanos);
        if ((nowNanos - wantedNanos < WANTED_NANOS || !awaited.isEmpty())
                && nowNanos - pingedNanos >= Math.clamp(silence / 2, MIN_PING_GAP_NANOS, MAX_PING_GAP_NANOS)) {
            pingAlone();
            if (silence >= SEEK_NANOS) {
                detour.seek(caller.relaysTo(node, neighbours));
            }
        }
        List<Question> unsent = List.copyOf(questions);
        questions.clear();
        unsent.forEach(question -> question.onReply.accept(silence(Failure.Code.NOT_SENT)));
    }

    private void pingAlone() {
        send(Detour.ping(), 0);
        sentInFlush = false;
    }

    private LinkWindow.Sent send(StepRequest.Builder request, int stepBytes) {
        // The window counts on the order of the calls.
        sendBundle();
        long now = services.loop().nanos();
        boolean quick = ChangeRecords.isEmpty(request);
        LinkWindow.Sent call = window.sent(now, stepBytes + (sentInFlush ? CALL_BYTES : PACKET_BYTES), quick);
        sentInFlush = true;
        pingedNanos = quick ? now : pingedNanos;
        detour.call(
                Message.newBuilder().setStep(request),
                quick ? Detour.PING_TIMEOUT_NANOS : services.map().failover().callNanos(),
                reply -> replied(call, reply));
        return call;
    }

    private void note(LinkWindow.Sent call, Message reply) {
        if (Detour.isLost(reply)) {
            window.failed(call, services.loop().nanos());
        } else {
            window.answered(call, services.loop().nanos());
        }
    }

    private void replied(LinkWindow.Sent call, Message reply) {
        note(call, reply);
        Consumer<Message> onReply = awaited.remove(call);
        if (onReply != null) {
            onReply.accept(reply);
        }
        wake();
    }

    private void giveUp(LinkWindow.Sent call) {
        Consumer<Message> onReply = awaited.remove(call);
        if (onReply != null) {
            onReply.accept(silence(Failure.Code.IN_DOUBT));
        }
    }

    /** Begins a burst, if anything waits and there is room. All ranges get the same share, so none is starved. */
    private void wake() {
        long now = services.loop().nanos();
        if (!waiting.isEmpty() && share == 0) {
            long room = window.room(now);
            if (room > 0) {
                share = Math.max(1, room / waiting.size());
                waiting.forEach(Waiter::flushSoon);
                waiting.clear();
                caller.flushSoon(this);
            } else if (now < window.stepsDueNanos()) {
                wakeBy(window.stepsDueNanos(), now);
            } else if (!window.owesReply()) {
                pingAlone();
            }
        }
        if (!questions.isEmpty()) {
            if (window.mayAsk(now)) {
                caller.flushSoon(this);
            } else if (!window.owesReply()) {
                wakeBy(window.questionsDueNanos(), now);
            }
        }
    }

    private void wakeBy(long nanos, long nowNanos) {
        if (nanos < wakeNanos) {
            wakeNanos = nanos;
            services.loop().schedule(nanos - nowNanos, () -> {
                if (wakeNanos == nanos) {
                    wakeNanos = Long.MAX_VALUE;
                    wake();
                }
            });
        }
    }

    private Message silence(Failure.Code code) {
        return Wire.failed(code, services.nameOf(node) + " does not answer").build();
    }

    /** Calls that have left together, and are answered one by one. */
    private final class Bundle implements Calls.BundleReplies {
        final List<RangeCall> calls = new ArrayList<>();
        int bytes;
        LinkWindow.@Nullable Sent sent;
        private int ended;

        @Override
        public void replied(int call, Message reply) {
            note(requireNonNull(sent), reply);
            caller.heard(node, sent.nanos(), reply.getStepReply());
            if (reply.hasFailure()) {
                end(call).refused(reply.getFailure());
            } else {
                end(call).answered(StepAnswer.of(reply.getStepReply()), reply.getStepReply());
            }
            wake();
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // the very same message
        public void answered(int call, StepAnswer answer, StepReply server) {
            window.answered(requireNonNull(sent), services.loop().nanos());
            if (server != heard) {
                heard = server;
                caller.heard(node, sent.nanos(), server);
            }
            end(call).answered(answer, server);
            wake();
        }

        private RangeCall end(int call) {
            if (++ended == calls.size()) {
                awaited.remove(sent);
            }
            return calls.get(call);
        }
    }
}
