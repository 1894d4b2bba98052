package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A change of a layer has been made, and its repeat meets an overload. */
class RepeatedChangeScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of());

    @Test
    void aPolicyIsLeftInDoubt() {
        loseTheSecondAndThenRefuse(Message::hasPolicyReply);
        assertInDoubt(call(stage, client -> client.setProtected("bikes", true)));
        assertThat(call(stage, client -> client.isProtected("bikes")).join()).isTrue();
    }

    @Test
    void anIndexIsLeftInDoubt() {
        loseTheSecondAndThenRefuse(Message::hasIndexReply);
        assertInDoubt(call(stage, client -> client.createIndex("bikes", "user")));
        assertThat(call(stage, client -> client.indexes("bikes")).join()).hasSize(1);
    }

    /** The first reply is to the read of the revision. */
    private void loseTheSecondAndThenRefuse(Predicate<Message> isReply) {
        AtomicInteger replies = new AtomicInteger();
        stage.cluster.network.setCensor(message -> switch (isReply.test(message) ? replies.incrementAndGet() : 0) {
            case 0, 1 -> message;
            case 2 -> Message.getDefaultInstance();
            default ->
                message.toBuilder()
                        .setFailure(Wire.failure(Failure.Code.OVERLOADED, "the disk is full"))
                        .build();
        });
    }

    private void assertInDoubt(CompletableFuture<?> change) {
        assertThat(change.exceptionNow())
                .hasMessageContaining("the disk is full")
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        stage.cluster.network.setCensor(message -> message);
    }
}
