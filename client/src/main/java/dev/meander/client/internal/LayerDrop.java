package dev.meander.client.internal;

import com.google.common.base.Throwables;
import dev.meander.client.ErrorCode;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.Locate;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.LayerNames;
import dev.meander.wire.Drop;
import dev.meander.wire.DropReply;
import dev.meander.wire.Message;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the servers drop a layer. The first request only gets the drop a name, under which all later ones start it or ask
 * how far it is. So a request that comes late or twice deletes nothing more.
 *
 * <p>It takes only a name that outdates the client's earlier writes in doubt, or one of those could come after it. Those that
 * are too far ahead to wait for are {@linkplain Outranking outranked} first.
 */
public final class LayerDrop {
    private final Scope scope;
    private final ClientLoops loops;
    private final long restore;
    private final LongConsumer onDeleted;
    private DropReply last;

    /** Unless null, the call ends with the name, and drops nothing. */
    private @Nullable Consumer<String> onNamed;

    /** The stamp that the drop must outdate. */
    private long doubt;

    /** @param drop has its layer, and perhaps the number of its restore or mirror and a kept version */
    public LayerDrop(Scope scope, ClientLoops loops, Drop.Builder drop, LongConsumer onDeleted) {
        this.scope = scope;
        this.loops = loops;
        this.restore = drop.getRestore();
        this.onDeleted = onDeleted;
        this.doubt = scope.cluster.peers.stamps.highestDoubt();
        this.last = DropReply.newBuilder().setDrop(drop).build();
    }

    /** Only gets it a name, for {@link DropNames#parse}. */
    public void name(Consumer<String> named) {
        onNamed = named;
        start();
    }

    /** For one that has been given its name, under which any request may begin it. */
    public void resume() {
        goOn(last);
    }

    public void start() {
        Drop drop = last.getDrop().toBuilder().setRestore(restore).build();
        Message request = Message.newBuilder().setDrop(drop).build();
        new Locate(scope, LayerNames.homeKey(drop.getLayer()), request, reply -> replied(reply.getDropReply()))
                .resume();
    }

    private void replied(DropReply reply) {
        if (reply.getDone()) {
            onDeleted.accept(reply.getDeleted());
            return;
        }
        if (last.getDrop().getStamp() == 0 && doubt != 0) {
            long stamp = reply.getDrop().getStamp();
            // A stamp is further ahead only if the servers' clock has gone back, which may be by years.
            if (doubt > stamp + Clocks.DROP_GRACE_MICROS) {
                doubt = stamp + Clocks.DROP_GRACE_MICROS;
                outrankHigherDoubts();
                return;
            }
            if (doubt >= stamp - Clocks.DROP_GRACE_MICROS) {
                askAgainIn(doubt + Clocks.DROP_GRACE_MICROS - stamp);
                return;
            }
        }
        if (onNamed != null) {
            onNamed.accept(DropNames.text(reply.getDrop()));
        } else {
            goOn(reply);
        }
    }

    private void goOn(DropReply reply) {
        if (reply.getSteps() != last.getSteps()) {
            scope.renew();
        }
        last = reply;
        scope.reword(error -> Errors.onLoop(
                ErrorCode.OUTCOME_UNKNOWN,
                "the drop has not ended, and may yet: "
                        + (reply.getObstacle().isEmpty() ? error.getMessage() : reply.getObstacle())));
        start();
    }

    private void outrankHigherDoubts() {
        var unused = Outranking.above(doubt, last.getDrop().getLayer(), loops)
                .whenComplete((done, failure) -> scope.cluster.loop.execute(() -> {
                    if (failure == null) {
                        askAgainIn(0);
                    } else {
                        scope.fail(Errors.onLoop(
                                ErrorCode.UNAVAILABLE,
                                "the servers' clock has gone back, and this client's writes in doubt could come after the drop: "
                                        + Throwables.getRootCause(failure).getMessage()));
                    }
                }));
    }

    private void askAgainIn(long serverMicros) {
        scope.cluster.loop.schedule((long) (1000 * serverMicros * Clocks.DRIFT), () -> {
            if (!scope.hasEnded()) {
                scope.renew();
                start();
            }
        });
    }
}
