package dev.meander.server.drop;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.ground.GroundState;
import dev.meander.server.home.index.HomeIndexes.Progress;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.Command;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.IndexUpdate;
import dev.meander.wire.Message;
import dev.meander.wire.WireIndex;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Logs the steps of drops in the ranges that this server leads, and replies once they are complete. */
record DropSteps(
        Services services, Replicas replicas, LongConsumer logDone, BiFunction<Replica, WireIndex, Progress> advance) {
    void handle(DropStepRequest request, Consumer<Message.Builder> reply) {
        Key key = Wire.key(request.getKey());
        DropStep.Kind kind = request.getStep().getKind();
        boolean forGround =
                kind == DropStep.Kind.ERASE || (kind == DropStep.Kind.INDEXES && IndexEntries.AREA.contains(key));
        if (kind != DropStep.Kind.ASK && RangeKind.of(key) != (forGround ? RangeKind.GROUND : RangeKind.HOME)) {
            reply.accept(Wire.failed(Failure.Code.INVALID, "not a step for a range of this kind"));
            return;
        }
        replicas.rollback.hear(request.getDisksList());
        if (replicas.rollback.isOldCopy(request.getSender(), request.getDisksList())) {
            reply.accept(Wire.failed(Failure.Code.UNAVAILABLE, "the disk of the drop's server is an old copy"));
            return;
        }
        Replica replica = replicas.owning(key);
        Leadership leader = replica == null ? null : replica.leadership().orElse(null);
        if (replica == null) {
            reply.accept(Message.newBuilder().setFailure(replicas.notHere(key)));
        } else if (leader == null) {
            pass(request, replica, reply);
        } else {
            log(request, replica, leader, reply);
        }
    }

    /** The sender may have no link to the leader. */
    private void pass(DropStepRequest request, Replica replica, Consumer<Message.Builder> reply) {
        long leader = replica.hint().getLeader();
        String address = services.addressOf(leader);
        if (request.getPassed() || address == null || leader == services.node()) {
            reply.accept(Message.newBuilder().setFailure(replica.notLeader()));
            return;
        }
        services.calls()
                .call(
                        address,
                        Message.newBuilder().setDropStep(request.toBuilder().setPassed(true)),
                        services.map().failover().callNanos(),
                        answer -> reply.accept(answer.toBuilder()));
    }

    private void log(DropStepRequest request, Replica replica, Leadership leader, Consumer<Message.Builder> reply) {
        DropStep step = request.getStep();
        Consumer<DropStepReply> answer = taken -> {
            if (taken.getPending()) {
                logDone.accept(replica.id());
            }
            List<DiskProgress> disks = request.getDisksCount() == 0
                    ? List.of()
                    : replicas.rollback.progressOf(replica.raft().members());
            reply.accept(Message.newBuilder().setDropStepReply(taken.toBuilder().addAllDisks(disks)));
        };
        Failure obstacle = leader.obstacle();
        if (obstacle != null) {
            reply.accept(Message.newBuilder().setFailure(obstacle));
            return;
        }
        Runnable lost = () -> reply.accept(Message.newBuilder().setFailure(replica.notLeader()));
        if (step.getKind() == DropStep.Kind.ASK) {
            leader.confirm(() -> answer.accept(report(replica, step)), lost);
            return;
        }
        if (step.getKind() == DropStep.Kind.INDEXES) {
            // A merge that is logged after it adds keys whose readers may yet lack it.
            Span keys = replica.span();
            Runnable report = () -> services.loop().execute(() -> {
                if (replica.span().equals(keys)) {
                    reportIndex(replica, step, answer, reply);
                } else {
                    lost.run();
                }
            });
            IndexUpdate.Builder update = IndexUpdate.newBuilder().setTable(step.getIndexes());
            leader.addHearsay(request.getDisksList());
            // The ground always logs it, so that the reply waits for its readers.
            if (replica.state() instanceof HomeState home
                    && home.indexes().table().getRevision() >= step.getIndexes().getRevision()) {
                report.run();
            } else if (!leader.propose(Command.newBuilder().setIndexes(update).build(), _ -> report.run(), lost)) {
                lost.run();
            }
            return;
        }
        if (step.getKind() == DropStep.Kind.POLICIES) {
            // The parts of a split that is logged first are asked next.
            Runnable report = () -> answer.accept(
                    DropStepReply.newBuilder().setSpan(Wire.of(replica.span())).build());
            Command copy =
                    Command.newBuilder().setPolicyCopy(step.getPolicies()).build();
            if (!((HomeState) replica.state()).cuts().policies.copies.wouldChange(step.getPolicies())) {
                report.run();
            } else if (!leader.propose(copy, _ -> report.run(), lost)) {
                lost.run();
            }
            return;
        }
        // A step that waits for the ground is asked about again and again, which needs no entry.
        DropStepReply known = report(replica, step);
        boolean repeat = switch (step.getKind()) {
            case CLOSE -> known.hasCut();
            case CUT -> step.getRun() == 0 && (known.hasCut() || request.getOnlyAsk());
            default -> false;
        };
        if (repeat) {
            answer.accept(known);
            return;
        }
        boolean leavesRows = step.getKind() == DropStep.Kind.CLEAR && step.getRun() != 0;
        Command.Builder command = Command.newBuilder()
                .setDrop(step.toBuilder()
                        .setClock(services.clock().now())
                        .setLeavesRows(leavesRows)
                        .setKeepsFences(services.version().current() >= Protocol.SINCE_0_8));
        if (step.getKind() == DropStep.Kind.ERASE && step.getDrop().getKeptVersion() != 0) {
            command.getHistoryBuilder().setKeptVersion(step.getDrop().getKeptVersion());
        }
        leader.addHearsay(request.getDisksList());
        if (!leader.propose(command.build(), result -> answer.accept((DropStepReply) requireNonNull(result)), lost)) {
            lost.run();
        }
    }

    private void reportIndex(
            Replica range, DropStep step, Consumer<DropStepReply> answer, Consumer<Message.Builder> reply) {
        WireIndex index = requireNonNull(IndexEntries.numbered(step.getIndexes(), step.getRun()));
        Progress progress = range.state() instanceof GroundState ground
                ? IndexEntries.isOpen(ground.openIndex(step.getRun())) == IndexEntries.isOpen(index)
                        ? Progress.DONE
                        : Progress.STUCK
                : advance.apply(range, index);
        if (progress == Progress.STUCK) {
            reply.accept(Wire.failed(Failure.Code.UNAVAILABLE, "range " + range.id() + " is waiting for the ground"));
        } else {
            answer.accept(DropStepReply.newBuilder()
                    .setSpan(Wire.of(range.span()))
                    .setPending(progress == Progress.BUSY)
                    .setBuilding(progress == Progress.BUSY)
                    .build());
        }
    }

    private static DropStepReply report(Replica replica, DropStep step) {
        return replica.state() instanceof HomeState home
                ? home.report(step)
                : DropStepReply.newBuilder().setSpan(Wire.of(replica.span())).build();
    }
}
