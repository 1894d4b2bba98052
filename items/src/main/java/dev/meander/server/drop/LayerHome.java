package dev.meander.server.drop;

import static java.util.Objects.requireNonNull;

import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.home.state.LayerCuts;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.reconfig.Barriers;
import dev.meander.server.rollback.RollbackDetector;
import dev.meander.wire.Command;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.Failure;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The home that owns a layer's key, for one term of this server's lead. Its log puts the layer's drops in order. {@code restore} is the number that the caller has given, or 0. */
record LayerHome(
        Services services, RollbackDetector rollback, Replica replica, Leadership leader, String layer, long restore) {
    /** False also while a recovery holds it. */
    @SuppressWarnings("ReferenceEquality") // the very same term
    boolean isCurrent() {
        return replica.leadership().orElse(null) == leader
                && !replica.isHeld()
                && replica.span().contains(LayerNames.homeKey(layer));
    }

    /** How far its voters' disks have got. */
    List<DiskProgress> disks() {
        return rollback.progressOf(replica.raft().members());
    }

    /** A new drop. Its stamp is above that of every drop whose cut is chosen. */
    Drop name(Drop asked) {
        return Drop.newBuilder()
                .setLayer(layer)
                .setId(services.loop().random().nextLong())
                .setStamp(nextStamp())
                .setCaller(asked.getCaller())
                .setKeptVersion(asked.getKeptVersion())
                .setCloses(isUpgraded())
                .build();
    }

    long nextStamp() {
        return Math.max(services.clock().now(), Math.max(cuts().upTo(layer), state().forgotten()) + 1);
    }

    /** No client may take the versions ahead of the clock. */
    boolean admits(Drop drop) {
        return services.clock().admitsStamp(drop.getStamp()) || drop.getStamp() <= nextStamp();
    }

    /** False only in the simulator, which makes the states that a folder of 0.4.0 may hold: see {@link Version2Drops}. */
    boolean isUpgraded() {
        return services.version().current() > 2;
    }

    @Nullable
    Failure whyNoDropBegins() {
        if (cuts().underWay(layer) != null) {
            return Wire.failure(Failure.Code.UNAVAILABLE, "an earlier drop of the layer has yet to end");
        }
        Failure paused = whyPaused();
        return paused != null ? paused : leader.obstacle();
    }

    @Nullable
    Failure whyProtected() {
        return cuts().policies.protects(layer) && !isNumbered()
                ? Wire.failure(
                        Failure.Code.CONFLICT,
                        "the layer " + layer + " is protected from drops; lift that in its policy first")
                : null;
    }

    /** Why a barrier or a restore keeps drops of the layer from beginning, or null. */
    @Nullable
    Failure whyPaused() {
        Failure barrier = Barriers.whyPaused(replica.descriptor());
        return barrier != null ? barrier : state().restoreFence().whyNoDrop(layer, restore);
    }

    /** Whether the number of a restore may be logged with its drops, policies and indexes. */
    boolean logsNumbers() {
        return services.version().current() >= Protocol.SINCE_0_8;
    }

    /** Whether the caller's drop is logged as a restore's or a mirror's. */
    boolean isNumbered() {
        return restore != 0 && logsNumbers();
    }

    /** Why no change of a policy or an index can be logged under this number, or null. It is tested again when it is applied. */
    @Nullable
    Failure whyNotOpen(long number) {
        return number != 0 && !logsNumbers()
                ? Wire.failure(Failure.Code.UNAVAILABLE, "this server has yet to hear of the cluster's upgrade")
                : state().restoreFence().whyNotOpen(number);
    }

    /** Whether another drop has ended that restore, so that this one would end a later. */
    boolean comesAfterRestore(Drop drop) {
        return restore != 0 && restore <= state().meta().getRestoreEnded() && cuts().named(drop) == null;
    }

    /** Logs the step here. Even a repeat is logged, so the reply is of a moment after this call. */
    void log(DropStep.Builder step, Consumer<DropStepReply> taken, Consumer<Failure> failed) {
        Failure obstacle = leader.obstacle();
        if (obstacle != null) {
            failed.accept(obstacle);
            return;
        }
        Runnable lost = () -> failed.accept(replica.notLeader());
        step.setKeepsFences(services.version().current() >= Protocol.SINCE_0_8);
        if (!leader.propose(
                Command.newBuilder().setDrop(step).build(),
                result -> taken.accept((DropStepReply) requireNonNull(result)),
                lost)) {
            lost.run();
        }
    }

    LayerCuts cuts() {
        return state().cuts();
    }

    HomeState state() {
        return (HomeState) replica.state();
    }
}
