package dev.meander.server.ground;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.ServerStage;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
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

    /** The calls that will share an entry. */
    private static final class Gathering {
        final List<StepCall> calls = new ArrayList<>(4);
        int bytes;
    }

    private final Services services;
    private final Replicas replicas;
    private final Map<Long, Gathering> byRange = new HashMap<>();
    private long surveyedNanos = Long.MIN_VALUE / 2;
    /** By the causal clock, or 0. */
    private long allWritableNanos;

    /** For one range. Once all together have too many notes, only those that have few may get more. */
    private long mostNoteBytes = Long.MAX_VALUE;

    /** Of the items in results that wait for their entries to be complete. */
    private long forwardedBytes;

    public StepService(Services services, Replicas replicas) {
        this.services = services;
        this.replicas = replicas;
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

    public void handle(StepCall call) {
        StepRequest request = call.request();
        long range = request.getRange();
        if (call.steps().isEmpty()) {
            take(range, List.of(call), services.loop().nanos());
            return;
        }
        replicas.rollback.hear(request.getDisksList());
        if (Wire.anySender(request, sender -> replicas.rollback.isOldCopy(sender, request.getDisksList()))) {
            StepCall.refuse(
                    List.of(call),
                    Wire.failure(Failure.Code.UNAVAILABLE, "the disk of the home's leader is an old copy"));
            return;
        }
        services.clusterTime().saw(request, call.steps());
        Gathering gathering = byRange.get(range);
        if (gathering == null || gathering.bytes >= FULL_BYTES) {
            gathering = gather(range);
        }
        gathering.calls.add(call);
        gathering.bytes += call.bytes();
    }

    private Gathering gather(long range) {
        Gathering gathering = new Gathering();
        byRange.put(range, gathering);
        long began = services.loop().nanos();
        Runnable propose = () -> replicas.batcher.add(() -> {
            passed(ServerStage.GROUND_QUEUE, began);
            byRange.remove(range, gathering);
            take(range, gathering.calls, began + LEADER_WAIT_NANOS);
        });
        Replica replica = replicas.get(range);
        long waitNanos =
                replica == null ? 0 : replicas.loadEstimator.entryWaitNanos(replicas.loadEstimator.restNanos(replica));
        if (waitNanos > 0) {
            services.loop().schedule(waitNanos, propose);
        } else {
            propose.run();
        }
        return gathering;
    }

    private void passed(ServerStage stage, long beganNanos) {
        services.counters().stages.record(stage, services.loop().nanos() - beganNanos);
    }

    private void take(long range, List<StepCall> calls, long waitEndNanos) {
        Replica replica = replicas.get(range);
        if (replica == null || replica.kind() != RangeKind.GROUND) {
            calls.forEach(call -> StepCall.refuse(
                    List.of(call), replicas.notHere(Wire.key(call.request().getKey()))));
            return;
        }
        Leadership leader = replica.leadership().orElse(null);
        Runnable again = () -> replicas.beforeFlush(() -> take(range, calls, waitEndNanos));
        if (leader != null && (leader.holdWhileFrozen(again) || leader.history.hold(again))) {
            return;
        }
        if (awaitLeader(replica, calls, waitEndNanos)) {
            return;
        }
        if (leader == null) {
            StepCall.refuse(calls, replica.notLeader());
            return;
        }
        Failure obstacle = leader.obstacle();
        if (obstacle == null) {
            log(replica, leader, calls, waitEndNanos);
        } else {
            StepCall.refuse(calls, obstacle);
        }
    }

    /** True if the range is between leaders, and the calls will be taken again soon. */
    private boolean awaitLeader(Replica replica, List<StepCall> calls, long waitEndNanos) {
        boolean waits = (replica.raft().leader() == 0 || replica.raft().transferring())
                && services.loop().nanos() < waitEndNanos;
        if (waits) {
            services.loop()
                    .schedule(
                            LEADER_POLL_NANOS,
                            () -> replicas.beforeFlush(() -> take(replica.id(), calls, waitEndNanos)));
        }
        return waits;
    }

    private void log(Replica replica, Leadership leader, List<StepCall> calls, long waitEndNanos) {
        List<ChangeRecord> steps = new ArrayList<>();
        for (StepCall call : calls) {
            leader.addHearsay(call.request().getDisksList());
            for (ChangeRecord step : call.steps()) {
                steps.add(step);
                if (!step.isBackground()) {
                    leader.recordWrite(step.key());
                }
            }
        }
        if (steps.isEmpty()) {
            answer(replica, calls, StepReply.newBuilder());
            return;
        }
        StepRequest.Builder all = ChangeRecords.put(
                StepRequest.newBuilder().setKeepDeparted(true),
                steps,
                services.version().current());
        Entry entry = new Entry(replica, calls, waitEndNanos);
        if (!leader.propose(Command.newBuilder().setSteps(all).build(), entry, entry::lost)) {
            entry.lost();
        }
    }

    private void answer(Replica replica, List<StepCall> calls, StepReply.Builder all) {
        if (Iterables.any(calls, call -> call.request().getDisksCount() > 0)) {
            all.addAllDisks(replicas.rollback.progressOf(List.of(replica.raft().members())));
        }
        survey();
        all.setAllWritable(allWritableNanos != 0)
                .setNotesFull(replicas.postRestartRetention.chargedBytes(replica.changingState()) > mostNoteBytes);
        all.setRestMicros((int) (replicas.loadEstimator.restNanos(replica) / 1000));
        StepCall.answer(calls, all, (call, reply) -> addHints(call, replica, reply));
    }

    /** Brings a sender with an old descriptor up to date, for the range and for the keys that have left it. */
    private void addHints(StepCall call, Replica replica, StepReply.Builder reply) {
        StepRequest request = call.request();
        if (request.getGeneration() != replica.descriptor().getGeneration()) {
            Set<RangeHint> hints = new LinkedHashSet<>(Set.of(replica.hint()));
            addRoute(Wire.key(request.getKey()), hints);
            call.steps().forEach(step -> addRoute(step.key(), hints));
            reply.addAllHints(hints);
        }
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
            Collection<Replica> ground = replicas.overlapping(Span.GROUND);
            long room = services.settings().noteBytes();
            boolean full = ground.stream()
                            .mapToLong(replica -> replicas.postRestartRetention.chargedBytes(replica.state()))
                            .sum()
                    > room;
            mostNoteBytes = full ? room / 4 / ground.size() : Long.MAX_VALUE;
            allWritableNanos = !full && ground.stream().allMatch(Replica::seemsWritable)
                    ? services.calls().causalClock().now()
                    : 0;
        }
    }

    private void addRoute(Key key, Set<RangeHint> hints) {
        ClusterMap.Route route = services.map().route(key);
        if (route != null) {
            hints.add(route.hint());
        }
    }

    /** Calls that have been proposed together. */
    private final class Entry implements Leadership.Outcome {
        private final Replica replica;
        private final List<StepCall> calls;
        private final long proposedNanos = services.loop().nanos();
        private final long waitEndNanos;
        private long heldBytes;

        Entry(Replica replica, List<StepCall> calls, long waitEndNanos) {
            this.waitEndNanos = waitEndNanos;
            this.replica = replica;
            this.calls = calls;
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
            passed(ServerStage.GROUND_COMMIT, proposedNanos);
            StepReply.Builder reply = (StepReply.Builder) requireNonNull(result);
            replicas.loadEstimator.stepsCompleted(
                    replica, reply.getResultsCount(), services.loop().nanos() - proposedNanos);
            answer(replica, calls, reply);
        }

        void lost() {
            forwardedBytes -= heldBytes;
            if (!awaitLeader(replica, calls, waitEndNanos)) {
                StepCall.refuse(calls, replica.notLeader());
            }
        }
    }
}
