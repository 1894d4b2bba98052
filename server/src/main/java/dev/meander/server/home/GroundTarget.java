package dev.meander.server.home;

import static dev.meander.server.base.Counters.Event.WRITES_GROUND_BEHIND;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.home.GroundCaller.Probe;
import dev.meander.server.home.GroundCaller.Step;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes steps to the leader of one ground range, in batches, until each has been taken. After a failure it searches for
 * the leader with empty requests, ever more slowly, and the steps wait here.
 */
final class GroundTarget {
    private static final long LATELY_NANOS = 2_500_000_000L;
    private static final long MIN_REST_NANOS = 25_000_000L;
    /** A write that waits for a verdict needs several failures in turn, and must have it before its client gives up. */
    private static final long MAX_PROBED_REST_NANOS = 100_000_000L;

    private static final long MAX_REST_NANOS = 500_000_000L;
    private static final int MAX_REQUEST_BYTES = 256 << 10;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private static final class Call {
        final long node;
        final long sentNanos;
        final List<Step> steps;

        Call(long node, long sentNanos, List<Step> steps) {
            this.node = node;
            this.sentNanos = sentNanos;
            this.steps = steps;
        }
    }

    private final Services services;
    private final GroundCaller caller;
    private final GroundPace pace = new GroundPace();
    private final List<Call> calls = new ArrayList<>();
    private List<Step> steps = new ArrayList<>();
    private List<Probe> probes = new ArrayList<>();
    private RangeHint hint;
    private Key key;
    /** The node to try next. */
    private long node;

    /** Why the range last said that it was unavailable, until it has a leader again. */
    private @Nullable String cause;

    /** When the last request that succeeded was sent. */
    private long heardNanos = LONG_AGO;
    /** When its reply came, or before any, when this was made. */
    private long answeredNanos;

    private long probedNanos = LONG_AGO;
    private long lostNanos;
    private int turn;
    private boolean due;
    private boolean lost;
    private boolean resting;
    private boolean probing;

    GroundTarget(Services services, GroundCaller caller, RangeHint hint, Key key) {
        this.services = services;
        this.caller = caller;
        this.hint = hint;
        this.key = key;
        this.answeredNanos = services.loop().nanos();
        this.node = hint.getLeader() != 0 ? hint.getLeader() : nextVoter(0);
    }

    boolean isIdle() {
        return calls.isEmpty() && steps.isEmpty() && probes.isEmpty() && !probing && !resting;
    }

    boolean heardLately(long nowNanos) {
        return nowNanos - heardNanos < LATELY_NANOS;
    }

    /** Why no new write should wait for this range, or null. */
    @Nullable
    Failure refusal(long nowNanos) {
        if (!pace.isLate(nowNanos) || (!pace.isSwamped(nowNanos) && caller.hasRoomForLate())) {
            return null;
        }
        services.counters().count(WRITES_GROUND_BEHIND);
        // A batch waits out OVERLOADED but fails on UNAVAILABLE, which a range that is only new or slow must not get.
        return nowNanos - answeredNanos < GroundCaller.NO_MAJORITY_NANOS
                ? Wire.failure(Failure.Code.OVERLOADED, "range " + id() + " is behind with its writes")
                : Wire.failure(
                        Failure.Code.UNAVAILABLE,
                        cause != null ? cause : "range " + id() + " has stopped taking writes");
    }

    void add(Step step) {
        key = step.key();
        steps.add(step);
        flushSoon();
    }

    void add(Probe probe) {
        key = probe.key;
        probes.add(probe);
        flushSoon();
    }

    void follow(RangeHint newer) {
        if (newer.getTerm() > hint.getTerm() && newer.getLeader() != 0) {
            lead(newer.getLeader());
        }
        hint = newer;
    }

    void tick(long nowNanos) {
        survey();
        if (!steps.isEmpty()) {
            flushSoon();
        }
        // A server that still answers will say so itself if it loses the lead.
        if (!calls.isEmpty()
                && !probing
                && !lost
                && isSilent(node)
                && pace.suspects(calls.getFirst().sentNanos, probedNanos, nowNanos)) {
            sendProbe(nextVoter(node));
        }
    }

