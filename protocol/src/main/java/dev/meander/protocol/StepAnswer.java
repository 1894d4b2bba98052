package dev.meander.protocol;

import static java.util.Objects.requireNonNull;

import dev.meander.wire.Change;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepReply.Result;
import dev.meander.wire.StepReplyOrBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;

/**
 * What a ground range says to the steps of one call. The notes of {@link StepReply} explain each part.
 *
 * @param results the number of each step's result
 */
@SuppressWarnings("ArrayRecordComponent") // never compared, and never changed
public record StepAnswer(
        byte[] results, long floor, boolean notesFull, int restMicros, List<RangeHint> hints, List<Change> forwards) {
    public static StepAnswer of(StepReplyOrBuilder reply) {
        byte[] results = new byte[reply.getResultsCount()];
        for (int i = 0; i < results.length; i++) {
            results[i] = (byte) reply.getResultsValue(i);
        }
        return new StepAnswer(
                results,
                reply.getFloor(),
                reply.getNotesFull(),
                reply.getRestMicros(),
                reply.getHintsCount() == 0 ? List.of() : reply.getHintsList(),
                reply.getForwardsCount() == 0 ? List.of() : reply.getForwardsList());
    }

    public Result result(int step) {
        return requireNonNull(Result.forNumber(Byte.toUnsignedInt(results[step])));
    }

    public StepAnswer withState(boolean full, int rest) {
        return new StepAnswer(results, floor, full, rest, hints, forwards);
    }

    public StepAnswer withHints(List<RangeHint> newer) {
        return new StepAnswer(results, floor, notesFull, restMicros, newer, forwards);
    }

    /** Of calls that were taken together: an answer for each, with the results of its own steps. */
    public <C> void divide(List<C> calls, ToIntFunction<C> steps, BiConsumer<C, StepAnswer> each) {
        if (calls.size() == 1) {
            each.accept(calls.get(0), this);
            return;
        }
        int step = 0;
        int forward = 0;
        for (C call : calls) {
            byte[] own = Arrays.copyOfRange(results, step, step + steps.applyAsInt(call));
            int firstForward = forward;
            for (byte result : own) {
                forward += result == Result.FORWARD_VALUE ? 1 : 0;
            }
            step += own.length;
            each.accept(
                    call,
                    new StepAnswer(own, floor, notesFull, restMicros, hints, forwards.subList(firstForward, forward)));
        }
    }

    /** With what {@code server} says of the server as a whole. */
    public Message.Builder toMessage(StepReply server) {
        StepReply.Builder reply = StepReply.newBuilder()
                .setAllWritable(server.getAllWritable())
                .addAllDisks(server.getDisksList())
                .setFloor(floor)
                .setNotesFull(notesFull)
                .setRestMicros(restMicros)
                .addAllHints(hints)
                .addAllForwards(forwards);
        for (byte result : results) {
            reply.addResultsValue(Byte.toUnsignedInt(result));
        }
        return Message.newBuilder().setStepReply(reply);
    }
}
