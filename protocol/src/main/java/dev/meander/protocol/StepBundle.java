package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The calls with steps that one server has for another in a round, or the answers, as one message. It is only a cheaper
 * encoding of a message for each, since what those would say of their server is said once. Numbers are little-endian.
 *
 * <pre>
 * a call     range (8) | generation (8) | length of its steps (4) | {@link ChangeRecord}s
 * an answer  call (8) | floor (8) | rest (4) | notes full (1) | number of results (4) | results (1 each)
 * </pre>
 *
 * <p>The calls have the numbers that follow their message's. Each is answered when its own range is ready, in any bundle
 * or in a message of its own. A reply to the message itself refuses them all.
 */
public final class StepBundle {
    private static final int CALL_BYTES = 20;
    private static final int ANSWER_BYTES = 25;

    /** Steps for one range, at least one. */
    public interface Call {
        long range();

        /** As its sender knows it. */
        long generation();

        List<ChangeRecord> steps();

        /** Of the steps. */
        int bytes();
    }

    public record Answer(long call, StepAnswer answer) {}

    private record Read(long range, long generation, List<ChangeRecord> steps, int bytes) implements Call {}

    private StepBundle() {}

    public static ByteString ofCalls(List<? extends Call> calls) {
        int size = 0;
        for (Call call : calls) {
            size += CALL_BYTES + call.bytes();
        }
        byte[] bundle = new byte[size];
        ByteBuffer out = ByteBuffer.wrap(bundle).order(ByteOrder.LITTLE_ENDIAN);
        for (Call call : calls) {
            out.putLong(call.range()).putLong(call.generation()).putInt(call.bytes());
            out.position(ChangeRecords.copy(call.steps(), bundle, out.position()));
        }
        return UnsafeByteOperations.unsafeWrap(bundle);
    }

    /**
     * Their steps share the request's bytes.
     *
     * @throws IllegalArgumentException if one cannot be read
     */
    public static List<Call> calls(StepRequest request) {
        List<Call> calls = new ArrayList<>();
        Backing bundle = Backing.of(request.getBundle());
        for (ByteBuffer in = open(bundle); in.hasRemaining(); ) {
            int bytes = in.remaining() < CALL_BYTES ? 0 : in.getInt(in.position() + 2 * Long.BYTES);
            int from = in.position() + CALL_BYTES;
            if (bytes <= 0 || bytes > in.limit() - from) {
                throw new IllegalArgumentException("a bundle of steps is cut short");
            }
            List<ChangeRecord> steps = new ArrayList<>(4);
            ChangeRecords.read(bundle.array(), from, from + bytes, steps);
            calls.add(new Read(in.getLong(), in.getLong(), steps, bytes));
            in.position(from + bytes);
        }
        return calls;
    }

    /** If not, it needs a message of its own. */
    public static boolean fits(StepAnswer answer) {
        return answer.hints().isEmpty() && answer.forwards().isEmpty();
    }

    public static ByteString ofAnswers(List<Answer> answers) {
        int size = 0;
        for (Answer each : answers) {
            size += ANSWER_BYTES + each.answer.results().length;
        }
        ByteBuffer out = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
        for (Answer each : answers) {
            StepAnswer answer = each.answer;
            out.putLong(each.call).putLong(answer.floor()).putInt(answer.restMicros());
            out.put((byte) (answer.notesFull() ? 1 : 0))
                    .putInt(answer.results().length)
                    .put(answer.results());
        }
        return UnsafeByteOperations.unsafeWrap(out.array());
    }

    public static List<Answer> answers(StepReply reply) {
        List<Answer> answers = new ArrayList<>();
        for (ByteBuffer in = open(Backing.of(reply.getBundle())); in.hasRemaining(); ) {
            long call = in.getLong();
            long floor = in.getLong();
            int restMicros = in.getInt();
            boolean notesFull = in.get() != 0;
            byte[] results = new byte[in.getInt()];
            in.get(results);
            answers.add(new Answer(call, new StepAnswer(results, floor, notesFull, restMicros, List.of(), List.of())));
        }
        return answers;
    }

    /** The messages that a bundle stands for. Any other stands for itself. */
    public static List<Message> spellOut(Message message) {
        List<Message> messages = new ArrayList<>();
        for (Call call : calls(message.getStep())) {
            StepRequest.Builder request = message.getStep().toBuilder()
                    .clearBundle()
                    .setRange(call.range())
                    .setGeneration(call.generation())
                    .setKey(Wire.of(call.steps().get(0).key()));
            messages.add(message.toBuilder()
                    .setCall(message.getCall() + 1 + messages.size())
                    .setStep(ChangeRecords.put(request, call.steps()))
                    .build());
        }
        for (Answer each : answers(message.getStepReply())) {
            messages.add(message.toBuilder()
                    .setCall(each.call)
                    .setStepReply(each.answer.toMessage(message.getStepReply()).getStepReply())
                    .build());
        }
        return messages.isEmpty() ? List.of(message) : messages;
    }

    private static ByteBuffer open(Backing bytes) {
        return ByteBuffer.wrap(bytes.array(), bytes.from(), bytes.to() - bytes.from())
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
