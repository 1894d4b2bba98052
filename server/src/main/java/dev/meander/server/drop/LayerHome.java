package dev.meander.server.drop;

import static java.util.Objects.requireNonNull;

import dev.meander.protocol.LayerNames;
import dev.meander.server.base.Services;
import dev.meander.server.home.HomeState;
import dev.meander.server.range.Leadership;
import dev.meander.server.range.Replica;
import dev.meander.server.rollback.RollbackDetector;
import dev.meander.wire.Command;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.Failure;
import java.util.List;
import java.util.function.Consumer;

/** The home that owns a layer's key, for one term of this server's lead. Its log puts the layer's drops in order. */
record LayerHome(
        Services services,
        RollbackDetector rollback,
        Replica replica,
        Leadership leader,
        Reservations reservations,
        String layer) {
    /** The cluster version that has {@code DropStep.first} and {@code DropStep.since}. */
    private static final int RENEWS_CUTS = 2;

    /** A recovery holds all homes, and may undo their cuts. No run may outlive that. */
    @SuppressWarnings("ReferenceEquality") // the very same term
    boolean isCurrent() {
        return replica.leadership().orElse(null) == leader
                && !replica.isHeld()
                && replica.span().contains(LayerNames.homeKey(layer));
    }

    /** Whether all servers know tracked and backdated cuts, and none would take a question about a cut for an order. */
    boolean tracksCuts() {
        return services.version().current() >= RENEWS_CUTS;
    }

    /** How far its voters' disks have got. Empty among servers that would not know what to do with that. */
    List<DiskProgress> disks() {
        return tracksCuts() ? rollback.progressOf(List.of(replica.raft().members())) : List.of();
    }

    /** A new drop, which none has overtaken yet. */
    Drop name() {
        return Drop.newBuilder()
                .setLayer(layer)
                .setId(services.loop().random().nextLong())
                .setStamp(Math.max(services.clock().now(), state().lastCut(layer) + 1))
                .build();
    }

    /** For a caller whose drop was overtaken. */
    Drop nameAgain() {
        Drop drop = name();
        reservations.reserve(drop, leader);
        return drop;
    }

    /** No client may take the versions ahead of the clock. */
    boolean admits(Drop drop) {
        return services.clock().admitsStamp(drop.getStamp()) || drop.getStamp() <= state().lastCut(layer) + 1;
    }

    /** Whether the drop has not begun, and another has since it was named. That one may have ended, so this must never begin, unless it has kept its place. If not overtaken, its cut must be logged at once. */
    boolean isOvertaken(Drop drop) {
        return !reservations.take(drop, leader) && state().wouldCut(drop) && state().lastCut(layer) >= drop.getStamp();
    }

    /** Whether another drop has ended that restore, so that this one would end a later. */
    boolean comesAfterRestore(Drop drop, long restore) {
        return restore <= state().meta().getRestoreEnded()
                && !state().report(drop).hasCut();
    }

    /** Whether some drop of the layer that was named by this version may yet make a cut. */
    boolean isCutting(long namedBy) {
        return reservations.hasAny(layer, namedBy, leader)
                || state().unfinishedDrops()
                        .anyMatch(drop -> drop.getLayer().equals(layer) && drop.getStamp() <= namedBy);
    }

    /** Logs the step here. Even a repeat is logged, so the reply is of a moment after this call. */
    void log(DropStep.Builder step, Consumer<DropStepReply> taken, Consumer<Failure> failed) {
        Failure obstacle = leader.obstacle();
        if (obstacle != null) {
            reservations.release(step.getDrop());
            failed.accept(obstacle);
            return;
        }
        step.setClock(services.clock().now())
                .setFirst(step.getKind() == DropStep.Kind.CUT
                        && services.version().current() >= RENEWS_CUTS);
        Runnable lost = () -> {
            reservations.release(step.getDrop());
            failed.accept(replica.notLeader());
        };
        if (!leader.propose(
                Command.newBuilder().setDrop(step).build(),
                result -> {
                    reservations.release(step.getDrop());
                    taken.accept((DropStepReply) requireNonNull(result));
                },
                lost)) {
            lost.run();
        }
    }

    private HomeState state() {
        return (HomeState) replica.state();
    }
}
