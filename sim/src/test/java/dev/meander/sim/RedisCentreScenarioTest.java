package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.gateway.common.Limits;
import dev.meander.gateway.common.Metrics;
import dev.meander.gateway.common.Worker;
import dev.meander.gateway.resp.DropsInDoubt;
import dev.meander.gateway.resp.RespConnection;
import dev.meander.net.Security;
import dev.meander.net.SlowCallLog;
import dev.meander.sim.check.Point;
import dev.meander.sim.load.SimClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search around a member, which is written after the gateway has read it and before the search is answered. */
class RedisCentreScenarioTest {
    private static final String AROUND = "GEOSEARCH bikes FROMMEMBER b0 BYRADIUS 100 m ASC";
    private static final Point HERE = new Point(48.85, 2.35);
    private static final Point NEAR = new Point(48.8501, 2.35);
    private static final Point FURTHER = new Point(48.8505, 2.35);
    private static final Point OUTSIDE = new Point(48.86, 2.35);

    private final Stage stage = new Stage(1, 3, Map.of());

    @ParameterizedTest
    @ValueSource(strings = {AROUND, AROUND + " COUNT 2", "GEORADIUSBYMEMBER bikes b0 100 m ASC"})
    void aMemberThatLeavesItsCircleIsStillFirst(String command) {
        stage.put(bike(0), HERE);
        stage.put(bike(1), NEAR);

        assertThat(reply(command, () -> stage.put(bike(0), OUTSIDE))).containsExactly("*2", "b0", "b1");
    }

    @Test
    void oneThatMovesInsideItIsThereOnceAtNoDistance() {
        stage.put(bike(0), HERE);

        assertThat(reply(AROUND + " WITHDIST", () -> stage.put(bike(0), FURTHER)))
                .containsExactly("*1", "*2", "b0", "0.0000");
    }

    @Test
    void theFirstMemberOfAKeyIsNeverMissingFromIt() {
        assertThat(reply(AROUND, () -> stage.put(bike(0), HERE))).containsExactly("*1", "b0");
    }

    @Test
    void norIsItWhenAnotherHasFollowed() {
        Runnable both = () -> {
            stage.put(bike(0), HERE);
            stage.put(bike(1), new Point(1, 1));
        };

        assertThat(reply(AROUND, both)).containsExactly("*1", "b0");
    }

    @Test
    void aMemberThatWasNeverAddedIsAnError() {
        assertThat(reply(AROUND, () -> stage.put(bike(1), HERE)))
                .containsExactly("-ERR could not decode requested zset member");
    }

    /** The lines of the reply, without the lengths of its strings. The writes overtake the gateway's first query. */
    private List<String> reply(String command, Runnable writes) {
        AtomicBoolean searching = new AtomicBoolean();
        stage.cluster.network.setCensor(message -> {
            searching.compareAndSet(false, message.hasQuery());
            return message;
        });
        EmbeddedChannel channel = connect();
        channel.writeInbound(Unpooled.copiedBuffer(command + "\r\n", UTF_8));
        stage.cluster.await("the search", 30, searching::get);
        writes.run();

        StringBuilder reply = new StringBuilder();
        stage.cluster.await("the reply", 30, () -> {
            channel.runPendingTasks();
            for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
                reply.append(bytes.toString(UTF_8));
            }
            return !reply.isEmpty();
        });
        return reply.toString().lines().filter(line -> !line.startsWith("$")).toList();
    }

    private EmbeddedChannel connect() {
        SimClient far = stage.cluster.addClient(options -> options);
        stage.cluster.network.lag(far.computer, 200 * MILLIS);
        Limits limits = new Limits(1 << 30, false);
        Metrics metrics = new Metrics(limits, new SlowCallLog(Duration.ofHours(1)));
        EmbeddedChannel channel = new EmbeddedChannel();
        RespConnection.serve(
                new Worker(far.loop, far.client, Security.none(), limits, metrics), channel, new DropsInDoubt());
        return channel;
    }
}
