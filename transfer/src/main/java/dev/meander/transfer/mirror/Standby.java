package dev.meander.transfer.mirror;

import com.google.common.base.Throwables;
import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Protocol;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.MirrorProgress;
import dev.meander.wire.MirrorState;
import dev.meander.wire.MirrorStep;
import dev.meander.wire.MirrorStep.Kind;
import java.util.concurrent.CompletableFuture;

/** The steps that a standby's control range takes. Each is safe to repeat. */
public record Standby(AsyncClient client) {
    CompletableFuture<MirrorState> take(Kind kind, MirrorState state) {
        return take(MirrorStep.newBuilder().setKind(kind).setState(state));
    }

    CompletableFuture<MirrorState> take(MirrorStep.Builder step) {
        return client.control(ControlRequest.newBuilder().setMirror(step).build())
                .thenApply(ControlReply::getMirror);
    }

    CompletableFuture<MirrorState> claim(MirrorState seen, MirrorState claim) {
        MirrorStep.Builder step = MirrorStep.newBuilder().setKind(Kind.CLAIM).setState(claim);
        return client.clusterVersion()
                .thenCompose(version -> take(version < Protocol.SINCE_0_8 ? step : step.setFollows(seen.getNumber())));
    }

    CompletableFuture<MirrorState> read() {
        return take(Kind.READ, MirrorState.getDefaultInstance());
    }

    /** How far it has come. Fails if the cluster is no standby, and has never been one. */
    public CompletableFuture<MirrorProgress> progress() {
        return read().thenCompose(state -> state.getNumber() != 0
                ? CompletableFuture.completedFuture(state.getProgress())
                // A recovery of the control range forgets the mirror, but the homes do not.
                : client.survey().thenApply(homes -> {
                    if (!homes.standby()) {
                        throw new MeanderException(ErrorCode.CONFLICT, "the cluster is no standby");
                    }
                    return state.getProgress();
                }));
    }

    /** Makes it an ordinary cluster, and says how far it had come. No home opens before all have ended the mirror's drops, and refuse more. */
    public CompletableFuture<MirrorProgress> promote() {
        return progress()
                .thenCompose(_ -> take(Kind.PROMOTE, MirrorState.getDefaultInstance()))
                .thenCompose(state -> {
                    // An even number keeps reads open. It is refused only if an earlier run has got past this step.
                    return isTaken(client.closeHomes(state.getNumber() & ~1L, LayerNames.MIRROR))
                            .thenCompose(_ -> client.endMirror(state.getNumber()))
                            .thenApply(_ -> state.getProgress());
                });
    }

    /** False if the standby has refused the number under which the call was made. */
    static CompletableFuture<Boolean> isTaken(CompletableFuture<?> call) {
        return call.thenApply(_ -> true)
                .exceptionallyCompose(failure -> Throwables.getRootCause(failure) instanceof MeanderException error
                                && error.code() == ErrorCode.CONFLICT
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Ends the mirror of this number if a promotion or another process has come after it. */
    static void requireNoLater(MirrorState found, long number) {
        if (found.getPromoted()) {
            throw new MeanderException(ErrorCode.CONFLICT, "the cluster has been promoted, and takes no mirror");
        }
        if (found.getNumber() > number) {
            throw new MeanderException(ErrorCode.CONFLICT, "another process has taken the mirror over");
        }
    }
}