    void flush() {
        due = false;
        if (resting) {
            return;
        }
        if (!steps.isEmpty() && !lost && mayCall()) {
            sendWhatFits();
        }
        if (!probing && !resting && (!probes.isEmpty() || (lost && !steps.isEmpty()))) {
            sendProbe(node);
        }
    }

    private long id() {
        return hint.getRange().getId();
    }

    private boolean mayCall() {
        return calls.isEmpty()
                || pace.mayCall(
                        calls.getFirst().sentNanos,
                        calls.getLast().sentNanos,
                        services.loop().nanos());
    }

    private void survey() {
        steps.removeIf(step -> !step.sender().isWaiting());
        long oldest = oldest(steps);
        for (Call call : calls) {
            oldest = Math.min(oldest, oldest(call.steps));
        }
        for (Probe probe : probes) {
            oldest = Math.min(oldest, probe.beganNanos);
        }
        pace.waiting(oldest);
    }

    private static long oldest(List<Step> steps) {
        long oldest = Long.MAX_VALUE;
        for (Step step : steps) {
            oldest = Math.min(oldest, step.beganNanos());
        }
        return oldest;
    }

    /** Steps on their way to any other node will not be answered in time. */
    private void lead(long leader) {
        if (leader != node) {
            pace.leaderChanged();
        }
        node = leader;
        lost = false;
        cause = null;
        calls.removeIf(call -> call.node != leader && steps.addAll(call.steps));
        flushSoon();
    }

    void flushSoon() {
        if (!due) {
            due = true;
            caller.flushSoon(this);
        }
    }

    private void sendWhatFits() {
        GroundLink link = link(node);
        if (calls.isEmpty() && isSilent(node)) {
            node = nextVoter(node);
            rest();
            return;
        }
        int sent = 0;
        for (long room = link == null ? Long.MAX_VALUE : link.room(); room > 0 && sent < steps.size(); ) {
            int from = sent;
            int bytes = 0;
            while (sent < steps.size() && bytes < Math.min(room, MAX_REQUEST_BYTES)) {
                bytes += steps.get(sent++).change().getSerializedSize();
            }
            room -= bytes;
            sendSteps(link, List.copyOf(steps.subList(from, sent)), bytes);
        }
        steps.subList(0, sent).clear();
        if (link != null && !steps.isEmpty()) {
            link.await(this);
        }
    }

    private @Nullable GroundLink link(long to) {
        return caller.link(to, hint.getRange().getMembers());
    }

    private void sendSteps(@Nullable GroundLink link, List<Step> batch, int bytes) {
        Call call = new Call(node, services.loop().nanos(), batch);
        calls.add(call);
        StepRequest.Builder request = request(batch.getFirst().key());
        batch.forEach(step -> request.addSteps(step.change()));
        caller.call(link, request, bytes, reply -> {
            if (!calls.remove(call)) {
                return;
            }
            if (reply.hasFailure()) {
                steps.addAll(batch);
                failed(call.node, reply.getFailure());
            } else {
                taken(call, reply.getStepReply());
            }
        });
    }

    private void taken(Call call, StepReply reply) {
        long now = services.loop().nanos();
        heardNanos = Math.max(heardNanos, call.sentNanos);
        answeredNanos = now;
        pace.answered(call.sentNanos, now);
        if (pace.isLate(now)) {
            survey();
        }
        reply.getHintsList().forEach(services.map()::learn);
        for (int i = 0; i < call.steps.size(); i++) {
            Step step = call.steps.get(i);
            if (reply.getResults(i) == StepReply.Result.NOT_HERE) {
                caller.route(step);
            } else if (step.sender().isWaiting()) {
                step.sender().stepped(reply.getResults(i), reply.getFloor());
            }
        }
        if (!steps.isEmpty()) {
            flushSoon();
        }
    }

