package dev.meander.sim;

import static dev.meander.sim.DropScenarios.begin;
import static dev.meander.sim.DropScenarios.withoutPlanner;
import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a drop nor a write beside it starts again for ever. */
class DropProgressScenarioTest {
    private static final int BIKES = 300;

    /** One pass over the ground takes over a second, and so does one that clears the homes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDropEndsThoughItsOwnHomeKeepsChanging(boolean splits) {
        Stage stage = new Stage(1, 3, Map.of("range.max-items", "7"));
        stage.populate(BIKES);
        stage.rest();
        withoutPlanner(stage);
        slowSyncs(stage.cluster.machines);
        Key own = LayerNames.homeKey("bikes");

        CompletableFuture<Long> drop = begin(stage.client, client -> client.dropLayer("bikes"));
        boolean[] begun = {false};
        var _ = stage.cluster.network.tap(
                (_, _, message) -> begun[0] |= message.getDropStep().getStep().getRun() != 0);
        stage.cluster.await("the drop to begin", 10, () -> begun[0]);
        for (int turn = 0; turn < 60 && !drop.isDone(); turn++) {
            RangeDescriptor home = stage.cluster.rangeOf(own);
            Order.Builder order = Order.newBuilder().setRange(home.getId());
            long start = Wire.span(home).start().cell();
            Key cut = new Key(start + (own.cell() - start) / 8, 0);
            stage.cluster.order(
                    splits
                            ? order.setSplit(Order.Split.newBuilder().addKeys(Wire.of(cut)))
                            : order.setLead(stage.cluster
                                    .machines
                                    .get(turn % 3)
                                    .host()
                                    .self()
                                    .getId()));
            stage.world.runFor(800 * MILLIS);
        }

        assertThat(drop).isCompletedWithValue((long) BIKES);
        DropScenarios.assertEmptied(stage);
    }

    @Test
    void patchesMoveItemsAcrossRangesWhileOtherLayersAreDroppedAllTheTime() {
        Stage stage = new Stage(1, 6, Map.of());
        stage.populate(20);
        Point sydney = new Point(-33.9, 151.2);
        stage.split(new Key(Math.max(sydney.cell(), stage.town.place().cell()) & -1L << 56, 0));
        withoutPlanner(stage);
        List<Machine> fast = stage.cluster.machines.subList(0, 3);
        List<Machine> slow = stage.cluster.machines.subList(3, 6);
        stage.placeHomes(fast);
        stage.place(Stage.key(bike(0), sydney), fast);
        stage.place(Stage.key(bike(0), stage.town.place()), slow);
        slowSyncs(slow);
        SimClient dropper = stage.cluster.addClient(options -> options);
        List<CompletableFuture<Long>> drops = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            String layer = "empty" + i;
            stage.world.after(1 + i * 15L * MILLIS, () -> drops.add(begin(dropper, client -> client.dropLayer(layer))));
        }
        stage.world.runFor(2 * SECONDS);

        Details move = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());
        for (int i = 0; i < 3; i++) {
            long began = stage.world.now();
            assertThat(stage.client
                            .writeNow(new Edit(bike(i), sydney, 0, Condition.NONE, move))
                            .error())
                    .isNull();
            assertThat(stage.world.now() - began).isLessThan(3 * SECONDS);
        }

        stage.world.runFor(20 * SECONDS);
        assertThat(stage.cluster.total("floor_refusals")).isPositive();
        assertThat(drops).hasSize(1000).allSatisfy(drop -> assertThat(drop).isCompletedWithValue(0L));
    }

    private static void slowSyncs(List<Machine> machines) {
        machines.forEach(machine -> machine.drive.syncNanos = 40 * MILLIS);
    }
}
