package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * All disks are copied one after another while items move, and are set back to those copies. Clients go on before,
 * during and after the recovery. Whatever was lost, a move that is acknowledged after the restore leaves no other copy.
 */
class SnapshotsScenarioTest {
    private static final int BIKES = 40;

    private World world;
    private SimClient client;
    private List<Point> places;
    private boolean running = true;

    /** The version of each item's last acknowledged move since the restore. */
    private final Map<Name, Long> acknowledged = new HashMap<>();

    private int checked;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("snapshots.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noSearchShowsACopyFromBeforeAnAcknowledgedMove(long seed) {
        // With rare checkpoints, only the logs hold the proof that the earlier copies are old.
        Map<String, String> settings = Map.of("range.max-items", "12", "checkpoint.ms", seed % 2 == 0 ? "500" : "5000");
        Stage stage = new Stage(seed, 3 + 3 * (int) (seed % 3), settings);
        SimCluster cluster = stage.cluster;
        world = stage.world;
        client = cluster.addClient(options -> options.withTimeout(Duration.ofSeconds(1)));
        places = Stream.generate(() -> Town.onEarth(world)).limit(20).toList();
        IntStream.range(0, BIKES).forEach(number -> stage.put(bike(number), world.pick(places)));
        stage.rest();
        IntStream.range(0, BIKES).forEach(number -> keepMoving(bike(number)));
        world.runFor(2 * SECONDS);

        List<Machine> machines = new ArrayList<>(cluster.machines);
        Collections.shuffle(machines, world.random());
        Map<Machine, DiskImage> snapshots = new LinkedHashMap<>();
        for (Machine machine : machines) {
            snapshots.put(machine, machine.drive.image.copy());
            world.runFor(world.between(100 * MILLIS, 250 * MILLIS));
        }
        machines.forEach(machine -> machine.stop(true));
        world.runFor(2 * SECONDS);
        acknowledged.clear();
        snapshots.forEach(Machine::restore);
        machines.forEach(Machine::start);

        places.forEach(this::keepSearching);
        world.runFor(6 * SECONDS);
        assertThat(acknowledged).as("moves before the recovery").isEmpty();
        assertThat(cluster.running()).noneMatch(machine -> machine.host().confirmed());
        assertThat(stage.problems()).anyMatch(problem -> problem.contains("old copies"));
        new Operator(cluster).recover();
        world.runFor(3 * SECONDS);
        running = false;
        assertThat(checked).isPositive();
        assertThat(new Operator(cluster).look().needsRecovery()).isFalse();
    }

    private void keepMoving(Name name) {
        client.write(List.of(Edit.put(name, world.pick(places))), outcomes -> {
            if (outcomes.getFirst().saved()) {
                acknowledged.put(name, outcomes.getFirst().version());
            }
            later(() -> keepMoving(name));
        });
    }

    private void keepSearching(Point place) {
        Map<Name, Long> before = Map.copyOf(acknowledged);
        client.read(Question.search(new Area.Circle(place, 1)), SimClient.Pace.EAGER, result -> {
            for (Hit hit : result.hits()) {
                Item item = hit.item();
                if (before.containsKey(Name.of(item))) {
                    checked++;
                    assertThat(item.version()).as("%s", item).isGreaterThanOrEqualTo(before.get(Name.of(item)));
                }
            }
            later(() -> keepSearching(place));
        });
    }

    private void later(Runnable call) {
        if (running) {
            world.after(world.between(20 * MILLIS, 400 * MILLIS), call);
        }
    }
}
