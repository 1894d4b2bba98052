package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Write;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pipeline's commands run side by side, and its caller cannot tell. */
class RedisPipelineScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of());
    private final RedisGateway.Caller caller =
            new RedisGateway(stage, stage.client.loop, stage.client.client).connect();

    RedisPipelineScenarioTest() {
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 5 * MILLIS);
    }

    @Test
    void theRepliesAreThoseOfOneCommandAtATime() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> commands = new ArrayList<>();
        for (int i = 0; i < 400; i++) {
            String key = " KEY" + random.nextInt(2);
            String member = " m" + random.nextInt(4);
            commands.add(
                    switch (random.nextInt(12)) {
                        case 0, 1, 2 -> "GEOADD" + key + " CH " + random.nextInt(3) + " 10" + member;
                        case 3, 4 -> "ZREM" + key + member + " m" + random.nextInt(4);
                        case 5, 6 -> "ZSCORE" + key + member;
                        case 7 -> "GEODIST" + key + member + " m0";
                        case 8 -> "GEOPOS" + key + member + " m1";
                        case 9 -> "GEOSEARCH" + key + " FROMLONLAT 0 10 BYRADIUS 150 km ASC";
                        case 10 -> "ZCARD" + key;
                        default -> "EXISTS KEY0 KEY1";
                    });
        }
        List<String> alone = new ArrayList<>();
        for (String command : commands) {
            alone.addAll(caller.callAndPing(command.replace("KEY", "alone")));
        }

        List<String> together = caller.callAndPing(commands.stream()
                .map(command -> command.replace("KEY", "piped"))
                .toArray(String[]::new));

        assertThat(together).isEqualTo(alone).noneMatch(reply -> reply.startsWith("-"));
    }

    @Test
    void aWriteDoesNotOvertakeASlowReadOfItsMember() {
        assertThat(caller.call("GEOADD bikes 2 48 a")).containsExactly(":1");
        long until = stage.world.now() + 100 * MILLIS;
        stage.cluster.network.setCensor(
                message -> message.hasLocate() && stage.world.now() < until ? Message.getDefaultInstance() : message);

        assertThat(caller.callAndPing("GEODIST bikes a a", "ZREM bikes a")).containsExactly("$6", "0.0000", ":1");
    }

    /** The first read is held up until the member has been removed, and the second would have been answered before that. */
    @ParameterizedTest
    @CsvSource({
        "ZSCORE bikes a, ZSCORE bikes a",
        "ZSCORE bikes a, ZCARD bikes",
        "ZCARD bikes, ZSCORE bikes a",
        "ZCARD bikes, GEOSEARCH bikes FROMLONLAT 2 48 BYRADIUS 1 km"
    })
    void aReadShowsNothingOlderThanTheReadBeforeIt(String first, String second) {
        caller.call("GEOADD bikes 2 48 a");
        stage.cluster.network.setCensor(message -> message.hasLocate() ? Message.getDefaultInstance() : message);
        caller.send(first);
        stage.world.runFor(20 * MILLIS);
        stage.cluster.network.setCensor(message -> message);
        caller.send(second);
        stage.world.runFor(20 * MILLIS);
        CompletableFuture<?> removal = stage.client.client.write(Write.delete("bikes", "a"));
        stage.cluster.await("the removal", 5, removal::isDone);

        assertThat(caller.replies(2)).isSubsetOf("$-1", ":0", "*0");
    }

    @Test
    void writesThatAlternateWithReadsDoNotWaitForEachOther() {
        List<String> commands = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            commands.addAll(List.of("GEOADD bikes 2 48 b" + i, "ZSCORE bikes b" + i, "ZCARD shops"));
        }
        long began = stage.world.now();

        assertThat(caller.callAndPing(commands.toArray(String[]::new))).doesNotContain("$-1");

        // In turns, each write would wait for two syncs.
        assertThat(stage.world.now() - began).isLessThan(100 * 5 * MILLIS);
    }
}
