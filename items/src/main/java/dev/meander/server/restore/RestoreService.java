package dev.meander.server.restore;

import com.google.common.base.Utf8;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.wire.BeginRestore;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.LocateReply;
import dev.meander.wire.Message;
import dev.meander.wire.RestoreStep;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs the beginning of a restore in a range that this server leads. It replies once no replica can answer without that. */
public record RestoreService(Services services, Replicas replicas) {
    public void handle(BeginRestore request, Consumer<Message.Builder> reply) {
        Consumer<Failure> refuse = failure -> reply.accept(Message.newBuilder().setFailure(failure));
        Key key = Wire.key(request.getKey());
        Failure unfit = whyUnfit(key, request);
        Replica replica = unfit == null ? replicas.owning(key) : null;
        if (replica == null) {
            refuse.accept(unfit != null ? unfit : replicas.notHere(key));
            return;
        }
        Leadership leader = replica.leadership().orElse(null);
        Failure obstacle = leader == null ? null : leader.obstacle();
        Runnable lost = () -> refuse.accept(obstacle != null ? obstacle : replica.notLeader());
        Consumer<@Nullable Object> complete = refusal -> {
            if (refusal != null) {
                refuse.accept((Failure) refusal);
            } else if (!request.getEnds() && isDropping(replica, request.getLayer())) {
                refuse.accept(Wire.failure(Failure.Code.UNAVAILABLE, "a restore waits for the drop that is under way"));
            } else if (replica.span().contains(key)) {
                // Parts that have split off since have the entry too, and a range that has been absorbed takes it on.
                LocateReply.Builder done =
                        LocateReply.newBuilder().setNext(Wire.of(replica.span().end()));
                reply.accept(Message.newBuilder().setLocateReply(done));
            } else {
                refuse.accept(replicas.notHere(key));
            }
        };
        Command command = Command.newBuilder().setRestore(stepOf(request)).build();
        if (leader == null || obstacle != null || !leader.propose(command, complete, lost)) {
            lost.run();
        }
    }

    private RestoreStep.Builder stepOf(BeginRestore request) {
        if (request.getEnds()) {
            return RestoreStep.newBuilder().setEnded(request.getNumber());
        }
        return RestoreStep.newBuilder()
                .setBegun(request.getNumber())
                .setLayer(request.getLayer())
                .setEnded(request.getLoads() ? request.getNumber() - 1 : 0)
                .setYields(services.version().current() >= Protocol.SINCE_0_8);
    }

    /** No drop begins from now on, but an earlier one may have yet to cut. */
    private static boolean isDropping(Replica replica, String onlyLayer) {
        return replica.state().meta().getCutsList().stream()
                .anyMatch(cut -> cut.getCleared() == 0
                        && (onlyLayer.isEmpty()
                                || onlyLayer.equals(LayerNames.MIRROR)
                                || onlyLayer.equals(cut.getDrop().getLayer()))
                        && !cut.getDrop().getLayer().equals(LayerNames.RESTORE));
    }

    private @Nullable Failure whyUnfit(Key key, BeginRestore request) {
        if (!Span.GROUND.contains(key) && !Span.HOMES.contains(key)) {
            return Wire.failure(Failure.Code.INVALID, "a restore begins on the ground and in the homes");
        }
        if (Utf8.encodedLength(request.getLayer()) > ItemName.MAX_LAYER_BYTES) {
            return Wire.failure(Failure.Code.INVALID, "no restore can be of this layer");
        }

        return RestoreFence.whyUnfit(request.getNumber(), services);
    }
}
