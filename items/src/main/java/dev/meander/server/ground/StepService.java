package dev.meander.server.ground;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.StepAnswer;
import dev.meander.protocol.StepBundle;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.ServerStage;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.transport.FullnessReports;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs the steps that homes send to a ground range, in one entry a batch, and replies once they are complete, even if they changed nothing.
 */
public final class StepService {
    private static final long SURVEY_NANOS = 200_000_000;
    /** An entry takes no more calls once it has this much. */
    private static final int FULL_BYTES = 256 << 10;

    /**
     * A refusal that names no leader sends every home that writes here asking round the replicas. So steps wait for up to
     * this long to be told of one, which is enough for a handover or a split.
     */
    private static final long LEADER_WAIT_NANOS = 100_000_000;

    private static final long LEADER_POLL_NANOS = 4_000_000;

    private final Services services;
    private final Replicas replicas;
    private final StepAnswers answers;

    /** The entries that still take calls. */
    private final Map<Long, Entry> byRange = new HashMap<>();

    /** Those that the next round proposes. */
    private List<Entry> due = new ArrayList<>();

    private long surveyedNanos = Long.MIN_VALUE / 2;
    /** By the causal clock, or 0. */
    private long allWritableNanos;

    /** For one range. Once all together have too many notes, only those that have few may get more. Otherwise 0. */
    private long mostNoteBytes;

    private long notesCountedNanos = Long.MIN_VALUE / 2;

    /** Of the items in results that wait for their entries to be complete. */
    private long forwardedBytes;

    public StepService(Services services, Replicas replicas) {
        this.services = services;
        this.replicas = replicas;
        this.answers = new StepAnswers(replicas, () -> allWritableNanos() != 0);
    }

    /** The key whose owner must take this step. */
    public static Key keyOf(Change step) {
        return ItemName.of(step.getName()).groundKey(cellOf(step));
    }

    /** The cell of {@link #keyOf}. */
    public static long cellOf(Change step) {
        return !step.getArrive() || (step.hasPatch() && step.hasOrigin()) ? step.getOrigin() : step.getCell();
    }

    /** The step that follows when the change has arrived, and its origin is in another range. */
    public static Change departureOf(Change change) {
        return change.toBuilder()
                .clearArrive()
                .clearValue()
                .clearAttributes()
                .clearPatch()
                .build();
    }

    /** Takes a request for one range. */
    public void handle(StepRequest request, List<ChangeRecord> steps, Consumer<Message.Builder> reply) {
        StepCall call = new StepCall(
                request.getRange(),
                request.getGeneration(),
                Wire.key(request.getKey()),
                steps,
                ChangeRecords.size(steps),
                request.getDisksList(),
                answers.alone(reply, request.getDisksCount() > 0));
        if (steps.isEmpty()) {
            Entry question = new Entry(call.range(), 0);
            question.calls.add(call);
            question.take();
        } else if (hearDisks(request, reply)) {
            gather(call, request.getTimeMs());
        }
    }

    /** Takes the calls of the request's bundle. */
    public void handleBundle(StepRequest request, List<StepBundle.Call> calls, Caller caller) {
        if (hearDisks(request, caller)) {
            for (int i = 0; i < calls.size(); i++) {
                StepCall.Reply reply = answers.bundled(caller, caller.call() + 1 + i);
                gather(StepCall.of(calls.get(i), request.getDisksList(), reply), request.getTimeMs());
            }
        }
    }

    /** Takes a call of this server's own homes. */
    public void handleOwn(StepBundle.Call call, List<DiskProgress> disks, StepAnswers.Local home) {
        gather(StepCall.of(call, disks, answers.local(home)), 0);
    }

    /** False if the request has been refused for what they show. */
    private boolean hearDisks(StepRequest request, Consumer<Message.Builder> reply) {
        replicas.rollback.hear(request.getDisksList());
        boolean old = Wire.anySender(request, sender -> replicas.rollback.isOldCopy(sender, request.getDisksList()));
        if (old) {
            reply.accept(Wire.failed(Failure.Code.UNAVAILABLE, "the disk of the home's leader is an old copy"));
        }
        return !old;
    }

