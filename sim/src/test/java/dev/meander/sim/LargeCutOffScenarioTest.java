package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Computer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster of which no server has links to half. Three servers hold an item's ground and its home. */
class LargeCutOffScenarioTest {
    private static final int SERVERS = 60;
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Question AT_PARIS = Question.search(new Area.Circle(PARIS, 1));

    private Stage stage;
    private SimClient theirs;
    private List<Machine> holders;
    private List<Machine> others;

    /** There are ranges enough for every server to hold some. */
    private void form() {
        stage = new Stage(1, SERVERS, Map.of("merge.after-ms", "600000"));
        theirs = stage.cluster.addClient(options -> options);
        others = new ArrayList<>(stage.cluster.machines);
        for (int lon = -175; lon < 180; lon += 10) {
            stage.split(new Key(new Point(-20, lon).cell(), 0));
        }
        stage.rest();
        holders = stage.cluster.holders(stage.cluster.rangeOf(Stage.key(bike(0), PARIS)));
        others.removeAll(holders);
        stage.place(bike(0).stored().homeKey(), holders);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();
        assertThat(theirs.readNow(AT_PARIS).hits()).hasSize(1);
    }

    @Test
    void aThirdOfTheClusterThatWasOnlyCutOffServesNothingAfterARecovery() {
        form();
        List<Machine> island = new ArrayList<>(holders.subList(0, 2));
        island.addAll(others.subList(0, SERVERS / 3 - 2));
        cutOffAndRecover(island);

        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).saved()).isFalse();
        assertThat(theirs.readNow(AT_PARIS).error()).hasMessageContaining("is unavailable");
    }

    /** They have saved the list of servers, but hear only of the ranges that they hold themselves. */
    @Test
    void aFewThatRestartWhileCutOffDoNotTakeTheHoldersThatTheyKnowForAll() {
        form();
        List<Machine> island = new ArrayList<>(holders);
        while (island.size() < SERVERS / 3) {
            List<Machine> neighbours = stage.cluster.ranges(Span.ALL).stream()
                    .map(stage.cluster::holders)
                    .filter(group -> !Collections.disjoint(group, island))
                    .flatMap(List::stream)
                    .filter(machine -> !island.contains(machine))
                    .toList();
            island.add(Collections.max(
                    neighbours, Comparator.comparingInt(machine -> Collections.frequency(neighbours, machine))));
        }
        cutOffAndRecover(island);
        island.forEach(machine -> machine.stop(true));
        island.forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);

        for (int number = 0; number < 100; number++) {
            assertThat(theirs.writeNow(Edit.put(bike(number), PARIS)).saved()).isFalse();
        }
    }

    @Test
    void aZoneThatFallsSilentStopsNoRange() {
        form();
        Key key = Stage.key(bike(0), PARIS);
        stage.lead(key, holders.getFirst());
        String zone = holders.getLast().host().self().getZone();
        stage.cluster.machines.stream()
                .filter(machine -> machine.host().self().getZone().equals(zone))
                .forEach(Machine::pause);
        assertLedThroughout(key);
    }

    /** The others fall silent at once, so no link says that it has closed. */
    @Test
    void littleMoreThanHalfOfTheClusterGoesOnWithoutABreak() {
        form();
        Machine leader = holders.getFirst();
        Key key = Stage.key(bike(0), PARIS);
        stage.lead(key, leader);
        holders.getLast().pause();
        others.removeAll(
                stage.cluster.holders(stage.cluster.rangeOf(bike(0).stored().homeKey())));
        others.subList(0, SERVERS / 2 - 3).forEach(Machine::pause);
        assertLedThroughout(key);
    }

    private void cutOffAndRecover(List<Machine> island) {
        Operator operator = new Operator(stage.cluster);
        List<Computer> far = new ArrayList<>(List.of(theirs.computer));
        List<Computer> near = new ArrayList<>(List.of(operator.computer, stage.client.computer));
        stage.cluster.machines.forEach(machine -> (island.contains(machine) ? far : near).add(machine.computer));
        stage.cluster.network.separate(far, near);
        operator.recover();
    }

    private void assertLedThroughout(Key key) {
        for (long waited = 0; waited < 20 * SECONDS; waited += 100 * MILLIS) {
            stage.world.runFor(100 * MILLIS);
            assertThat(holders.subList(0, 2)).contains(stage.leader(key));
        }
        assertThat(theirs.readNow(AT_PARIS).hits()).hasSize(1);
        assertThat(theirs.writeNow(Edit.put(bike(0), PARIS)).error()).isNull();
    }
}
