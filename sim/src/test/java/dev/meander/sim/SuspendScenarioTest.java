package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.world.Computer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole machines are paused with their clocks stopped. The history checks every answer at the end of each run. */
class SuspendScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aServerThatWakesUpDoesNotTrustItsLease(long seed) {
        staleServer(seed, false);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void norForAGatewayThatSleptWithIt(long seed) {
        staleServer(seed, true);
    }

    private static void staleServer(long seed, boolean beside) {
        Stage stage = new Stage(seed, 3, Map.of());
        Machine sleeper = stage.cluster.machines.get((int) (seed % 3));
        SimClient reader = stage.cluster.addClient(options -> options, beside ? sleeper : null);
        stage.put(bike(0), stage.town.place());
        List<Computer> others = others(stage, sleeper);
        Runnable rejoin = stage.cluster.network.separate(List.of(reader.computer), others);
        Question town = Question.search(stage.town.whole());
        assertThat(reader.readNow(town).hits()).hasSize(1);
        stage.world.runFor(SECONDS);
        assertThat(reader.readNow(town).hits()).hasSize(1);

        Runnable resume = sleeper.computer.suspend();
        Runnable reconnect = stage.cluster.network.separate(List.of(sleeper.computer), others);
        stage.put(bike(0), stage.town.place());
        stage.put(bike(1), stage.town.place());
        resume.run();
        List<Result> results = new ArrayList<>();
        Stream.of(town, town.as(Kind.COUNT), town.as(Kind.STREAM))
                .forEach(question -> reader.read(question, Pace.EAGER, results::add));
        stage.world.runFor(300 * MILLIS);

        assertThat(results).as("answers from a server that is out of touch").isEmpty();
        reconnect.run();
        rejoin.run();
        stage.finish();
    }

    /** The query is sent before the pause and read after it, when the server has learned of only half of a move. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aReplyThatSpansAPauseIsNotTakenForOneInstant(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("merge.after-ms", "600000"));
        List<Point> places = sortedPlaces(stage);
        Key to = Stage.key(bike(0), places.getLast());
        stage.split(new Key(places.getLast().cell(), 0));
        stage.put(bike(0), places.getFirst());
        stage.rest();
        List<Machine> leaders = List.of(stage.leader(Key.FIRST), stage.leader(to));
        Machine sleeper = stage.cluster.machines.stream()
                .filter(machine -> !leaders.contains(machine))
                .findFirst()
                .orElseThrow();
        SimClient reader = stage.cluster.addClient(options -> options);
        Runnable rejoin = stage.cluster.network.separate(List.of(reader.computer), others(stage, sleeper));
        Question town = Question.search(stage.town.whole());
        assertThat(reader.readNow(town).hits()).hasSize(1);
        stage.world.runFor(SECONDS);

        Runnable deliver = stage.cluster.network.cut(List.of(reader.computer), List.of(sleeper.computer));
        List<Result> results = new ArrayList<>();
        reader.read(town, Pace.EAGER, results::add);
        stage.world.runFor(MILLIS);
        Runnable resume = sleeper.computer.suspend();
        long behind = stage.cluster.rangeOf(to).getId();
        long node = sleeper.host().self().getId();
        stage.cluster.network.setCensor(message -> message.getPeer().getTo() != node
                ? message
                : message.toBuilder()
                        .setPeer(message.getPeer().toBuilder()
                                .clearRaft()
                                .addAllRaft(message.getPeer().getRaftList().stream()
                                        .filter(raft -> raft.getRange() != behind)
                                        .toList()))
                        .build());
        stage.put(bike(0), places.getLast());
        resume.run();
        stage.world.runFor(50 * MILLIS);
        deliver.run();
        stage.world.runFor(400 * MILLIS);
        stage.cluster.network.setCensor(message -> message);
        rejoin.run();

        stage.finish();
        assertThat(results.getFirst().hits()).hasSize(1);
    }

    private static List<Computer> others(Stage stage, Machine sleeper) {
        return stage.cluster.machines.stream()
                .filter(machine -> machine != sleeper)
                .map(machine -> machine.computer)
                .toList();
    }

    private static List<Point> sortedPlaces(Stage stage) {
        return Stream.generate(stage.town::place)
                .limit(60)
                .sorted(Comparator.comparingLong(Point::cell))
                .toList();
    }

    /** An item leaves ground that is yet to be read for ground that has been, while the reader's clock stands still. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aStreamThatSleptStillFindsWhatMoved(long seed) {
        assertThat(sleepInStream(seed, 3 * SECONDS).hits()).hasSize(60);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aStreamThatSleptPastTheNotesFails(long seed) {
        assertThat(sleepInStream(seed, 40 * SECONDS).error()).hasMessageContaining("for longer than");
    }

    private static Result sleepInStream(long seed, long sleepNanos) {
        Stage stage = new Stage(seed, 3, Map.of());
        List<Point> places = sortedPlaces(stage);
        for (int i = 0; i < places.size(); i++) {
            stage.put(bike(i), places.get(i));
        }
        Machine beside = seed % 2 == 0 ? stage.cluster.machines.getLast() : null;
        SimClient reader = stage.cluster.addClient(options -> options.withPageBytes(50), beside);
        List<Result> results = new ArrayList<>();
        reader.read(Question.search(stage.town.whole()).as(Kind.STREAM), new Pace(100 * MILLIS, 0), results::add);
        stage.world.runFor(150 * MILLIS);

        Runnable resume = reader.computer.suspend();
        for (int i = 1; i < places.size(); i++) {
            stage.put(bike(i), places.getFirst());
        }
        stage.world.runFor(sleepNanos);
        assertThat(results).isEmpty();
        resume.run();
        stage.finish();
        return results.getFirst();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void onlyTheFirstQueryOfALinkWaitsForALease(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        Question town = Question.search(stage.town.whole());
        SimClient reader = stage.cluster.addClient(options -> options);
        assertThat(reader.readNow(town).hits()).hasSize(1);
        long waited = stage.cluster.total("queries_waited");
        assertThat(waited).isPositive();

        for (long gap : List.of(2 * SECONDS, MILLIS, 100 * MILLIS, 3 * SECONDS, 20 * SECONDS, 200 * SECONDS)) {
            stage.world.runFor(gap);
            assertThat(reader.readNow(town).hits()).hasSize(1);
        }

        assertThat(stage.cluster.total("queries_waited")).isEqualTo(waited);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aGatewayReadsFromTheReplicasOnOtherMachines(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        SimClient gateway = stage.cluster.addClient(options -> options, stage.cluster.machines.getFirst());
        Question town = Question.search(stage.town.whole());
        assertThat(gateway.readNow(town).hits()).hasSize(1);
        stage.world.runFor(2 * SECONDS);
        long waited = stage.cluster.total("queries_waited");

        for (int i = 0; i < 100; i++) {
            assertThat(gateway.readNow(town).hits()).hasSize(1);
        }

        assertThat(stage.cluster.total("queries_waited")).isEqualTo(waited);
    }
}