    private void gather(StepCall call, long senderMillis) {
        services.clusterTime().saw(senderMillis, call.steps());
        Entry entry = byRange.get(call.range());
        if (entry == null || entry.bytes >= FULL_BYTES) {
            entry = open(call.range());
        }
        entry.calls.add(call);
        entry.bytes += call.bytes();
    }

    private Entry open(long range) {
        Entry entry = new Entry(range, LEADER_WAIT_NANOS);
        byRange.put(range, entry);
        long waitNanos = replicas.loadEstimator.entryWaitNanos(entry.restNanos);
        if (waitNanos > 0) {
            services.loop().schedule(waitNanos, () -> proposeSoon(entry));
        } else {
            proposeSoon(entry);
        }
        return entry;
    }

    private void proposeSoon(Entry entry) {
        due.add(entry);
        if (due.size() == 1) {
            replicas.batcher.add(this::proposeDue);
        }
    }

    private void proposeDue() {
        List<Entry> entries = due;
        due = new ArrayList<>();
        for (Entry entry : entries) {
            entry.passed(ServerStage.GROUND_QUEUE);
            byRange.remove(entry.range, entry);
            entry.take();
        }
    }

    /** Brings a sender with an old descriptor up to date, for the range and for the keys that have left it. */
    private StepAnswer withHints(StepAnswer answer, StepCall call, Replica replica) {
        if (call.generation() == replica.descriptor().getGeneration()) {
            return answer;
        }
        Set<RangeHint> hints = new LinkedHashSet<>(Set.of(replica.hint()));
        addRoute(call.key(), hints);
        call.steps().forEach(step -> addRoute(step.key(), hints));
        return answer.withHints(List.copyOf(hints));
    }

    /** A moment ago by the causal clock, if every ground range here could take writes then. Otherwise 0. */
    public long allWritableNanos() {
        survey();
        return allWritableNanos;
    }

    private void survey() {
        long now = services.loop().nanos();
        if (now - surveyedNanos > SURVEY_NANOS) {
            surveyedNanos = now;
            allWritableNanos = mostNoteBytes == 0
                            && replicas.overlapping(Span.GROUND).stream().allMatch(Replica::seemsWritable)
                    ? services.calls().causalClock().now()
                    : 0;
        }
    }

    /** Also on a server that leads nothing, since its leaders must hear when it has too many notes. */
    public void tick(long nowNanos) {
        if (nowNanos - notesCountedNanos >= SURVEY_NANOS) {
            notesCountedNanos = nowNanos;
            Collection<Replica> ground = replicas.overlapping(Span.GROUND);
            long room = services.settings().noteBytes();
            boolean full = ground.stream().mapToLong(this::noteBytes).sum() > room;
            mostNoteBytes = full ? Math.max(1, room / 4 / ground.size()) : 0;
            replicas.fullness().setMostNoteBytes(mostNoteBytes);
        }
    }

    private long noteBytes(Replica replica) {
        return replicas.postRestartRetention.chargedBytes(replica.changingState());
    }

    private boolean hasTooManyNotes(Replica replica) {
        long most = FullnessReports.leastLimit(
                mostNoteBytes,
                replicas.fullness().fullestOf(replica.descriptor()).getMostNoteBytes());
        return most != 0 && noteBytes(replica) > most;
    }

    private void addRoute(Key key, Set<RangeHint> hints) {
        ClusterMap.Route route = services.map().route(key);
        if (route != null) {
            hints.add(route.hint());
        }
    }

    /** The calls that share an entry of one range's log, from the first of them until they are answered. */
    private final class Entry implements Leadership.Outcome, Runnable {
        final long range;
        final List<StepCall> calls = new ArrayList<>(2);

        /** That which the range asks of homes, if it holds a crowd. */
        final long restNanos;

        /** Until then it may wait to be told of a leader. */
        private final long waitEndNanos;

        int bytes;
        private @Nullable Replica replica;

        /** When its present stage began. */
        private long stageNanos = services.loop().nanos();

        private long heldBytes;

        Entry(long range, long leaderWaitNanos) {
            Replica found = replicas.get(range);
            this.range = range;
            this.waitEndNanos = stageNanos + leaderWaitNanos;
            this.restNanos = found == null ? 0 : replicas.loadEstimator.restNanos(found);
        }

        /** Returns how long it has taken. */
        long passed(ServerStage stage) {
            long nanos = services.loop().nanos() - stageNanos;
            services.counters().stages.record(stage, nanos);
            stageNanos += nanos;
            return nanos;
        }

