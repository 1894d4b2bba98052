package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.load.Town;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StadiumScenarioTest {
    private static final int CROWD = 600;
    private static final int WRITES_PER_STEP = 40;

    /** The crowd is too much for three servers. A radius of 0 puts the whole crowd on one coordinate. */
    @ParameterizedTest
    @ValueSource(doubles = {250, 0})
    void aSurgeSplitsSpreadsAndMergesBackWhileEveryAnswerStaysWhole(double radius) {
        Stage stage = new Stage(1, 12, Map.of("range.hot-writes", "240", "placement.busy-ms", "1"));
        Point centre = new Point(48.85, 2.35);
        Town stadium = new Town(stage.world, centre, 250, 0);
        List<Point> seats = IntStream.range(0, CROWD)
                .mapToObj(seat -> radius == 0 ? centre : stadium.place())
                .toList();
        IntStream.range(0, CROWD).forEach(seat -> stage.put(bike(seat), seats.get(seat)));
        stage.world.runFor(30 * SECONDS);
        stage.rest();
        assertThat(stage.cluster.ranges(Span.GROUND)).hasSize(1);

        long start = stage.world.now();
        long firstSplit = Long.MAX_VALUE;
        for (int step = 0; stage.world.now() < start + 25 * SECONDS; step++) {
            int first = step * WRITES_PER_STEP % CROWD;
            stage.client.write(
                    IntStream.range(first, first + WRITES_PER_STEP)
                            .mapToObj(seat -> Edit.put(bike(seat), seats.get(seat)))
                            .toList(),
                    outcomes -> assertThat(outcomes).allMatch(outcome -> outcome.error() == null));
            stage.world.runFor(50 * MILLIS);
            if (stage.cluster.ranges(Span.GROUND).size() > 1) {
                firstSplit = Math.min(firstSplit, stage.world.now() - start);
            }
            if (step % 40 == 0) {
                Result result = stage.client.readNow(Question.search(stage.town.whole()));
                assertThat(result.error()).isNull();
                assertThat(result.hits()).hasSize(CROWD);
            }
        }
        assertThat(firstSplit).isLessThan(5 * SECONDS);
        assertThat(stage.cluster.ranges(Span.GROUND).stream()
                        .flatMap(range -> stage.cluster.holders(range).stream())
                        .distinct())
                .hasSizeGreaterThan(5);

        stage.cluster.await(
                "the pieces to merge",
                90,
                () -> stage.cluster.ranges(Span.GROUND).size() == 1);
        stage.finish();
    }
}
