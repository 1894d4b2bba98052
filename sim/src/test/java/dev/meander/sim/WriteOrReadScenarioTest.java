package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.wire.Message;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteOrReadScenarioTest {
    @Test
    void theReadAfterALateConflictEndsWithinTheCallsTimeout() {
        Stage stage = new Stage(1, 3, Map.of());
        Write write = Write.put("bikes", "a", 1, 2, new byte[0]).ifAbsent();
        var first = stage.client.client.write(write);
        stage.cluster.await("the put", 10, first::isDone);
        long began = stage.world.now();
        stage.cluster.network.setCensor(
                message -> message.hasLocate() || (message.hasWrite() && stage.world.now() < began + SECONDS)
                        ? Message.getDefaultInstance()
                        : message);

        var second = stage.client.client.writeOrRead(write);
        stage.world.runFor(10 * SECONDS + 100 * MILLIS);

        assertThat(second).isCompletedExceptionally();
        assertThat(((MeanderException) second.exceptionNow()).code()).isEqualTo(ErrorCode.CONFLICT);
    }
}
