package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.world.DiskImage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An item's home and its ground share no server, and their disks go back to either side of one move or drop. */
class CloseCopiesScenarioTest {
    private static final Point FIRST = new Point(48.85, 2.35);
    private static final Point SECOND = new Point(48.851, 2.35);
    private static final Point THIRD = new Point(48.852, 2.35);

    private Stage stage;

    @ParameterizedTest
    @CsvSource({"1, 6, home", "2, 6, ground", "3, 15, home", "4, 15, ground"})
    void anItemIsAtOnePlaceAfterItsNextMove(long seed, int servers, String earlier) {
        stage = new Stage(seed, servers, Map.of());
        assertThat(placesAfterTheNextMove(earlier)).containsExactly(0, 0, 1);
    }

    private List<Integer> placesAfterTheNextMove(String earlier) {
        separateHomeFromGround();
        restoreToBefore(holders(earlier), () -> stage.put(bike(0), SECOND));
        stage.put(bike(0), THIRD);
        return List.of(itemsAt(FIRST), itemsAt(SECOND), itemsAt(THIRD));
    }

    private void separateHomeFromGround() {
        stage.put(bike(0), FIRST);
        List<Machine> home = holders("home");
        stage.place(
                Stage.key(bike(0), FIRST),
                stage.cluster.machines.stream()
                        .filter(machine -> !home.contains(machine))
                        .collect(Collectors.toMap(Machine::zone, machine -> machine, (one, _) -> one, TreeMap::new))
                        .values()
                        .stream()
                        .toList());
        stage.world.runFor(2 * SECONDS);
        stage.put(bike(0), FIRST);
        stage.world.runFor(300 * MILLIS);
        assertThat(holders("ground")).doesNotContainAnyElementsOf(holders("home"));
    }

    /** Recovers only if the servers have found out by themselves that a range is lost. */
    private void restoreToBefore(List<Machine> earlier, Runnable change) {
        Map<Machine, DiskImage> copies = new LinkedHashMap<>();
        earlier.forEach(machine -> copies.put(machine, machine.drive.image.copy()));
        // Only steps pass between the two sides, as in a moment that falls between two beats.
        Set<Long> early = copies.keySet().stream()
                .map(machine -> machine.host().self().getId())
                .collect(Collectors.toSet());
        stage.cluster.network.setCensor(message -> message.hasPeer()
                        && early.contains(message.getPeer().getFrom())
                        && !early.contains(message.getPeer().getTo())
                ? message.toBuilder()
                        .setPeer(message.getPeer().toBuilder().setUnconfirmed(true))
                        .build()
                : message);
        change.run();
        // A change that is still pending would be repeated.
        stage.world.runFor(2 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.network.setCensor(message -> message);
        copies.forEach(Machine::restore);
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);

        Operator operator = new Operator(stage.cluster);
        if (!operator.look().lost().isEmpty()) {
            operator.recover();
        }
    }

    /** The homes go back to before a drop that the ground has followed, or the reverse. */
    @ParameterizedTest
    @CsvSource({"1, 6, home", "2, 6, ground", "3, 15, home", "4, 15, ground"})
    void homesAndGroundAgreeOnADroppedItem(long seed, int servers, String earlier) {
        stage = new Stage(seed, servers, Map.of());
        separateHomeFromGround();
        List<Machine> home = holders("home");
        stage.cluster
                .ranges(Span.HOMES)
                .forEach(range -> stage.place(Wire.span(range).start(), home));
        List<Machine> ground = holders("ground");
        stage.cluster
                .ranges(Span.GROUND)
                .forEach(range -> stage.place(Wire.span(range).start(), ground));

        restoreToBefore(holders(earlier), () -> {
            List<Boolean> ended = new ArrayList<>();
            stage.client.drop(List.of(bike(0)), () -> ended.add(true));
            stage.cluster.await("the drop", 10, () -> !ended.isEmpty());
        });

        assertThat(new Operator(stage.cluster).look().needsRecovery())
                .as("homes and ground differ")
                .isFalse();
        stage.put(bike(0), THIRD);
        assertThat(List.of(itemsAt(FIRST), itemsAt(THIRD))).containsExactly(0, 1);
    }

    private List<Machine> holders(String kind) {
        return stage.cluster.holders(
                stage.cluster.rangeOf(kind.equals("home") ? bike(0).stored().homeKey() : Stage.key(bike(0), FIRST)));
    }

    private int itemsAt(Point place) {
        return stage.client
                .readNow(Question.search(new Area.Circle(place, 1)))
                .hits()
                .size();
    }
}
