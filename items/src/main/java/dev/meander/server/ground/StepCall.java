package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.StepAnswer;
import dev.meander.protocol.StepBundle;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Failure;
import java.util.List;

/**
 * Steps for one range, which are carried out together with those of other calls, and whoever waits for the answer.
 *
 * @param generation as the sender knows it
 * @param key one that the sender is to be told the owner of, if it is out of date
 * @param bytes of the steps
 * @param disks those of the voters of the steps' homes, and perhaps others
 */
public record StepCall(
        long range,
        long generation,
        Key key,
        List<ChangeRecord> steps,
        int bytes,
        List<DiskProgress> disks,
        Reply reply) {
    public interface Reply {
        /** The sender is also to hear how far the disks of this replica's voters have got. */
        void answer(StepAnswer answer, Replica replica);

        void refuse(Failure failure);
    }

    /** For one that has come in a bundle, or needs no message at all. */
    public static StepCall of(StepBundle.Call call, List<DiskProgress> disks, Reply reply) {
        return new StepCall(
                call.range(),
                call.generation(),
                call.steps().getFirst().key(),
                call.steps(),
                call.bytes(),
                disks,
                reply);
    }

    static void refuse(List<StepCall> calls, Failure failure) {
        calls.forEach(call -> call.reply.refuse(failure));
    }
}
