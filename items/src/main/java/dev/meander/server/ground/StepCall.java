package dev.meander.server.ground;

import dev.meander.protocol.ChangeRecord;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A request that is carried out together with others, its steps, and whoever waits for its reply. Only one from another server has the steps in it too. */
public record StepCall(StepRequest request, List<ChangeRecord> steps, Consumer<Message.Builder> reply) {
    public int bytes() {
        int bytes = 0;
        for (ChangeRecord step : steps) {
            bytes += step.size();
        }
        return bytes;
    }

    /** Gives each call the results of its own steps, and all other fields. {@code finish} may add to its reply. */
    public static void answer(
            List<StepCall> calls, StepReply.Builder all, BiConsumer<StepCall, StepReply.Builder> finish) {
        if (calls.size() == 1) {
            finish.accept(calls.getFirst(), all);
            calls.getFirst().reply.accept(Message.newBuilder().setStepReply(all));
            return;
        }
        StepReply common = all.clone().clearResults().clearForwards().build();
        int next = 0;
        int forwards = 0;
        for (StepCall call : calls) {
            StepReply.Builder part = common.toBuilder();
            for (int i = 0; i < call.steps.size(); i++) {
                StepReply.Result result = all.getResults(next++);
                part.addResults(result);
                if (result == StepReply.Result.FORWARD) {
                    part.addForwards(all.getForwards(forwards++));
                }
            }
            finish.accept(call, part);
            call.reply.accept(Message.newBuilder().setStepReply(part));
        }
    }

    public static void refuse(List<StepCall> calls, Failure failure) {
        calls.forEach(call -> call.reply.accept(Message.newBuilder().setFailure(failure)));
    }
}
