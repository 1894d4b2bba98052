package dev.meander.server.ground;

import dev.meander.protocol.ChangeRecord;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepReply.Result;
import java.util.ArrayList;
import java.util.List;

/** A range takes the items of a packed step one by one, and answers for them all together. */
final class PackedSteps {
    private PackedSteps() {}

    /** Replaces the results of the unpacked steps with one for each of these. */
    static void sumUp(List<ChangeRecord> steps, StepReply.Builder reply) {
        if (reply.getResultsCount() == steps.size()) {
            return;
        }
        List<Result> results = new ArrayList<>(steps.size());
        int next = 0;
        for (ChangeRecord step : steps) {
            Result worst = reply.getResults(next++);
            for (int i = 1; i < step.itemCount(); i++, next++) {
                worst = worst == Result.DONE ? reply.getResults(next) : worst;
            }
            results.add(worst == Result.NOT_HERE && step.itemCount() > 1 ? Result.PARTLY_HERE : worst);
        }
        reply.clearResults().addAllResults(results);
    }
}