        void take() {
            Replica found = replicas.get(range);
            if (found == null || found.kind() != RangeKind.GROUND) {
                calls.forEach(call -> call.reply().refuse(replicas.notHere(call.key())));
                return;
            }
            replica = found;
            Leadership leader = found.leadership().orElse(null);
            Runnable again = () -> replicas.beforeFlush(this::take);
            if ((leader != null && (leader.holdWhileFrozen(again) || leader.history.hold(again)))
                    || awaitLeader(found)) {
                return;
            }
            if (leader == null) {
                StepCall.refuse(calls, found.notLeader());
                return;
            }
            Failure obstacle = leader.obstacle();
            if (obstacle != null) {
                StepCall.refuse(calls, obstacle);
            } else if (bytes == 0) {
                answer(StepAnswer.of(StepReply.getDefaultInstance()), calls);
            } else {
                calls.removeIf(call -> answersChecks(found, call));
                if (!calls.isEmpty()) {
                    log(leader);
                }
            }
        }

        private boolean answersChecks(Replica here, StepCall call) {
            StepAnswer known = Checks.answer(here, call.steps());
            if (known != null) {
                answer(known, List.of(call));
            }
            return known != null;
        }

        /** True if the range is between leaders, and the calls will be taken again soon. */
        private boolean awaitLeader(Replica found) {
            boolean waits = (found.raft().leader() == 0 || found.raft().transferring())
                    && services.loop().nanos() < waitEndNanos;
            if (waits) {
                services.loop().schedule(LEADER_POLL_NANOS, () -> replicas.beforeFlush(this::take));
            }
            return waits;
        }

        private void log(Leadership leader) {
            List<ChangeRecord> steps = new ArrayList<>();
            for (StepCall call : calls) {
                leader.addHearsay(call.disks());
                for (ChangeRecord step : call.steps()) {
                    steps.add(step);
                    if (!step.isBackground()) {
                        leader.recordWrite(step.key());
                    }
                }
            }
            StepRequest.Builder all = ChangeRecords.put(
                    StepRequest.newBuilder()
                            .setKeepDeparted(true)
                            .setChecksEntries(services.version().current() >= Protocol.SINCE_0_8),
                    steps);
            stageNanos = services.loop().nanos();
            if (!leader.propose(Command.newBuilder().setSteps(all).build(), this, this)) {
                run();
            }
        }

        private void answer(StepAnswer results, List<StepCall> to) {
            Replica here = requireNonNull(replica);
            results.withState(hasTooManyNotes(here), (int) (restNanos / 1000))
                    .divide(
                            to,
                            call -> call.steps().size(),
                            (call, own) -> call.reply().answer(withHints(own, call, here), here));
        }

        /** Items for which there is no room are let go, and their homes repeat the steps. */
        @Override
        public void applied(@Nullable Object result) {
            StepReply.Builder reply = (StepReply.Builder) requireNonNull(result);
            if (reply.getForwardsCount() == 0) {
                return;
            }
            if (forwardedBytes < services.settings().heap().forwardedItems()) {
                heldBytes = reply.getForwardsList().stream()
                        .mapToLong(Change::getSerializedSize)
                        .sum();
                forwardedBytes += heldBytes;
                return;
            }
            reply.clearForwards();
            for (int i = 0; i < reply.getResultsCount(); i++) {
                if (reply.getResults(i) == StepReply.Result.FORWARD) {
                    reply.setResults(i, StepReply.Result.NOT_HERE);
                }
            }
        }

        @Override
        public void accept(@Nullable Object result) {
            forwardedBytes -= heldBytes;
            StepReply.Builder results = (StepReply.Builder) requireNonNull(result);
            replicas.loadEstimator.stepsCompleted(
                    requireNonNull(replica), results.getResultsCount(), passed(ServerStage.GROUND_COMMIT));
            answer(StepAnswer.of(results), calls);
        }

        /** Its leader will never know what became of it. */
        @Override
        public void run() {
            forwardedBytes -= heldBytes;
            heldBytes = 0;
            if (!awaitLeader(requireNonNull(replica))) {
                StepCall.refuse(calls, replica.notLeader());
            }
        }
    }
}
