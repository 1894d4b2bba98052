package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.gateway.common.Limits;
import dev.meander.gateway.common.Metrics;
import dev.meander.gateway.common.Worker;
import dev.meander.gateway.resp.DropsInDoubt;
import dev.meander.gateway.resp.RespConnection;
import dev.meander.net.Security;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.Wire;
import dev.meander.wire.DropStep;
import dev.meander.wire.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Redis commands that fail. The steps of drops are lost, so a DEL ends in doubt, and may go on later. */
class RedisOrderScenarioTest {
    private static final String ADD = "GEOADD bikes 2.35 48.85 new";

    private int pauses;
    private final Stage stage = new Stage(1, 6, Map.of());
    private final Limits limits = new Limits(1 << 30, false);
    private final Worker worker = new Worker(
            stage.client.loop,
            stage.client.client,
            Security.none(),
            limits,
            new Metrics(limits, new SlowCallLog(Duration.ofHours(1))),
            () -> pauses);
    private final DropsInDoubt drops = new DropsInDoubt();
    private final EmbeddedChannel caller = connect();

    RedisOrderScenarioTest() {
        stage.populate(10);
        for (int i = 0; i < 4; i++) {
            stage.split(bike(i).stored().homeKey());
        }
        stage.rest();
        stage.cluster.network.setCensor(message ->
                message.hasDropStep() && message.getDropStep().getStep().getKind() != DropStep.Kind.ASK
                        ? Message.getDefaultInstance()
                        : message);
    }

    @Test
    void noMemberIsAcknowledgedThatTheDropMayYetDelete() {
        String[] commands = new String[21];
        commands[0] = "DEL bikes";
        for (int i = 1; i < commands.length; i++) {
            commands[i] = ADD + i;
        }
        List<String> replies = send(caller, commands);
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(20 * SECONDS);

        assertThat(replies.getFirst()).startsWith("-ERR outcome_unknown");
        long saved = replies.stream().filter(":1"::equals).count();
        assertThat(send(caller, "ZCARD bikes")).containsExactly(":" + saved);
    }

    @Test
    void theKeyTakesMembersAgainOnceAnyConnectionHasDeletedIt() {
        assertThat(send(caller, "DEL bikes").getFirst()).startsWith("-ERR outcome_unknown");
        assertThat(send(caller, ADD).getFirst()).startsWith("-ERR unavailable").contains("repeat the DEL");
        assertThat(send(caller, "GEOADD lockers 2.35 48.85 new")).containsExactly(":1");
        stage.cluster.network.setCensor(message -> message);

        assertThat(send(connect(), "DEL bikes").getFirst()).startsWith(":");

        assertThat(send(caller, ADD)).containsExactly(":1");
    }

    @Test
    void aCommandOfWhichEveryPartIsRefusedIsNotInDoubt() {
        stage.cluster.machines.subList(1, 6).forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * SECONDS);

