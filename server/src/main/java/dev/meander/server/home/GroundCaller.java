package dev.meander.server.home;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.ground.StepService;
import dev.meander.server.range.Replicas;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the steps of this server's homes to the leaders of ground ranges, in batches, until each has been taken. */
final class GroundCaller {
    private static final long LATELY_NANOS = 2_500_000_000L;
    /** Shorter, since a follower is slower than its leader to notice a lost majority. */
    private static final long ALL_WRITABLE_NANOS = 2_000_000_000L;

    private static final long STEP_TIMEOUT_NANOS = 5_000_000_000L;
    private static final long PROBE_TIMEOUT_NANOS = 400_000_000L;
    /** After this long without a reply, other replicas are asked whether the leader has changed. */
    private static final long SUSPICION_NANOS = 400_000_000L;

    private static final long RETRY_NANOS = 25_000_000L;
    private static final long NO_MAJORITY_NANOS = 3_000_000_000L;
    private static final int MAX_REQUEST_BYTES = 256 << 10;

    interface Sender {
        /** A step that nobody waits for is dropped. */
        boolean isWaiting();

        void stepped(StepReply.Result result, long floor);
    }

    private record Step(Key key, Change change, Sender sender) {}

    private static final class Probe {
        final Key key;
        final long beganNanos;
        final Consumer<@Nullable Failure> verdict;
        int failures;

        @Nullable
        Failure refusal;

        Probe(Key key, long beganNanos, Consumer<@Nullable Failure> verdict) {
            this.key = key;
            this.beganNanos = beganNanos;
            this.verdict = verdict;
        }
    }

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
    private final Replicas replicas;
    private final StepService local;
    private final Map<Long, Target> targets = new LinkedHashMap<>();
    /** By node. A large cluster has too many ranges for one home to hear from each of them often. */
    private final Map<Long, Long> allWritableNanos = new HashMap<>();

    private final List<Target> due = new ArrayList<>();

    GroundCaller(Services services, Replicas replicas, StepService local) {
        this.services = services;
        this.replicas = replicas;
        this.local = local;
    }

    boolean heardLately(Key key) {
        ClusterMap.Route route = services.map().route(key);
        if (route == null) {
            return false;
        }
        long now = services.loop().nanos();
        Target target = targets.get(route.range().getId());
        if (target != null && now - target.heardNanos < LATELY_NANOS) {
            return true;
        }
        Long writable = allWritableNanos.get(route.hint().getLeader());
        return writable != null && now - writable < ALL_WRITABLE_NANOS;
    }

    /** Finds out whether the key's range can take writes. The verdict is null if so. */
    void probe(Key key, Consumer<@Nullable Failure> verdict) {
        route(new Probe(key, services.loop().nanos(), verdict));
    }

    void send(Change change, Sender sender) {
        route(new Step(StepService.keyOf(change), change, sender));
    }

    String describeOwner(Change change) {
        ClusterMap.Route route = services.map().route(StepService.keyOf(change));
        return route == null ? "a range" : "range " + route.range().getId();
    }

    void tick(long nowNanos) {
        targets.values().removeIf(target -> target.isIdle() && nowNanos - target.heardNanos > LATELY_NANOS);
        for (Target target : List.copyOf(targets.values())) {
            if (!target.calls.isEmpty() && nowNanos - target.calls.getFirst().sentNanos > SUSPICION_NANOS) {
                target.lookForNewLeader();
            }
        }
    }

    private void route(Step step) {
        if (step.sender.isWaiting()) {
            Target target = target(step.key);
            if (target == null) {
                services.loop().schedule(4 * RETRY_NANOS, () -> route(step));
            } else {
                target.steps.add(step);
            }
        }
    }

