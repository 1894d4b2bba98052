package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many moves need the windows of the same two ranges. */
class CrossingMovesScenarioTest {
    private static final Point WEST = new Point(48.85, 2.30);
    private static final Point EAST = new Point(48.85, 2.40);
    private static final int BIKES = 9000;
    private static final Map<String, String> STILL =
            Map.of("range.hot-writes", "10000000", "range.max-items", "1000000", "merge.after-ms", "600000");

    private final List<MeanderException> errors = new ArrayList<>();

    @Test
    void movesInBothDirectionsGoOnAfterAStall() {
        Stage stage = begin(3, number -> number % 2 == 0 ? WEST : EAST);
        List<SimClient> clients = Stream.generate(() -> stage.cluster.addClient(options -> options))
                .limit(6)
                .toList();
        Machine stalled = stage.cluster.machines.getLast();
        stage.lead(key(bike(0), WEST), stalled);
        stage.lead(key(bike(0), EAST), stalled);
        Runnable resume = stalled.pause();
        for (int first = 0; first < BIKES; first += 100) {
            put(clients.get(first / 100 % 6), first, 100, number -> number % 2 == 0 ? EAST : WEST);
            stage.world.runFor(10 * MILLIS);
        }
        resume.run();
        stage.world.runFor(1500 * MILLIS);

        assertThat(clients).allMatch(client -> client.running() == 0);
        assertThat(errors).isEmpty();
        stage.finish();
    }

    @Test
    void movesOutOfADeadRangeLeaveTheirDestinationToItsOwnWriters() {
        Stage stage = begin(6, _ -> EAST);
        DropScenarios.withoutPlanner(stage);
        List<Machine> sound = stage.cluster.machines.subList(0, 3);
        List<Machine> doomed = stage.cluster.machines.subList(3, 6);
        stage.placeHomes(sound);
        stage.place(Key.CONTROL, sound);
        stage.place(key(bike(0), WEST), sound);
        stage.place(key(bike(0), EAST), doomed);
        stage.leadNothingBesideThePlanner();
        SimClient mover = stage.cluster.addClient(options -> options);
        mover.write(
                IntStream.range(0, 100)
                        .mapToObj(number -> Edit.put(bike(number), EAST))
                        .toList(),
                _ -> {});
        stage.world.runFor(500 * MILLIS);

        List<Runnable> thaws = doomed.subList(0, 2).stream().map(Machine::pause).toList();
        long longest = 0;
        for (int first = 0; first < BIKES; first += 600) {
            mover.write(
                    IntStream.range(first, first + 600)
                            .mapToObj(number -> Edit.put(bike(number), WEST))
                            .toList(),
                    _ -> {});
            stage.world.runFor(100 * MILLIS);
            long began = stage.world.now();
            stage.put(bike(BIKES + first), WEST);
            longest = Math.max(longest, stage.world.now() - began);
        }

        assertThat(longest).isLessThan(200 * MILLIS);
        thaws.forEach(Runnable::run);
        stage.world.runFor(15 * SECONDS);
        stage.finish();
    }

    /** The windows have been forgotten by the end, and so have their least size. */
    private Stage begin(int servers, IntFunction<Point> place) {
        Stage stage = new Stage(1, servers, STILL);
        stage.split(new Key(WEST.cell(), 0));
        stage.split(new Key(EAST.cell(), 0));
        for (int first = 0; first < BIKES; first += 500) {
            put(stage.client, first, 500, place);
            stage.world.runFor(200 * MILLIS);
        }
        stage.world.runFor(4 * SECONDS);
        return stage;
    }

    private void put(SimClient client, int first, int count, IntFunction<Point> place) {
        client.write(
                IntStream.range(first, first + count)
                        .mapToObj(number -> Edit.put(bike(number), place.apply(number)))
                        .toList(),
                outcomes -> outcomes.stream()
                        .filter(outcome -> !outcome.saved())
                        .forEach(outcome -> errors.add(outcome.error())));
    }
}