        for (String command : List.of("GEOADD bikes 1 1 a 2 2 b", "ZREM bikes a b", "DEL bikes")) {
            assertThat(send(caller, command).getFirst()).startsWith("-ERR unavailable");
        }
    }

    /** The first connection stands for one to a paused gateway, which reads the DEL and the close only as it wakes. */
    @Test
    void aDelThatItsCallerGaveUpSparesWhatIsAddedAfterItsRepeat() {
        stage.cluster.network.setCensor(message -> message);
        assertThat(send(connect(), "DEL bikes", ADD)).containsExactly(":1", ":1");

        pauses++;
        caller.writeInbound(Unpooled.copiedBuffer("DEL bikes\r\n", UTF_8));
        caller.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        stage.world.runFor(20 * SECONDS);

        assertThat(send(connect(), "ZCARD bikes")).containsExactly(":1");
    }

    /** The gateway has read these before its pause, and its client has yet to send them. */
    @ParameterizedTest
    @ValueSource(strings = {"GEOADD bikes 1 1 new", "GEOADD bikes CH 1 1 new", "ZREM bikes new", "DEL bikes"})
    void aCommandThatWasWaitingInTheGatewayIsRefusedAfterAPause(String command) {
        stage.cluster.network.setCensor(message -> message);
        stage.client.client.abandonChangesAt(() -> pauses);
        assertThat(send(connect(), ADD)).containsExactly(":1");

        caller.writeInbound(Unpooled.copiedBuffer(command + "\r\n", UTF_8));
        pauses++;
        stage.world.runFor(20 * SECONDS);

        assertThat(replies(caller, 1).getFirst()).startsWith("-ERR").contains("paused");
        assertThat(send(connect(), "GEOADD bikes CH 2.35 48.85 new"))
                .as("members changed")
                .containsExactly(":0");
    }

    /** Its first attempt has been lost, so a second would be the first to arrive. */
    @Test
    void aWriteInDoubtIsNotSentAgainAfterAPause() {
        stage.client.client.abandonChangesAt(() -> pauses);
        stage.cluster.network.setCensor(message -> message.hasWrite() ? Message.getDefaultInstance() : message);
        caller.writeInbound(Unpooled.copiedBuffer("GEOADD lockers 1 1 a\r\n", UTF_8));
        stage.world.runFor(SECONDS);

        pauses++;
        stage.cluster.network.setCensor(message -> message);

        assertThat(replies(caller, 1).getFirst()).startsWith("-ERR outcome_unknown");
        assertThat(send(connect(), "ZCARD lockers")).containsExactly(":0");
    }

    /** The pause comes between the gateway's last look at the command and its socket. */
    @ParameterizedTest
    @ValueSource(strings = {"ZREM bikes new", "DEL bikes"})
    void aCommandThatLeavesTheGatewayLateIsTurnedBack(String command) {
        stage.client.client.abandonChangesAt(() -> pauses);
        assertThat(send(connect(), ADD)).containsExactly(":1");
        stage.cluster.network.setCensor(message -> {
            if (message.hasWrite() || message.getDrop().getStamp() != 0) {
                pauses++;
                return message.getLatestClock() == 0
                        ? message
                        : message.toBuilder()
                                .setLatestClock(message.getLatestClock() - 1_100_000)
                                .build();
            }
            return message;
        });

        assertThat(send(caller, command).getFirst()).contains("paused");

        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(20 * SECONDS);
        assertThat(send(connect(), ADD)).as("members added").containsExactly(":0");
    }

    /** Its first request cannot be told from one that was checked just before the pause. */
    @Test
    void theFirstWriteAfterAPauseIsTurnedBackAndThenSaved() {
        stage.client.client.abandonChangesAt(() -> pauses);
        pauses++;
        List<String> causes = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            causes.add(message.getFailure().getCause());
            return message;
        });

        assertThat(send(connect(), ADD)).containsExactly(":1");
        assertThat(causes).containsOnlyOnce(Wire.LATE);
    }

    @Test
    void aLinkThatIsSlowerThanTheLimitStillCarriesWrites() {
        stage.client.client.abandonChangesAt(() -> pauses);
        stage.cluster.network.lag(stage.client.computer, 550 * MILLIS);
        stage.world.runFor(10 * SECONDS);

        assertThat(send(caller, ADD)).containsExactly(":1");
    }

    @Test
    void aWriteThatWasSentBeforeAPauseStillGetsItsOutcome() {
        stage.client.client.abandonChangesAt(() -> pauses);
        stage.cluster.network.setCensor(message -> {
            pauses += message.hasWrite() ? 1 : 0;
            return message;
        });
        assertThat(send(caller, "GEOADD lockers 1 1 a")).containsExactly(":1");
    }

    private EmbeddedChannel connect() {
        EmbeddedChannel channel = new EmbeddedChannel();
        RespConnection.serve(worker, channel, drops);
        return channel;
    }

    private List<String> send(EmbeddedChannel channel, String... commands) {
        channel.writeInbound(Unpooled.copiedBuffer(String.join("\r\n", commands) + "\r\n", UTF_8));
        return replies(channel, commands.length);
    }

    private List<String> replies(EmbeddedChannel channel, int lines) {
        StringBuilder replies = new StringBuilder();
        stage.cluster.await("the replies", 30, () -> {
            channel.runPendingTasks();
            for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
                replies.append(bytes.toString(UTF_8));
            }
            return replies.toString().lines().count() == lines;
        });
        return replies.toString().lines().toList();
    }
}