    private void sendProbe(long asked) {
        probing = true;
        probedNanos = services.loop().nanos();
        caller.call(link(asked), request(key), 0, reply -> probed(asked, reply));
    }

    private void probed(long asked, Message reply) {
        probing = false;
        List<Probe> waiting = probes;
        if (reply.hasFailure()) {
            failed(asked, reply.getFailure());
            probes = new ArrayList<>();
            waiting.forEach(probe -> refuseOrRetry(probe, asked, reply.getFailure()));
            return;
        }
        probes = new ArrayList<>();
        heardNanos = Math.max(heardNanos, probedNanos);
        answeredNanos = services.loop().nanos();
        reply.getStepReply().getHintsList().forEach(services.map()::learn);
        lead(asked);
        survey();
        for (Probe probe : waiting) {
            ClusterMap.Route route = services.map().route(probe.key);
            if (route != null && route.range().getId() == id()) {
                probe.verdict.accept(null);
            } else {
                caller.route(probe);
            }
        }
    }

    /** One replica's word is not enough: it may be the one that is cut off, and a detour may yet reach the leader. */
    private void refuseOrRetry(Probe probe, long asked, Failure failure) {
        if (failure.getCode() == Failure.Code.UNAVAILABLE || failure.getCode() == Failure.Code.OVERLOADED) {
            probe.refusal = failure.toBuilder().clearHints().build();
            probe.leaderRefused |= asked == hint.getLeader();
        }
        probe.disputed |= failure.getCode() == Failure.Code.MISROUTED;
        boolean askedAll = ++probe.failures > hint.getRange().getMembers().getVotersCount();
        boolean overdue = services.loop().nanos() - probe.beganNanos > GroundCaller.NO_MAJORITY_NANOS;
        if (askedAll && probe.refusal != null && (overdue || !probe.disputed || probe.leaderRefused)) {
            probe.verdict.accept(probe.refusal);
        } else if (askedAll && overdue) {
            probe.verdict.accept(Wire.failure(Failure.Code.UNAVAILABLE, "range " + id() + " has no majority"));
        } else {
            caller.route(probe);
        }
    }

    private boolean isSilent(long other) {
        GroundLink link = link(other);
        return link != null && link.isSilent();
    }

    private void failed(long asked, Failure failure) {
        long term = hint.getTerm();
        failure.getHintsList().forEach(services.map()::learn);
        ClusterMap.Route route = services.map().route(key);
        if (route != null && route.range().getId() == id()) {
            follow(route.hint());
        }
        if (failure.getCode() == Failure.Code.UNAVAILABLE) {
            heardNanos = LONG_AGO;
            cause = failure.getMessage();
        }
        if (hint.getTerm() == term && asked == node && !resting) {
            node = failure.getCode() == Failure.Code.OVERLOADED ? asked : nextVoter(asked);
            rest();
        }
        // The range may have split or merged.
        List<Step> unsent = steps;
        steps = new ArrayList<>();
        unsent.forEach(caller::route);
    }

    private void rest() {
        long now = services.loop().nanos();
        lostNanos = lost ? lostNanos : now;
        lost = true;
        resting = true;
        long longest = probes.isEmpty() ? MAX_REST_NANOS : MAX_PROBED_REST_NANOS;
        services.loop().schedule(Math.clamp((now - lostNanos) / 8, MIN_REST_NANOS, longest), () -> {
            resting = false;
            flushSoon();
        });
    }

    private long nextVoter(long other) {
        List<Long> voters = hint.getRange().getMembers().getVotersList();
        for (int tries = 1; ; tries++) {
            long next = Ids.nodeOf(voters.get(Math.floorMod(turn++, voters.size())));
            if (next != other || tries > voters.size()) {
                return next;
            }
        }
    }

    private StepRequest.Builder request(Key about) {
        return StepRequest.newBuilder()
                .setRange(id())
                .setGeneration(hint.getRange().getGeneration())
                .setKey(Wire.of(about));
    }
}
