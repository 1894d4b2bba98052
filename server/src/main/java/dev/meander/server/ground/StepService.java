package dev.meander.server.ground;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.Leadership;
import dev.meander.server.range.Replica;
import dev.meander.server.range.Replicas;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Logs the steps that homes send to a ground range, and replies once they are complete, even if they changed nothing.
 */
public final class StepService {
    private static final long SURVEY_NANOS = 200_000_000;

    private final Services services;
    private final Replicas replicas;
    private long surveyedNanos = Long.MIN_VALUE / 2;
    private boolean allWritable;

    public StepService(Services services, Replicas replicas) {
        this.services = services;
        this.replicas = replicas;
    }

    /** The key whose owner must take this step. */
    public static Key keyOf(Change step) {
        return ItemName.of(step.getName()).groundKey(step.getArrive() ? step.getCell() : step.getOrigin());
    }

    public void handle(StepRequest request, Consumer<Message.Builder> reply) {
        Replica replica = replicas.get(request.getRange());
        if (replica == null || replica.kind() != RangeKind.GROUND) {
            reply.accept(Message.newBuilder().setFailure(replicas.notHere(Wire.key(request.getKey()))));
            return;
        }
        Leadership leader = replica.leadership().orElse(null);
        if (leader != null && leader.holdWhileFrozen(() -> replicas.beforeFlush(() -> handle(request, reply)))) {
            return;
        }
        Failure obstacle = leader == null ? replica.notLeader() : leader.obstacle();
        if (leader == null || obstacle != null) {
            reply.accept(Message.newBuilder().setFailure(obstacle));
            return;
        }
        if (request.getStepsCount() == 0) {
            reply.accept(withHints(request, replica, StepReply.newBuilder()));
            return;
        }
        request.getStepsList().forEach(step -> leader.recordWrite(keyOf(step)));
        Runnable lost = () -> reply.accept(Message.newBuilder().setFailure(replica.notLeader()));
        Command command = Command.newBuilder().setSteps(request).build();
        if (!leader.propose(
                command,
                result -> reply.accept(withHints(request, replica, (StepReply.Builder) requireNonNull(result))),
                lost)) {
            lost.run();
        }
    }

    /** Brings a sender with an old descriptor up to date, for the range and for the keys that have left it. */
    private Message.Builder withHints(StepRequest request, Replica replica, StepReply.Builder reply) {
        if (request.getGeneration() != replica.descriptor().getGeneration()) {
            Set<RangeHint> hints = new LinkedHashSet<>(Set.of(replica.hint()));
            addRoute(Wire.key(request.getKey()), hints);
            request.getStepsList().forEach(step -> addRoute(keyOf(step), hints));
            reply.addAllHints(hints);
        }
        return Message.newBuilder().setStepReply(reply.setAllWritable(allWritable()));
    }

    private boolean allWritable() {
        long now = services.loop().nanos();
        if (now - surveyedNanos > SURVEY_NANOS) {
            surveyedNanos = now;
            allWritable = replicas.overlapping(Span.GROUND).stream().allMatch(Replica::seemsWritable);
        }
        return allWritable;
    }

    private void addRoute(Key key, Set<RangeHint> hints) {
        ClusterMap.Route route = services.map().route(key);
        if (route != null) {
            hints.add(route.hint());
        }
    }
}
