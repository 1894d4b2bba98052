package dev.meander.server.drop;

import static dev.meander.wire.DropStep.Kind.ASK;
import static dev.meander.wire.DropStep.Kind.CLEAR;
import static dev.meander.wire.DropStep.Kind.CLOSE;
import static dev.meander.wire.DropStep.Kind.CUT;
import static dev.meander.wire.DropStep.Kind.ERASE;
import static dev.meander.wire.DropStep.Kind.PROGRESS;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.Cut;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Drop;
import dev.meander.wire.DropProgress;
import dev.meander.wire.DropReply;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one drop through its steps, each over all ranges of a kind before the next. It has the layer's own home log how far
 * it is, and a successor goes on from there.
 */
final class DropRun {
    /** A caller that still waits asks again well within this time. */
    private static final long FORSAKEN_NANOS = 2_000_000_000L;

    private static final long POLL_NANOS = 20_000_000;
    /** Well within the shortest term that rebalancing leaves a leader. */
    private static final long SAVE_NANOS = 100_000_000;

    /** A drop that gets no further for so long has met an outage, and its caller may have given it up. */
    private static final long HELD_UP_NANOS = 250_000_000;

    static final Failure OVERTAKEN = Wire.failure(
            Failure.Code.CONFLICT,
            Wire.OVERTAKEN,
            "the drop waited, and would now delete later writes of another connection; send it again if you still want it");

    private final Services services;
    private LayerHome home;
    private final Span ownKeys;
    private final Rounds rounds;
    private final List<Runnable> watchers = new ArrayList<>();

    /** The drop as its own home has it. Until it has begun, only the name is set. */
    private Cut own = Cut.getDefaultInstance();

    /** That of the caller who last asked for it, or 0. */
    private long fence;

    /** The drop with its fence, if that is being tested. */
    private @Nullable Drop late;

    /** Until then it may count as prompt. One that came after its fence, or has changed its leader, never does. */
    private long promptUntilNanos = Long.MIN_VALUE;

    private boolean overtaken;

    /** The id of the drop that its fence has stopped. */
    private OptionalLong refused = OptionalLong.empty();

    private long wantedNanos;
    private boolean stopped;

    /** The highest version that a home has given out before it closed. */
    private long highest;

    private long deleted;

    /** The step of the present round, and the keys that have taken it. */
    private DropStep.Kind present = ASK;

    private SpanSet takenBy = new SpanSet();
    private long savedSteps;

    private DropRun(OwnerCalls calls, LayerHome home) {
        this.services = home.services();
        this.home = home;
        this.ownKeys = home.replica().span();
        this.rounds = new Rounds(calls, home, this::hasEnded);
        rounds.after(SAVE_NANOS, this::saveProgress);
    }

    static DropRun begin(OwnerCalls calls, LayerHome home, Drop drop, long fence) {
        DropRun run = new DropRun(calls, home);
        run.want(home, drop, fence);
        if (run.services.clock().now() <= fence) {
            run.promptUntilNanos =
                    run.wantedNanos + run.services.map().failover().electionNanos();
        }
        run.round(ASK, List.of(Span.HOMES, Span.GROUND), _ -> {}, run::checkFence);
        return run;
    }

    static DropRun resume(OwnerCalls calls, LayerHome home, Cut own) {
        DropRun run = new DropRun(calls, home);
        run.own = own;
        run.fence = own.getFence();
        run.highest = own.getProgress().getHighest();
        run.deleted = own.getProgress().getDeleted();
        Runnable next = switch (own.getProgress().getStep()) {
            case ERASE -> run::erase;
            case CLEAR -> run::clear;
            default -> own.getVersion() == 0 ? run::close : run::cut;
        };
        run.rounds.after(0, next);
        return run;
    }

    /** A caller waits for this drop to begin. If none has yet, the last that was asked for will. */
    void want(LayerHome asked, Drop drop, long itsFence) {
        wantedNanos = services.loop().nanos();
        if (!hasBegun()) {
            own = Cut.newBuilder().setDrop(drop).build();
            fence = itsFence;
            // It has the number of the mirror that asks, and an earlier one's would be refused for good.
            home = asked;
        }
    }

    /** Once true it stays so. A drop that has not begun ends when nobody waits for it. */
    boolean hasEnded() {
        stopped |= !home.isCurrent()
                || !home.replica().span().equals(ownKeys)
                || (!hasBegun() && services.loop().nanos() - wantedNanos > FORSAKEN_NANOS);
        return stopped;
    }

    /** Runs the task when the drop has ended or has been refused, unless {@link #unwatch} comes first. */
    void watch(Runnable task) {
        watchers.add(task);
    }

    /** False if the task has been run. */
    boolean unwatch(Runnable task) {
        return watchers.remove(task);
    }

    DropReply.Builder progress() {
        return DropReply.newBuilder().setSteps(rounds.steps).setObstacle(rounds.obstacle);
    }

    private boolean hasBegun() {
        return own.getRun() != 0;
    }

    boolean hasRefused(Drop drop) {
        return refused.equals(OptionalLong.of(drop.getId()));
    }

    /**
     * A gateway's drop that came after its fence, or has been held up here, is made only if no other caller has written the layer
     * since. A prompt one is not tested, or a layer that is always being written could never be dropped.
     */
    private boolean needsNoTest() {
        return fence == 0
                || (services.loop().nanos() <= promptUntilNanos && rounds.longestSilenceNanos() < HELD_UP_NANOS);
    }

    private void checkFence() {
        if (needsNoTest()) {
            closeFirst();
        } else {
            askIfOvertaken(this::closeFirst, this::refuse);
        }
    }

