package dev.meander.client.internal;

import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.Locate;
import dev.meander.protocol.LayerNames;
import dev.meander.wire.Message;
import dev.meander.wire.PolicyChange;
import dev.meander.wire.PolicyReply;
import dev.meander.wire.PolicyRequest;
import java.util.function.Consumer;

/** Reads a layer's policy, and then changes it from the revision that it has read, until it is as wanted. */
public record PolicyCall(Scope scope, String layer, Consumer<Boolean> done) {
    public void read() {
        ask(PolicyRequest.newBuilder(), policy -> done.accept(policy.getProtects()));
    }

    /** It logs a change even if there is none to make, which stops any earlier one that is still on its way. */
    public void set(boolean protects, long restore) {
        ask(PolicyRequest.newBuilder(), policy -> change(policy, protects, restore));
    }

    private void change(PolicyReply from, boolean protects, long restore) {
        if (from.getProtects() != protects && !scope.requirePrompt()) {
            return;
        }
        PolicyChange.Builder change = PolicyChange.newBuilder()
                .setProtects(protects)
                .setRevision(from.getRevision())
                .setRestore(restore);
        scope.doubt("the policy may or may not change: ");
        ask(PolicyRequest.newBuilder().setChange(change), policy -> {
            if (policy.getProtects() == protects) {
                done.accept(protects);
            } else {
                change(policy, protects, restore);
            }
        });
    }

    private void ask(PolicyRequest.Builder request, Consumer<PolicyReply> then) {
        Message message =
                Message.newBuilder().setPolicy(request.setLayer(layer)).build();
        new Locate(scope, LayerNames.homeKey(layer), message, reply -> then.accept(reply.getPolicyReply())).resume();
    }
}
