package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.home.state.LayerCuts;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.wire.Message;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lagging replica has four bikes in Paris, whose layer has been dropped since. */
class DroppedUnsureRowsScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point ROME = new Point(41.9, 12.5);

    private final Stage stage = new Stage(1, 3, Map.of("merge.after-ms", "600000"));
    private final Machine best = stage.cluster.machines.get(0);
    private final Machine lagging = stage.cluster.machines.get(1);
    private final Machine lost = stage.cluster.machines.get(2);
    private final Operator operator = new Operator(stage.cluster);

    DroppedUnsureRowsScenarioTest() {
        Key rome = Stage.key(bike(0), ROME);
        stage.split(new Key(rome.cell(), 0));
        stage.split(new Key(rome.cell() + 1, 0));
        IntStream.range(0, 4).forEach(number -> stage.put(bike(number), PARIS));
        stage.world.runFor(2 * SECONDS);
        lagging.stop(true);
        drop("bikes");
    }

    @Test
    void droppedRowsAreNotOfferedForImportThoughTheirHomesHaveMissedTheDrop() {
        loseOnTheBestDisk(Span.HOMES);

        assertNothingIsUnsure(operator.recover());
    }

    @Test
    void droppedRowsLeaveTheFileOfAnInterruptedRun() {
        loseOnTheBestDisk(Span.HOMES);
        stage.cluster.network.setCensor(
                message -> message.getRecovery().hasHold() ? Message.getDefaultInstance() : message);
        Operator.Run first = operator.begin(true);
        stage.cluster.await("the new ranges", 120, () -> first.hasSaid("Holding writes"));
        first.interrupt();
        stage.cluster.network.setCensor(message -> message);
        assertThat(operator.unsureRows).hasSize(4);

        assertNothingIsUnsure(operator.recover());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, LayerCuts.MAX_EARLIER + 8})
    void anItemThatWasPutAgainAndLostIsListedAsLostAndItsDroppedRowIsNotOffered(int laterDrops) {
        stage.put(bike(0), ROME);
        IntStream.range(0, laterDrops).forEach(number -> drop("other" + number));
        loseOnTheBestDisk(Span.of(Stage.key(bike(0), ROME)));

        Findings findings = operator.recover();

        assertNothingIsUnsure(findings);
        assertThat(findings.gone().first()).containsExactly(bike(0).stored());
    }

    private void assertNothingIsUnsure(Findings findings) {
        assertThat(operator.unsureRows).isEmpty();
        assertThat(findings.unsureFiles()).isEmpty();
        assertThat(findings.unsure().count()).isZero();
    }

    private void drop(String layer) {
        CompletableFuture<?> drop = stage.client.client.dropLayer(layer);
        stage.cluster.await("the drop", 30, drop::isDone);
        assertThat(drop).isCompleted();
    }

    /** The third disk is lost whole, so only the lagging copy of these keys is left. */
    private void loseOnTheBestDisk(Span keys) {
        stage.world.runFor(90 * SECONDS);
        List<RangeDescriptor> ranges = stage.cluster.ranges(keys);
        List.of(best, lost).forEach(machine -> machine.stop(true));
        lost.wipe();
        for (RangeDescriptor range : ranges) {
            best.drive.image.records().remove(range.getId());
            best.drive.image.rows(Wire.span(range)).clear();
        }
        stage.cluster.machines.forEach(Machine::start);
    }
}
