package dev.meander.server.home.link;

import static dev.meander.server.base.Counters.Event.WRITES_GROUND_BEHIND;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.StepAnswer;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Overload;
import dev.meander.server.base.Services;
import dev.meander.server.home.admission.Window;
import dev.meander.server.home.link.GroundCaller.Step;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes steps to the leader of one ground range, in batches, until each has been taken. While the leader is lost
 * only empty requests go, and the steps wait here.
 */
final class GroundTarget implements GroundLink.Waiter {
    private static final long LATELY_NANOS = 2_500_000_000L;
    private static final int MAX_REQUEST_BYTES = 256 << 10;
    /** A call that has taken this long by way of a {@link Combiner} is repeated without it, to see who is silent. */
    private static final long COMBINED_PATIENCE_NANOS = 1_000_000_000L;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final class Call implements RangeCall {
        final long node = leader.node();
        final long generation = GroundTarget.this.generation;
        final long sentNanos = services.loop().nanos();
        final boolean combined;
        final List<Step> steps;
        final int bytes;

        Call(boolean combined, List<Step> steps, int bytes) {
            this.combined = combined;
            this.steps = steps;
            this.bytes = bytes;
        }

        @Override
        public long range() {
            return id;
        }

        @Override
        public long generation() {
            return generation;
        }

        @Override
        public List<ChangeRecord> steps() {
            return Lists.transform(steps, Step::change);
        }

        @Override
        public int bytes() {
            return bytes;
        }

        @Override
        public void answered(StepAnswer answer, StepReply server) {
            if (calls.remove(this)) {
                caller.relay(server.getDisksList(), steps);
                taken(this, answer);
            }
        }

        @Override
        public void refused(Failure failure) {
            if (calls.remove(this)) {
                GroundTarget.this.steps.addAll(steps);
                GroundTarget.this.refused(this, failure);
            }
        }
    }

    final long id;
    private final Services services;
    private final GroundCaller caller;
    private final GroundLeader leader;
    private final SecondOpinion secondOpinion;
    private final GroundPace pace = new GroundPace();
    final Window window;
    private final List<Call> calls = new ArrayList<>();
    private List<Step> steps = new ArrayList<>();
    private List<Probe> probes = new ArrayList<>();
    private RangeHint hint;

    // Of the hint, which is several cache misses away.
    private long generation;
    private Members members;

    /** What it has lately had, with the pieces that have been split off it. */
    private Span formerSpan;

    private Key key;

    /** Why the range last said that it was unavailable, until it has a leader again. */
    private @Nullable Failure cause;

    /** When the last request that succeeded was sent. */
    private long heardNanos = LONG_AGO;
    /** When its reply came, or before any, when this was made. */
    private long answeredNanos;

    private long probedNanos = LONG_AGO;
    private boolean due;
    private boolean probing;
    private boolean notesFull;
    /** A combined call has come to nothing, so calls go straight to the leader until it answers one. */
    private boolean direct;
    /** The steps that wait have been gathered for as long as a crowd's must be. */
    private boolean rested;

    GroundTarget(Services services, GroundCaller caller, RangeHint hint, Key key) {
        this.services = services;
        this.caller = caller;
        this.secondOpinion = new SecondOpinion(services, caller::relaysTo);
        this.window = new Window(services.loop()::nanos, caller::beforeFlush, this::behind);
        this.id = hint.getRange().getId();
        this.hint = hint;
        this.generation = hint.getRange().getGeneration();
        this.members = hint.getRange().getMembers();
        this.formerSpan = Wire.span(hint.getRange());
        this.key = key;
        this.answeredNanos = services.loop().nanos();
        this.leader = new GroundLeader(services.loop(), hint, this::flushSoon);
    }

    /** Whether this server's writes for the key have come here until lately. */
    boolean hasServed(Key ground) {
        return formerSpan.contains(ground) || Wire.span(hint.getRange()).contains(ground);
    }

    boolean isIdle() {
        return calls.isEmpty()
                && steps.isEmpty()
                && probes.isEmpty()
                && !probing
                && !leader.isResting()
                && !window.hasLine();
    }

    /**
     * Whether the refusal calls the range slow although no leader has answered, as when steps that are already late come
     * from another range. It may have lost its majority instead, which only asking it can tell.
     */
    boolean isUnconfirmed(Failure refusal) {
        return refusal.getCode() == Failure.Code.OVERLOADED && heardNanos == LONG_AGO;
    }

    boolean heardLately(long nowNanos) {
        return nowNanos - heardNanos < LATELY_NANOS;
    }

    /** Whether it has no leader that answers. */
    boolean isDown() {
        return leader.isLost() || (!calls.isEmpty() && isSilent(leader.node()));
    }