    private void route(Probe probe) {
        Target target = target(probe.key);
        if (target != null) {
            target.probes.add(probe);
        } else if (services.loop().nanos() - probe.beganNanos < NO_MAJORITY_NANOS) {
            services.loop().schedule(4 * RETRY_NANOS, () -> route(probe));
        } else {
            probe.verdict.accept(Wire.failure(Failure.Code.UNAVAILABLE, "no range is known to own that ground"));
        }
    }

    /** The target of the key's range, which will be flushed soon. */
    private @Nullable Target target(Key key) {
        ClusterMap.Route route = services.map().route(key);
        if (route == null) {
            return null;
        }
        Target target = targets.computeIfAbsent(route.range().getId(), id -> new Target(route.hint(), key));
        target.key = key;
        target.follow(route.hint());
        target.flushSoon();
        return target;
    }

    private void flush() {
        List<Target> flushing = List.copyOf(due);
        due.clear();
        flushing.forEach(Target::flush);
    }

    /** One ground range, and the search for its leader. */
    private final class Target {
        final List<Call> calls = new ArrayList<>();
        List<Step> steps = new ArrayList<>();
        List<Probe> probes = new ArrayList<>();
        RangeHint hint;
        Key key;
        /** The node to try next. */
        long node;

        long heardNanos = Long.MIN_VALUE / 2;
        int turn;
        boolean isDue;
        boolean resting;
        boolean probing;

        Target(RangeHint hint, Key key) {
            this.hint = hint;
            this.key = key;
            this.node = hint.getLeader() != 0 ? hint.getLeader() : nextVoter(0);
        }

        boolean isIdle() {
            return calls.isEmpty() && steps.isEmpty() && probes.isEmpty() && !probing && !resting;
        }

        void follow(RangeHint newer) {
            if (newer.getTerm() > hint.getTerm() && newer.getLeader() != 0) {
                lead(newer.getLeader());
            }
            hint = newer;
        }

        /** Steps on their way to any other node will not be answered in time. */
        void lead(long leader) {
            node = leader;
            calls.removeIf(call -> call.node != leader && steps.addAll(call.steps));
            flushSoon();
        }

        void flushSoon() {
            if (!isDue) {
                isDue = true;
                if (due.isEmpty()) {
                    replicas.beforeFlush(GroundCaller.this::flush);
                }
                due.add(this);
            }
        }

        void flush() {
            isDue = false;
            if (resting) {
                return;
            }
            List<Step> sending = steps;
            steps = new ArrayList<>();
            for (int from = 0, to = 0; from < sending.size(); from = to) {
                for (int bytes = 0; to < sending.size() && bytes < MAX_REQUEST_BYTES; to++) {
                    bytes += sending.get(to).change.getSerializedSize();
                }
                sendSteps(sending.subList(from, to));
            }
            if (!probes.isEmpty() && !probing) {
                sendProbe(node);
            }
        }

        void sendSteps(List<Step> batch) {
            Call call = new Call(node, services.loop().nanos(), batch);
            calls.add(call);
            StepRequest.Builder request = request(batch.getFirst().key);
            batch.forEach(step -> request.addSteps(step.change));
            call(call.node, request, STEP_TIMEOUT_NANOS, reply -> {
                if (!calls.remove(call)) {
                    return;
                }
                if (reply.hasFailure()) {
                    failed(call.node, reply.getFailure());
                    batch.forEach(GroundCaller.this::route);
                    return;
                }
                StepReply results = reply.getStepReply();
                heardNanos = Math.max(heardNanos, call.sentNanos);
                results.getHintsList().forEach(services.map()::learn);
                for (int i = 0; i < batch.size(); i++) {
                    Step step = batch.get(i);
                    if (results.getResults(i) == StepReply.Result.NOT_HERE) {
                        route(step);
                    } else if (step.sender.isWaiting()) {
                        step.sender.stepped(results.getResults(i), results.getFloor());
                    }
                }
            });
        }

        void lookForNewLeader() {
            if (!probing) {
                sendProbe(nextVoter(node));
            }
        }

