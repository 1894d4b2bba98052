package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.DropStep;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Redis commands that fail. The steps of drops are lost, so a DEL ends in doubt, and may go on later. */
class RedisOrderScenarioTest {
    private static final String ADD = "GEOADD bikes 2.35 48.85 new";

    private final Stage stage = new Stage(1, 6, Map.of());
    private final RedisGateway gateway = new RedisGateway(stage, stage.client.loop, stage.client.client);
    private final RedisGateway.Caller caller = gateway.connect();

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
        List<String> replies = caller.call(commands);
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(20 * SECONDS);

        assertThat(replies.getFirst()).startsWith("-ERR outcome_unknown");
        long saved = replies.stream().filter(":1"::equals).count();
        assertThat(caller.call("ZCARD bikes")).containsExactly(":" + saved);
    }

    @Test
    void theKeyTakesMembersAgainOnceAnyConnectionHasDeletedIt() {
        assertThat(caller.call("DEL bikes").getFirst()).startsWith("-ERR outcome_unknown");
        assertThat(caller.call(ADD).getFirst()).startsWith("-ERR unavailable").contains("repeat the DEL");
        assertThat(caller.call("GEOADD lockers 2.35 48.85 new")).containsExactly(":1");
        stage.cluster.network.setCensor(message -> message);

        assertThat(gateway.connect().call("DEL bikes").getFirst()).startsWith(":");

        assertThat(caller.call(ADD)).containsExactly(":1");
    }

    @Test
    void aCommandOfWhichEveryPartIsRefusedIsNotInDoubt() {
        stage.cluster.machines.subList(1, 6).forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * SECONDS);

        for (String command : List.of("GEOADD bikes 1 1 a 2 2 b", "ZREM bikes a b", "DEL bikes")) {
            assertThat(caller.call(command).getFirst()).startsWith("-ERR unavailable");
        }
    }
}
