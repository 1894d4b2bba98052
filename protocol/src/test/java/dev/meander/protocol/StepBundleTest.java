package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepReply.Result;
import dev.meander.wire.StepRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StepBundleTest extends StillLoop implements Loop, Network, Link, Calls.BundleReplies {
    private static final long CLUSTER = 7;
    private static final long TIMEOUT_NANOS = 1_000_000_000;

    private record Call(long range, long generation, List<ChangeRecord> steps) implements StepBundle.Call {
        @Override
        public int bytes() {
            return ChangeRecords.size(steps);
        }
    }

    private final List<Call> three = List.of(
            new Call(10, 1, List.of(step("a"), step("b"))),
            new Call(20, 2, List.of(step("c"))),
            new Call(30, 3, List.of(step("d"))));
    private final Calls calls = new Calls(this, this);
    private final List<Handler> handlers = new ArrayList<>();
    private final List<Message> sent = new ArrayList<>();
    private final List<String> replies = new ArrayList<>();
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private long nanos;

    @BeforeEach
    void sendThreeCalls() {
        calls.setCluster(CLUSTER);
        Message.Builder request = Message.newBuilder();
        request.getStepBuilder().setBundle(StepBundle.ofCalls(three));
        calls.callTogether("n1:1", request, three.size(), TIMEOUT_NANOS, this);
        handlers.get(0).opened(this);
    }

    @Test
    void eachCallKeepsItsRangeGenerationAndSteps() {
        List<Message> spelt = StepBundle.spellOut(sent.get(0));

        assertThat(spelt).hasSameSizeAs(three);
        for (int i = 0; i < three.size(); i++) {
            StepRequest request = spelt.get(i).getStep();
            assertThat(request.getRange()).isEqualTo(three.get(i).range);
            assertThat(request.getGeneration()).isEqualTo(three.get(i).generation);
            assertThat(ChangeRecords.toWire(request))
                    .isEqualTo(Lists.transform(three.get(i).steps, ChangeRecord::toWire));
        }
    }

    @Test
    void aBundleThatIsCutShortIsRefusedAtEveryLength() {
        ByteString whole = StepBundle.ofCalls(three.subList(0, 1));
        for (int length = 1; length < whole.size(); length++) {
            StepRequest cut = StepRequest.newBuilder()
                    .setBundle(whole.substring(0, length))
                    .build();
            assertThatThrownBy(() -> StepBundle.calls(cut)).isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void callsAreAnsweredInAnyOrderAndFormAndOnlyOnce() {
        answer(2, Result.PARTLY_HERE);
        receive(Wire.failed(Failure.Code.MISROUTED, "").setCall(numberOf(1)));
        answer(0, Result.DONE, Result.ARRIVED);
        answer(2, Result.DONE);
        passTimeout();

        assertThat(replies).containsExactly("2 PARTLY_HERE", "1 MISROUTED", "0 DONE ARRIVED");
    }

    @Test
    void aRefusalOfTheBundleRefusesAllItsCalls() {
        receive(Wire.failed(Failure.Code.UNAVAILABLE, "").setCall(sent.get(0).getCall()));
        passTimeout();

        assertThat(replies).containsExactly("0 UNAVAILABLE", "1 UNAVAILABLE", "2 UNAVAILABLE");
    }

    @Test
    void thoseThatAreLeftWhenTheLinkClosesAreInDoubt() {
        answer(1, Result.DONE);
        handlers.get(0).closed(this, "reset");

        assertThat(replies).containsExactly("1 DONE", "0 IN_DOUBT", "2 IN_DOUBT");
    }

    @Test
    void thoseThatAreLeftAtTheTimeoutAreInDoubt() {
        answer(0, Result.DONE, Result.DONE);
        passTimeout();

        assertThat(replies).containsExactly("0 DONE DONE", "1 IN_DOUBT", "2 IN_DOUBT");
    }

    @Test
    void anAnswerForSeveralCallsGivesEachItsOwnResultsAndForwards() {
        StepReply all = StepReply.newBuilder()
                .addAllResults(List.of(Result.FORWARD, Result.DONE, Result.ARRIVED, Result.FORWARD))
                .addForwards(step("a").toWire())
                .addForwards(step("d").toWire())
                .build();
        List<StepAnswer> parts = new ArrayList<>();

        StepAnswer.of(all).divide(three, call -> call.steps.size(), (call, own) -> parts.add(own));

        assertThat(parts).map(StepBundleTest::text).containsExactly(" FORWARD DONE", " ARRIVED", " FORWARD");
        assertThat(parts)
                .map(StepAnswer::forwards)
                .containsExactly(List.of(all.getForwards(0)), List.of(), List.of(all.getForwards(1)));
    }

    private static ChangeRecord step(String id) {
        ItemName name = ItemName.of("bikes".getBytes(UTF_8), id.getBytes(UTF_8));
        return ChangeRecord.of(ChangeRecord.ARRIVES, name, 1, 2, 3, ByteString.copyFromUtf8(id), ByteString.EMPTY)
                .with(5, 0, 0);
    }

    private static String text(StepAnswer answer) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < answer.results().length; i++) {
            text.append(' ').append(answer.result(i));
        }
        return text.toString();
    }

    private long numberOf(int call) {
        return StepBundle.spellOut(sent.get(0)).get(call).getCall();
    }

    private void answer(int call, Result... results) {
        StepAnswer answer = StepAnswer.of(StepReply.newBuilder().addAllResults(List.of(results)));
        Message.Builder bundle = Message.newBuilder();
        bundle.getStepReplyBuilder()
                .setBundle(StepBundle.ofAnswers(List.of(new StepBundle.Answer(numberOf(call), answer))));
        receive(bundle);
    }

    private void receive(Message.Builder message) {
        handlers.get(0).received(this, message.setCluster(CLUSTER).build());
    }

    private void passTimeout() {
        nanos += TIMEOUT_NANOS;
        timers.remove().run();
    }

    @Override
    public void replied(int call, Message reply) {
        replies.add(call + " " + reply.getFailure().getCode());
    }

    @Override
    public void answered(int call, StepAnswer answer, StepReply server) {
        replies.add(call + text(answer));
    }

    @Override
    public Link connect(String address, Handler handler) {
        handlers.add(handler);
        return this;
    }

    @Override
    public void send(Message message) {
        sent.add(message);
    }

    @Override
    public boolean writable() {
        return true;
    }

    @Override
    public Access access() {
        return Access.PEER;
    }

    @Override
    public void close() {}

    @Override
    public void listen(String address, Handler handler) {}

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        timers.add(task);
    }
}
