package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.geo.Key;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.check.Read.Terms;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Result;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks at the end judge each answer. */
class RankedScenarioTest {
    private static Question first(int limit, Area area, String order) {
        return new Question(
                Kind.SEARCH, area, List.of(), null, limit, true, true, new Terms(List.of(), null, null, order));
    }

    private static void put(Stage stage, int number, Point place) {
        Details fields = new Details(null, Map.of("n", Optional.of((double) (number % 17))), 0, List.of());
        stage.save(new Edit(Stage.bike(number), place, 2000, Condition.NONE, fields));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theFirstAreFoundOnColdGround(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("memory.mb", "4", "range.max-items", "20"));
        for (int i = 0; i < 100; i++) {
            put(stage, i, stage.town.place());
        }
        stage.rest();
        stage.cluster.machines.forEach(machine -> machine.drive.indexBytes = 8_000_000);
        stage.world.runFor(10 * SECONDS);

        Area.Circle town = stage.town.whole();
        Area.Route route = new Area.Route(List.of(stage.town.place(), town.centre()), town.meters());
        for (Question question : List.of(first(12, town, "-n"), first(12, town, "n"), first(12, route, ""))) {
            assertThat(stage.client.readNow(question).hits()).hasSize(12);
        }
        stage.cluster.machines.forEach(machine -> machine.drive.indexBytes = 0);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRouteNeedsTheGroundAlongItAndNoneThatItGoesRound(long seed) {
        Stage stage = new Stage(seed, 6, Map.of());
        Point middle = new Point(45, 10);
        List<Point> loop =
                List.of(new Point(44.9, 9.9), new Point(44.9, 10.1), new Point(45.1, 10.1), new Point(45.1, 9.9));
        loop.forEach(corner -> put(stage, loop.indexOf(corner), corner));
        Key lost = new Key(middle.cell(), 0);
        stage.split(lost);
        stage.split(new Key(lost.cell() + 1, 0));
        stage.world.runFor(3 * SECONDS);
        var holders = stage.cluster.holders(stage.cluster.rangeOf(lost));
        var others = stage.cluster.running().stream()
                .filter(machine -> !holders.contains(machine))
                .toList();
        stage.place(new Key(lost.cell() - 1, 0), others);
        stage.place(new Key(lost.cell() + 1, 0), others);
        holders.subList(0, 2).forEach(machine -> machine.stop(true));
        stage.world.runFor(8 * SECONDS);

        assertThat(stage.client.readNow(first(3, new Area.Route(loop, 100), "")).hits())
                .hasSize(3);
        Result across = stage.client.readNow(first(1, new Area.Route(List.of(loop.getFirst(), middle), 100), ""));
        assertThat(requireNonNull(across.error()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        holders.subList(0, 2).forEach(machine -> machine.start());
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theBestOfSeveralServersAreMerged(long seed) {
        Stage stage = new Stage(seed, 6, Map.of());
        List<Point> places = List.of(new Point(45, 10), new Point(45, 11));
        for (int i = 0; i < 10; i++) {
            put(stage, i, places.get(i % 2));
        }
        Key border = new Key(Math.max(places.getFirst().cell(), places.getLast().cell()), 0);
        stage.split(border);
        stage.world.runFor(3 * SECONDS);
        var holders = stage.cluster.holders(stage.cluster.rangeOf(border));
        stage.place(
                new Key(border.cell() - 1, 0),
                stage.cluster.running().stream()
                        .filter(machine -> !holders.contains(machine))
                        .toList());

        assertThat(stage.client
                        .readNow(first(3, new Area.Circle(places.getFirst(), 1e5), "-n"))
                        .hits())
                .map(hit -> hit.item().fields().get("n"))
                .containsExactly(9.0, 8.0, 7.0);
        stage.finish();
    }
}
