package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.SimNetwork.Weather;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The least that a client can send is a request for a move, and a request and a witness's ping for a search: 1.8 a call. */
class ClientPacketsTest {
    private static final int SERVERS = 48;
    private static final int MEASURED_SECONDS = 4;

    enum Trouble {
        NONE,
        SHORT_STALLS,
        LONG_STALLS,
        ZONE_STOPPED
    }

    /** Ten calls a second for each server are what a client with 4,000 has among 400. */
    @ParameterizedTest
    @CsvSource({"NONE, 1.95", "SHORT_STALLS, 2.05", "LONG_STALLS, 2.2", "ZONE_STOPPED, 1.95"})
    void sparseLinksCostLittleMoreThanTheCalls(Trouble trouble, double mostPerCall) {
        Stage stage = new Stage(1, SERVERS, PresetRanges.SETTINGS);
        SteadyLoad load = new SteadyLoad(stage.world, stage.client, ScaleTest.fill(stage));
        stage.cluster.network.setWeather(new Weather(MILLIS, 0, 0));
        load.run(2 * SERVERS, 8 * SERVERS);
        stage.world.runFor(2 * SECONDS);
        for (Machine machine : stage.cluster.machines) {
            switch (trouble) {
                case NONE -> {}
                case SHORT_STALLS -> stall(stage, machine, 20 * MILLIS);
                case LONG_STALLS -> stall(stage, machine, 300 * MILLIS);
                case ZONE_STOPPED -> {
                    if (machine.zone().equals(stage.cluster.machines.getFirst().zone())) {
                        machine.stop(false);
                    }
                }
            }
        }
        stage.world.runFor(10 * SECONDS);

        double calls = 10.0 * SERVERS * MEASURED_SECONDS;
        Map<String, Double> messages = new TreeMap<>();
        Set<List<Object>> packets = new HashSet<>();
        var _ = stage.cluster.network.tap((from, to, message) -> {
            if (from == stage.client.computer) {
                String kind = message.getBodyCase().name();
                messages.merge(kind, 1 / calls, Double::sum);
                packets.add(List.of(to, stage.world.now()));
            }
        });
        stage.world.runFor(MEASURED_SECONDS * SECONDS);

        assertThat(packets.size() / calls).as("%s", messages).isBetween(1.5, mostPerCall);
        if (trouble == Trouble.NONE) {
            assertThat(messages.get("PING"))
                    .as("pings, of which witnesses need 0.8")
                    .isLessThan(0.875);
        }
    }

    /** For a quarter of the time, as when its host takes the processor. */
    private static void stall(Stage stage, Machine machine, long longestNanos) {
        stage.world.after(stage.world.random().nextLong(3 * longestNanos), () -> {
            Runnable resume = machine.pause();
            stage.world.after(stage.world.random().nextLong(longestNanos), () -> {
                resume.run();
                stall(stage, machine, longestNanos);
            });
        });
    }
}