    private void askIfOvertaken(Runnable ifNot, Runnable ifSo) {
        Drop fenced = own.getDrop().toBuilder().setFence(fence).build();
        late = fenced;
        rounds.run(
                List.of(Span.HOMES),
                _ -> DropStepRequest.newBuilder().setStep(step(ASK).setDrop(fenced)),
                (_, reply) -> overtaken |= reply.getOvertaken(),
                () -> rounds.after(0, overtaken ? ifSo : ifNot));
    }

    /** A write may have been saved before the closing of its home, which an outage can delay too. None can be now. */
    private void checkFenceAgain() {
        if (late == null && needsNoTest()) {
            cutFirst();
        } else {
            askIfOvertaken(this::cutFirst, this::callOff);
        }
    }

    /** It has no cut, so it has deleted nothing. The other homes open the layer when they next ask this one. */
    private void callOff() {
        home.log(
                step(CLEAR).setOwnHome(Wire.of(ownKeys)),
                taken -> rounds.after(0, taken.hasCut() ? this::stop : this::refuse),
                retry(this::callOff));
    }

    private void refuse() {
        refused = OptionalLong.of(requireNonNull(late).getId());
        stop();
    }

    private void closeFirst() {
        Failure obstacle = home.whyNoDropBegins();
        if (obstacle != null) {
            rounds.obstacle = obstacle.getMessage();
            rounds.after(POLL_NANOS, this::closeFirst);
            return;
        }
        own = own.toBuilder()
                .setRun(services.loop().random().nextLong(1, Long.MAX_VALUE))
                .build();
        DropStep.Builder first = step(CLOSE).setFence(fence);
        atOwnHome(home.logsNumbers() ? first.setRestore(home.restore()) : first, this::close, _ -> stop());
    }

    private void close() {
        round(CLOSE, List.of(Span.HOMES), reply -> highest = Math.max(highest, reply.getMark()), this::checkFenceAgain);
    }

    private void cutFirst() {
        long now = services.clock().now();
        long least = Math.max(highest, own.getDrop().getStamp() + 1);
        if (least > now) {
            // A floor that is ahead of the clock would pull the clock forward.
            rounds.after(Math.min(POLL_NANOS, 1000 * (least - now)), this::cutFirst);
        } else {
            atOwnHome(step(CUT).setVersion(now), this::cut, retry(this::cutFirst));
        }
    }

    private void cut() {
        round(CUT, otherHomes(), _ -> {}, this::erase);
    }

    private void erase() {
        round(ERASE, List.of(Span.GROUND), _ -> {}, this::clear);
    }

    private void clear() {
        round(CLEAR, otherHomes(), reply -> deleted += reply.getCut().getDeleted(), this::clearLast);
    }

    private void clearLast() {
        atOwnHome(step(CLEAR).setDeleted(deleted), this::stop, retry(this::clearLast));
    }

    private void stop() {
        stopped = true;
        List<Runnable> waiting = List.copyOf(watchers);
        watchers.clear();
        waiting.forEach(services.loop()::execute);
    }

    private List<Span> otherHomes() {
        return List.of(new Span(Span.HOMES.start(), ownKeys.start()), new Span(ownKeys.end(), Span.HOMES.end()));
    }

    private DropStep.Builder step(DropStep.Kind kind) {
        return DropStep.newBuilder()
                .setKind(kind)
                .setDrop(own.getDrop())
                .setRun(own.getRun())
                .setVersion(own.getVersion())
                .setEndsRestore(home.layer().equals(LayerNames.RESTORE) && !home.logsNumbers());
    }

    /** Each range learns how far the own home's disks have got, and the own home how far each range's have. */
    private void round(DropStep.Kind kind, List<Span> spans, Consumer<DropStepReply> taken, Runnable then) {
        DropStep step = step(kind).build();
        List<DiskProgress> disks = home.disks();
        present = kind;
        takenBy = new SpanSet(
                own.getProgress().getStep() == kind
                        ? Lists.transform(own.getProgress().getTakenList(), Wire::span)
                        : List.of());
        SpanSet rest = new SpanSet(spans);
        takenBy.spans().forEach(rest::remove);
        rounds.run(
                rest.spans(),
                _ -> DropStepRequest.newBuilder().setStep(step).addAllDisks(disks),
                (_, reply) -> {
                    takenBy.add(Wire.span(reply.getSpan()));
                    taken.accept(reply);
                },
                then);
    }

    private void saveProgress() {
        Runnable again = () -> rounds.after(SAVE_NANOS, this::saveProgress);
        long steps = rounds.steps;
        if (present == ASK || steps == savedSteps) {
            again.run();
            return;
        }
        DropProgress.Builder progress = DropProgress.newBuilder()
                .setStep(present)
                .addAllTaken(Lists.transform(takenBy.spans(), Wire::of))
                .setHighest(highest)
                .setDeleted(deleted);
        home.log(
                step(PROGRESS).setOwnHome(Wire.of(ownKeys)).setProgress(progress),
                _ -> {
                    savedSteps = steps;
                    again.run();
                },
                _ -> again.run());
    }

    /** The run stops if the own home has not taken the step: it has split, or refused the drop, or called it off. */
    private void atOwnHome(DropStep.Builder step, Runnable then, Consumer<Failure> failed) {
        home.log(
                step.setOwnHome(Wire.of(ownKeys)),
                taken -> {
                    rounds.obstacle = "";
                    if (!taken.hasCut() || taken.getCut().getCleared() != 0 || hasEnded()) {
                        stop();
                    } else {
                        own = taken.getCut();
                        rounds.after(0, then);
                    }
                },
                failed);
    }

    private Consumer<Failure> retry(Runnable again) {
        return failure -> {
            rounds.obstacle = failure.getMessage();
            rounds.after(POLL_NANOS, again);
        };
    }
}
