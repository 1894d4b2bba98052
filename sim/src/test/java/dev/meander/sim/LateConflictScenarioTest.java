package dev.meander.sim;

import static dev.meander.sim.DropScenarios.withoutPlanner;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Name;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A conflict's answer waits for a home's slow follower, with another write of the item behind it. Meanwhile the home splits. */
class LateConflictScenarioTest {
    /** The gate must open before the next tick ends the old leadership, so the lags cover all parts of a tick. */
    @ParameterizedTest
    @ValueSource(ints = {4, 6, 8, 10, 12})
    void theNextWriteGoesToTheNewHome(int lagMillis) {
        Stage stage = new Stage(1, 6, Map.of());
        withoutPlanner(stage);
        Span home = Wire.span(stage.cluster.rangeOf(Span.HOMES.start()));
        Key middle =
                new Key(home.start().cell() + (home.end().cell() - home.start().cell()) / 2, 0);
        // Enough rows for several pages, so that the lower part has none for the item.
        List<Name> upper = IntStream.iterate(0, i -> i + 1)
                .mapToObj(Stage::bike)
                .filter(name ->
                        new Span(middle, home.end()).contains(name.stored().homeKey()))
                .limit(5000)
                .sorted(Comparator.comparing(name -> name.stored().homeKey()))
                .toList();
        stage.client.write(
                upper.stream().map(name -> Edit.put(name, stage.town.place())).toList(), _ -> {});
        SimClient other = stage.cluster.addClient(options -> options);
        assertThat(other.writeNow(Edit.put(upper.get(0), stage.town.place())).saved())
                .isTrue();
        stage.world.runFor(2 * SECONDS + 5L * lagMillis * MILLIS);
        RangeDescriptor range = stage.cluster.rangeOf(middle);
        Machine slow = stage.cluster.holders(range).stream()
                .filter(machine -> !machine.equals(stage.leader(middle)))
                .findFirst()
                .orElseThrow();
        stage.cluster.network.lag(slow.computer, lagMillis * MILLIS);

        List<Boolean> saved = new ArrayList<>();
        Name item = upper.getLast();
        stage.client.write(
                List.of(new Edit(item, stage.town.place(), 10, Condition.ABSENT)),
                outcomes -> saved.add(outcomes.getFirst().saved()));
        stage.world.runFor(MILLIS);
        other.write(
                List.of(Edit.put(item, stage.town.place())),
                outcomes -> saved.add(outcomes.getFirst().saved()));
        stage.world.runFor(3 * MILLIS);
        stage.split(middle);
        stage.world.runFor(SECONDS);

        assertThat(saved).containsExactly(false, true);
    }
}
