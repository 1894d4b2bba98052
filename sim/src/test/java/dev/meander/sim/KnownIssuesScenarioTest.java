package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.world.Computer;
import dev.meander.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Known issues that take several faults together. Each test asserts the promise, and is expected to fail. */
class KnownIssuesScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Question AT_PARIS = Question.search(new Area.Circle(PARIS, 1));

    @Test
    void twoServersThatWereOnlyCutOffSaveNothingAfterARecovery() {
        Stage stage = new Stage(1, 3, Map.of());
        List<Machine> pair = List.copyOf(stage.cluster.machines.subList(0, 2));
        SimClient theirs = stage.cluster.addClient(options -> options);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();
        stage.cluster.startServers(1);
        Machine spare = stage.cluster.machines.getLast();
        Operator operator = new Operator(stage.cluster);
        stage.cluster.network.separate(
                List.of(pair.getFirst().computer, pair.getLast().computer, theirs.computer),
                List.of(
                        stage.cluster.machines.get(2).computer,
                        spare.computer,
                        operator.computer,
                        stage.client.computer));
        stage.world.runFor(5 * SECONDS);
        assertThat(operator.recover().givenUp()).containsExactly("n1", "n2");

        boolean saved = theirs.writeNow(Edit.put(bike(1), PARIS)).saved();
        KnownIssue.shows(
                "given up",
                () -> assertThat(saved)
                        .as("saved by servers that were given up")
                        .isFalse());
    }

    @Test
    void anAnswerIsCurrentAfterTheClocksOfBothMachinesHaveStopped() {
        Stage stage = new Stage(1, 3, Map.of());
        Machine sleeper = stage.cluster.machines.getLast();
        SimClient reader = stage.cluster.addClient(options -> options);
        stage.put(bike(0), PARIS);
        stage.cluster.network.separate(List.of(reader.computer), computersBut(stage, sleeper));
        assertCurrentAfterPause(stage, sleeper, reader);
    }

    /** Machines that are cloned from one memory image have one boot id, so the server sees no other machine. */
    @Test
    void anAnswerIsCurrentAtAServerThatHasHeardNoOtherMachine() {
        Stage stage = new Stage(1, 3, Map.of());
        Machine sleeper = stage.cluster.machines.getLast();
        long node = sleeper.host().self().getId();
        int machine = sleeper.loop().machine();
        stage.cluster.network.setCensor(message -> message.getPeer().getTo() == node
                ? message.toBuilder().setMachine(machine).build()
                : message);
        sleeper.stop(false);
        sleeper.start();
        stage.rest();
        SimClient reader = stage.cluster.addClient(options -> options, sleeper);
        stage.put(bike(0), PARIS);
        stage.cluster.network.separate(List.of(reader.computer), computersBut(stage, sleeper));
        assertCurrentAfterPause(stage, sleeper, reader);
    }

    /** The item leaves while both are paused, and they wake out of touch. */
    private static void assertCurrentAfterPause(Stage stage, Machine sleeper, SimClient reader) {
        assertThat(reader.readNow(AT_PARIS).hits()).hasSize(1);
        stage.world.runFor(SECONDS);
        assertThat(reader.readNow(AT_PARIS).hits()).hasSize(1);

        List<Runnable> resumes = Stream.of(sleeper.computer, reader.computer)
                .map(Computer::suspend)
                .toList();
        stage.cluster.network.separate(List.of(sleeper.computer), computersBut(stage, sleeper));
        stage.put(bike(0), SYDNEY);
        resumes.forEach(Runnable::run);
        List<Result> results = new ArrayList<>();
        reader.read(AT_PARIS, Pace.EAGER, results::add);
        stage.world.runFor(300 * MILLIS);
        KnownIssue.shows(
                "has left",
                () -> assertThat(results)
                        .as("answers with an item that has left")
                        .allMatch(result -> result.hits().isEmpty()));
    }

    private static List<Computer> computersBut(Stage stage, Machine one) {
        return stage.cluster.machines.stream()
                .filter(machine -> machine != one)
                .map(machine -> machine.computer)
                .toList();
    }
}
