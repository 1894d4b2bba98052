package dev.meander.server.drop;

import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.home.state.LayerPolicies;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.PolicyReply;
import dev.meander.wire.PolicyRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads or changes a layer's policy, at its own home. */
record PolicyCall(LayerHome home, PolicyRequest request, Consumer<Message.Builder> reply) {
    void serve() {
        if (!request.hasChange()) {
            home.leader()
                    .confirm(
                            () -> answer(home.isCurrent() ? home.cuts().policies.of(home.layer()) : null),
                            () -> answer(null));
            return;
        }
        Failure refusal = whyNoChange();
        if (refusal != null) {
            reply.accept(Message.newBuilder().setFailure(refusal));
        } else if (!home.leader()
                .propose(
                        Command.newBuilder().setPolicy(request).build(),
                        policy -> answer((PolicyReply) policy),
                        () -> answer(null))) {
            answer(null);
        }
    }

    private @Nullable Failure whyNoChange() {

        if (home.layer().equals(LayerNames.RESTORE)) {
            return Wire.failure(Failure.Code.INVALID, "the layer " + LayerNames.RESTORE + " is for restores alone");
        }
        if (!home.cuts().policies.hasRoomFor(request)) {
            return Wire.failure(
                    Failure.Code.TOO_LARGE,
                    "a home keeps at most " + LayerPolicies.MAX_PROTECTED + " protected layers");
        }
        Failure late = home.whyNotOpen(request.getChange().getRestore());
        return late != null ? late : home.leader().obstacle();
    }

    /** Null has the client look for the layer's home again. */
    private void answer(@Nullable PolicyReply policy) {
        reply.accept(
                policy == null
                        ? Message.newBuilder().setFailure(home.replica().notLeader())
                        : Message.newBuilder().setPolicyReply(policy));
    }
}
