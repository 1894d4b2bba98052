package dev.meander.server.ground;

import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A request that is carried out together with others, and whoever waits for its reply. */
public record StepCall(StepRequest request, Consumer<Message.Builder> reply) {
    /** Gives each call the results of its own steps, and all other fields. {@code finish} may add to its reply. */
    public static void answer(List<StepCall> calls, StepReply all, BiConsumer<StepRequest, StepReply.Builder> finish) {
        StepReply common = all.toBuilder().clearResults().clearForwards().build();
        int next = 0;
        int forwards = 0;
        for (StepCall call : calls) {
            StepReply.Builder part = common.toBuilder();
            for (int i = 0; i < call.request.getStepsCount(); i++) {
                StepReply.Result result = all.getResults(next++);
                part.addResults(result);
                if (result == StepReply.Result.FORWARD) {
                    part.addForwards(all.getForwards(forwards++));
                }
            }
            finish.accept(call.request, part);
            call.reply.accept(Message.newBuilder().setStepReply(part));
        }
    }

    public static void refuse(List<StepCall> calls, Failure failure) {
        calls.forEach(call -> call.reply.accept(Message.newBuilder().setFailure(failure)));
    }
}
