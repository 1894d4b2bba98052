package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.sim.check.Point;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.Town;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four servers hold a large quiet town and a small one, to which a crowd comes. */
class SlowServerScenarioTest {
    private static final Point SMALL = new Point(-33, 151);

    private final Stage stage = new Stage(1, 4, Map.of("merge.after-ms", "600000"));
    private final SimClient client = stage.cluster.addClient(options -> options);
    private final Town small = new Town(stage.world, SMALL, 200, 0);
    private int crowdRefused;
    private int quietRefused;

    SlowServerScenarioTest() {
        load(stage.town, 300, 6000);
        load(small, 0, 300);
        stage.split(new Key((SMALL.cell() + stage.town.place().cell()) / 2, 0));
        stage.rest();
    }

    @Test
    void aCrowdThatAFastServerCarriesIsLeftWhole() {
        search(2000, 5);
        assertThat(stage.cluster.ranges(Span.GROUND)).hasSize(2);
    }

    @Test
    void theSameCrowdSplitsOnServersThatItKeepsBusy() {
        slowDown();
        search(2000, 5);
        assertThat(stage.cluster.ranges(Span.GROUND)).hasSizeGreaterThan(2);
        assertThat(crowdRefused + quietRefused).isZero();
    }

    @Test
    void busyServersThatHearEachOtherLateRefuseTheCrowdAlone() {
        slowDown();
        stage.cluster.machines.forEach(machine -> stage.cluster.network.lag(machine.computer, 50 * MILLIS));
        search(2000, 5);
        assertThat(crowdRefused).isPositive();
        assertThat(quietRefused).isZero();
    }

    private void slowDown() {
        stage.cluster.machines.forEach(machine -> machine.computer.processor.setPrices(400 * MICROS, 8));
    }

    private void load(Town town, int from, int to) {
        List<Write> writes = IntStream.range(from, to)
                .mapToObj(number -> {
                    Point place = town.place();
                    return Write.put("bikes", bike(number).id(), place.lat(), place.lon(), new byte[130]);
                })
                .toList();
        CompletableFuture<?> saved = client.client.batch(writes);
        stage.cluster.await("the items", 30, saved::isDone);
    }

    /** Each step searches the crowd's ground, and one in twenty searches and writes the quiet town too. */
    private void search(int perSecond, int seconds) {
        for (int i = 0; i < perSecond * seconds; i++) {
            nearest(small.place(), () -> crowdRefused++);
            if (i % 20 == 0) {
                nearest(stage.town.place(), () -> quietRefused++);
                Point place = stage.town.place();
                var _ = client.client.put("shops", "s" + i, place.lat(), place.lon(), new byte[0]);
            }
            stage.world.runFor(SECONDS / perSecond);
        }
    }

    private void nearest(Point centre, Runnable refused) {
        var _ = client.client
                .search(Search.circle(centre.lat(), centre.lon(), 500).nearest(200))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        refused.run();
                    }
                });
    }
}
