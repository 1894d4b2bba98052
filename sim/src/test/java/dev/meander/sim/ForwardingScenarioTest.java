package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One home carries patched items between ranges, of which twenty lose their majority with more items than it has room for. */
class ForwardingScenarioTest {
    private static final int DOOMED = 20;
    private static final int ITEMS = 4 * DOOMED;
    private static final int ITEM_BYTES = 100_000;
    private static final Details MOVE = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());

    private final Stage stage = new Stage(1, 9, new Settings(Map.of("merge.after-ms", "600000"), new Heap(128 << 20)));

    /** Each has a range of its own. The first two are sound. */
    private final List<Point> places = IntStream.range(0, DOOMED + 2)
            .mapToObj(number -> new Point(10, 10 + number))
            .sorted(Comparator.comparing(place -> key(bike(0), place)))
            .toList();

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 3", "false, 1", "false, 3"})
    void rangesThatAreDownHoldUpNoPatchBetweenOthers(boolean towardsThem, int survivingZone) {
        Key home = bike(0).stored().homeKey();
        Span span = Wire.span(stage.cluster.rangeOf(home));
        List<Name> names = IntStream.range(1, 100_000)
                .mapToObj(Stage::bike)
                .filter(name -> span.contains(name.stored().homeKey()))
                .limit(ITEMS + 1)
                .toList();
        places.forEach(place -> stage.split(new Key(place.cell(), 0)));
        for (int item = 0; item <= ITEMS; item++) {
            Point start = towardsThem || item == ITEMS ? places.getFirst() : doomed(item);
            save(new Edit(names.get(item), start, ITEM_BYTES, Change.Condition.NONE));
        }
        DropScenarios.withoutPlanner(stage);
        List<Machine> sound = stage.cluster.machines.subList(0, 3);
        List<Machine> others = stage.cluster.machines.subList(6, 9);
        for (int place = 0; place < places.size(); place++) {
            stage.place(key(bike(0), places.get(place)), place < 2 ? sound : others);
        }
        stage.place(home, sound);
        // A new leader of the home would have to find out again which ranges are down.
        stage.leadNothingBesideThePlanner();
        save(move(names.getLast(), places.get(1)));
        save(move(names.getLast(), places.get(0)));
        places.forEach(place -> stage.put(bike(0), place));

        List<Runnable> thaws = others.stream()
                .filter(machine -> others.indexOf(machine) + 1 != survivingZone)
                .map(Machine::pause)
                .toList();
        stage.client.write(
                IntStream.range(0, ITEMS)
                        .mapToObj(item -> move(names.get(item), towardsThem ? doomed(item) : places.get(1)))
                        .toList(),
                _ -> {});
        stage.world.runFor(300 * MILLIS);

        for (int round = 0; round < 8; round++) {
            long began = stage.world.now();
            save(move(names.getLast(), places.get((round + 1) % 2)));
            assertThat(stage.world.now() - began).isLessThan(round == 0 ? 1500 * MILLIS : 200 * MILLIS);
            stage.world.runFor(SECONDS);
        }

        thaws.forEach(Runnable::run);
        stage.world.runFor(15 * SECONDS);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(places.getFirst(), 3_000_000)))
                        .hits())
                .hasSize(ITEMS + 2);
        stage.finish();
    }

    private Point doomed(int item) {
        return places.get(2 + item % DOOMED);
    }

    private static Edit move(Name name, Point place) {
        return new Edit(name, place, 0, Change.Condition.NONE, MOVE);
    }

    private void save(Edit edit) {
        assertThat(stage.client.writeNow(edit).error()).isNull();
    }
}
