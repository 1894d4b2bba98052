package dev.meander.protocol;

import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.function.Consumer;

/** Calls that reach a server through another, because the direct link is broken. */
public final class Relayed {
    private Relayed() {}

    /** Like {@link Calls#call}: whatever is not the far server's own reply comes as a failure with no call number. */
    public static void call(
            Calls calls,
            String relayAddress,
            long node,
            Message.Builder request,
            long timeoutNanos,
            Consumer<Message> onReply) {
        calls.call(relayAddress, request.setRelayTo(node), timeoutNanos, reply -> {
            if (reply.getRelayTo() == node) {
                onReply.accept(reply);
            } else {
                // A relay of an earlier release calls a request with a newer field invalid, though it is sound.
                Failure failure = reply.hasFailure() && reply.getFailure().getCode() != Failure.Code.INVALID
                        ? reply.getFailure()
                        : Wire.failure(Failure.Code.IN_DOUBT, relayAddress + " did not pass the request on");
                onReply.accept(Message.newBuilder().setFailure(failure).build());
            }
        });
    }
}