        void sendProbe(long asked) {
            probing = true;
            long sentNanos = services.loop().nanos();
            call(asked, request(key), PROBE_TIMEOUT_NANOS, reply -> {
                probing = false;
                List<Probe> waiting = probes;
                probes = new ArrayList<>();
                if (reply.hasFailure()) {
                    failed(asked, reply.getFailure());
                    waiting.forEach(probe -> refuseOrRetry(probe, reply.getFailure()));
                    return;
                }
                heardNanos = Math.max(heardNanos, sentNanos);
                reply.getStepReply().getHintsList().forEach(services.map()::learn);
                lead(asked);
                for (Probe probe : waiting) {
                    ClusterMap.Route route = services.map().route(probe.key);
                    if (route != null
                            && route.range().getId() == hint.getRange().getId()) {
                        probe.verdict.accept(null);
                    } else {
                        route(probe);
                    }
                }
            });
        }

        /** One replica's word is not enough: it may be the one that is cut off. */
        void refuseOrRetry(Probe probe, Failure failure) {
            if (failure.getCode() == Failure.Code.UNAVAILABLE || failure.getCode() == Failure.Code.OVERLOADED) {
                probe.refusal = failure.toBuilder().clearHints().build();
            }
            boolean askedAll = ++probe.failures > hint.getRange().getMembers().getVotersCount();
            if (askedAll && probe.refusal != null) {
                probe.verdict.accept(probe.refusal);
            } else if (askedAll && services.loop().nanos() - probe.beganNanos > NO_MAJORITY_NANOS) {
                probe.verdict.accept(Wire.failure(
                        Failure.Code.UNAVAILABLE, "range " + hint.getRange().getId() + " has no majority"));
            } else {
                route(probe);
            }
        }

        void failed(long asked, Failure failure) {
            long term = hint.getTerm();
            failure.getHintsList().forEach(services.map()::learn);
            ClusterMap.Route route = services.map().route(key);
            if (route != null && route.range().getId() == hint.getRange().getId()) {
                follow(route.hint());
            }
            if (failure.getCode() == Failure.Code.UNAVAILABLE) {
                heardNanos = Long.MIN_VALUE / 2;
            }
            if (hint.getTerm() == term && asked == node && !resting) {
                node = failure.getCode() == Failure.Code.OVERLOADED ? asked : nextVoter(asked);
                resting = true;
                services.loop().schedule(RETRY_NANOS, () -> {
                    resting = false;
                    flushSoon();
                });
            }
        }

        long nextVoter(long other) {
            List<Long> voters = hint.getRange().getMembers().getVotersList();
            long next = Ids.nodeOf(voters.get(Math.floorMod(turn++, voters.size())));
            return next != other ? next : Ids.nodeOf(voters.get(Math.floorMod(turn++, voters.size())));
        }

        StepRequest.Builder request(Key about) {
            return StepRequest.newBuilder()
                    .setRange(hint.getRange().getId())
                    .setGeneration(hint.getRange().getGeneration())
                    .setKey(Wire.of(about));
        }

        void call(long to, StepRequest.Builder request, long timeoutNanos, Consumer<Message> onReply) {
            Consumer<Message.Builder> later = reply -> replicas.beforeFlush(() -> onReply.accept(reply.build()));
            String address = services.addressOf(to);
            if (to == services.node()) {
                local.handle(request.build(), later);
            } else if (address == null) {
                later.accept(Wire.failed(Failure.Code.NOT_SENT, "no address is known"));
            } else {
                long sentNanos = services.loop().nanos();
                services.calls().call(address, Message.newBuilder().setStep(request), timeoutNanos, reply -> {
                    allWritableNanos.compute(
                            to, (id, old) -> reply.getStepReply().getAllWritable() ? Long.valueOf(sentNanos) : null);
                    onReply.accept(reply);
                });
            }
        }
    }
}