    /** Whether the range has said that it is unavailable, and no step is on its way there. */
    boolean isRefusing() {
        return cause != null && calls.isEmpty();
    }

    /** Why no new write should wait for this range, or null. */
    @Nullable
    Failure admit() {
        return caller.room.refuses(window) ? behind() : null;
    }

    private Failure behind() {
        long nowNanos = services.loop().nanos();
        Failure behind = Overload.refuse(
                services.counters(), WRITES_GROUND_BEHIND, "range " + id + " is behind with its writes");
        // A batch waits out OVERLOADED but fails on UNAVAILABLE, which a range that is only new or slow must not get.
        return nowNanos - answeredNanos < services.map().failover().electionNanos()
                ? behind
                : cause != null
                        ? cause
                        : Wire.failure(Failure.Code.UNAVAILABLE, "range " + id + " has stopped taking writes");
    }

    /** As of the range's last reply. */
    boolean hasTooManyNotes() {
        return notesFull;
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

    @SuppressWarnings("ReferenceEquality") // the very same hint
    void follow(RangeHint newer) {
        if (newer == hint) {
            return;
        }
        if (newer.getTerm() > hint.getTerm() && newer.getLeader() != 0) {
            lead(newer.getLeader());
        }
        if (newer.getRange().getGeneration() != generation) {
            formerSpan = Wire.span(hint.getRange());
        }
        hint = newer;
        generation = newer.getRange().getGeneration();
        members = newer.getRange().getMembers();
    }

    void tick(long nowNanos) {
        direct |= calls.removeIf(call ->
                call.combined && nowNanos - call.sentNanos > COMBINED_PATIENCE_NANOS && steps.addAll(call.steps));
        survey();
        if (isDown()) {
            steps.replaceAll(caller.forwarding::lighten);
            calls.forEach(call -> call.steps.replaceAll(caller.forwarding::lighten));
        }
        if (!steps.isEmpty()) {
            flushSoon();
        }
        // A server that still answers will say so itself if it loses the lead.
        if (!calls.isEmpty()
                && !probing
                && !leader.isLost()
                && isSilent(leader.node())
                && pace.suspects(calls.getFirst().sentNanos, probedNanos, nowNanos)) {
            sendProbe(leader.nextVoter(hint));
        }
    }

    void flush() {
        due = false;
        if (leader.isResting()) {
            return;
        }
        if (!steps.isEmpty() && !leader.isLost() && mayCall()) {
            sendWhatFits();
        }
        rested &= !steps.isEmpty();
        if (!probing && !leader.isResting() && (!probes.isEmpty() || (leader.isLost() && !steps.isEmpty()))) {
            sendProbe(leader.node());
        }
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
        long now = services.loop().nanos();
        long waitedNanos = oldest == Long.MAX_VALUE ? 0 : now - oldest;
        boolean excused = caller.isCatchingUp() || caller.crowds.isSpreading(key, now);
        long idleNanos = caller.commitNanos() + caller.crowds.restNanos(key);
        window.tick(waitedNanos, idleNanos, caller.explainedNanos(), excused);
    }

    private static long oldest(List<Step> steps) {
        long oldest = Long.MAX_VALUE;
        for (Step step : steps) {
            oldest = Math.min(oldest, step.beganNanos());
        }
        return oldest;
    }

    /** Steps on their way to any other node will not be answered in time. */
    private void lead(long node) {
        if (node != leader.node()) {
            pace.leaderChanged();
        }
        leader.found(node);
        cause = null;
        calls.removeIf(call -> call.node != node && steps.addAll(call.steps));
        flushSoon();
    }

    @Override
    public void endRest() {
        rested = true;
        flushSoon();
    }

    @Override
    public void flushSoon() {
        if (!due) {
            due = true;
            caller.flushSoon(this);
        }
    }

    private void sendWhatFits() {
        GroundLink straight = link(leader.node());
        if (calls.isEmpty() && straight != null && straight.isSilent()) {
            leader.missed(leader.nextVoter(hint), !probes.isEmpty());
            return;
        }
        long restNanos = caller.crowds.restNanos(key);
        long hop = restNanos == 0 || direct
                ? leader.node()
                : caller.crowds.firstHop(leader.node(), members, this::isPrompt);
        GroundLink link = hop == leader.node() ? straight : link(hop);
        if (link != null && restNanos > 0 && !rested) {
            link.rest(this, hop == leader.node() ? restNanos : caller.crowds.restBeforeCombinerNanos(restNanos));
            return;
        }
        for (long room = link == null ? Long.MAX_VALUE : link.room(); room > 0 && !steps.isEmpty(); ) {
            int count = 0;
            int bytes = 0;
            while (count < steps.size() && bytes < Math.min(room, MAX_REQUEST_BYTES)) {
                bytes += steps.get(count++).change().size();
            }
            room -= bytes;
            send(link, new Call(hop != leader.node(), takeSteps(count), bytes));
        }
        if (link != null && !steps.isEmpty()) {
            link.await(this);
        }
    }

    private @Nullable GroundLink link(long to) {
        return caller.link(to, members);
    }

    private boolean isPrompt(long node) {
        GroundLink link = link(node);
        return link == null || link.mayRelay();
    }

    private List<Step> takeSteps(int count) {
        List<Step> taken = steps;
        if (count == taken.size()) {
            steps = new ArrayList<>(2);
        } else {
            taken = new ArrayList<>(steps.subList(0, count));
            steps.subList(0, count).clear();
        }
        return taken;
    }

    private void send(@Nullable GroundLink link, Call call) {
        calls.add(call);
        if (!call.combined && (link == null || link.takesBundles())) {
            caller.call(link, call);
            return;
        }
        StepRequest.Builder request = request(call.steps.getFirst().key()).setPassTo(call.combined ? call.node : 0);
        caller.call(link, request, List.copyOf(call.steps()), call.bytes, reply -> {
            if (reply.hasFailure()) {
                call.refused(reply.getFailure());
            } else {
                call.answered(StepAnswer.of(reply.getStepReply()), reply.getStepReply());
            }
        });
    }

    private void refused(Call call, Failure failure) {
        boolean aboutRange =
                failure.getCode() == Failure.Code.MISROUTED || failure.getCode() == Failure.Code.OVERLOADED;
        if (call.combined && !aboutRange) {
            // The fault may be the combiner's, or that of another home.
            direct = true;
            flushSoon();
        } else {
            failed(call.node, failure);
        }
    }

    private void taken(Call call, StepAnswer answer) {
        long now = services.loop().nanos();
        heardNanos = Math.max(heardNanos, call.sentNanos);
        answeredNanos = now;
        pace.answered(call.sentNanos, now);
        notesFull = answer.notesFull();
        direct &= call.combined;
        if (answer.restMicros() > 0) {
            caller.crowds.asked(hint.getRange(), 1000L * answer.restMicros(), now);
        }
        answer.hints().forEach(services.map()::learn);
        window.finished(call.steps.size(), now);
        int forwards = 0;
        for (int i = 0; i < call.steps.size(); i++) {
            Step step = call.steps.get(i);
            StepReply.Result result = answer.result(i);
            if (result == StepReply.Result.NOT_HERE) {
                caller.forwarding.send(step);
            } else if (result == StepReply.Result.FORWARD) {
                caller.forwarding.forward(step, answer.forwards().get(forwards++));
            } else if (step.sender().isWaiting()) {
                step.sender().stepped(result, answer.floor());
            }
        }
        if (!steps.isEmpty()) {
            flushSoon();
        }
    }

    private void sendProbe(long asked) {
        probing = true;
        probedNanos = services.loop().nanos();
        if (!probes.isEmpty() && caller.lacksMajorityHere(id)) {
            secondOpinion.seek(members, request(key));
        }
        caller.call(link(asked), request(key), List.of(), 0, reply -> probed(asked, reply));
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
        notesFull = reply.getStepReply().getNotesFull();
        lead(asked);
        survey();
        for (Probe probe : waiting) {
            ClusterMap.Route route = services.map().route(probe.key);
            if (route != null && route.range().getId() == id) {
                probe.verdict.accept(null);
            } else {
                caller.route(probe);
            }
        }
    }

    private void refuseOrRetry(Probe probe, long asked, Failure failure) {
        Failure refusal = probe.failed(
                hint,
                asked,
                failure,
                services.loop().nanos() - probe.beganNanos
                        > services.map().failover().electionNanos(),
                secondOpinion.disputes() || caller.isServedElsewhere(members));
        if (refusal == null) {
            caller.route(probe);
        } else {
            probe.verdict.accept(refusal);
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
        if (route != null && route.range().getId() == id) {
            follow(route.hint());
        }
        if (failure.getCode() == Failure.Code.UNAVAILABLE) {
            heardNanos = LONG_AGO;
            cause = failure.toBuilder().clearHints().build();
        }
        if (hint.getTerm() == term && asked == leader.node() && !leader.isResting()) {
            long next = failure.getCode() == Failure.Code.OVERLOADED ? asked : leader.nextVoter(hint);
            leader.missed(next, !probes.isEmpty());
        }
        // The range may have split or merged.
        List<Step> unsent = steps;
        steps = new ArrayList<>();
        unsent.forEach(caller::route);
    }

    private StepRequest.Builder request(Key about) {
        return StepRequest.newBuilder()
                .setRange(id)
                .setGeneration(generation)
                .setKey(Wire.of(about))
                .setSender(services.node());
    }
}
