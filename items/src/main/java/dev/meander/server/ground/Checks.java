package dev.meander.server.ground;

import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.Rows;
import dev.meander.protocol.StepAnswer;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepReply.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a home's questions about an item's fields without logging them.
 *
 * <p>A check names the version that it asks about, and a version of an item never changes. So any replica that holds that very
 * version has the answer, whether or not it leads or has a lease. Whether that is still the item is for the home's log to say,
 * when it applies the write. A replica that lacks the version proves nothing, and the check is then logged like any step.
 */
public final class Checks {
    private Checks() {}

    /** Null unless all the steps are checks, and this replica has each one's version in memory and at hand. */
    public static @Nullable StepAnswer answer(Replica replica, List<ChangeRecord> steps) {
        if (!steps.getFirst().isCheck() || replica.status != Replica.Status.ACTIVE || replica.isHeld()) {
            return null;
        }
        GroundState state = (GroundState) replica.changingState();
        StepReply.Builder reply = StepReply.newBuilder();
        for (ChangeRecord step : steps) {
            byte[] row =
                    step.isCheck() && replica.span().contains(step.key()) ? state.peek(step.cell(), step.name()) : null;
            if (row == null || Rows.version(row, 0) != step.version()) {
                return null;
            }
            Result verdict = GroundRows.verdict(row, step);
            if (verdict == Result.DONE && step.showsAttributes()) {
                reply.addResults(Result.FORWARD).addForwards(GroundRows.onlyAttributes(row));
            } else {
                reply.addResults(verdict);
            }
        }
        return StepAnswer.of(reply);
    }
}
