package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.Search;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.Copy;
import dev.meander.wire.Message;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A lagging replica has four bikes in Paris. Since then b0 has moved to Rome, b1 has been deleted, b2 has been put
 * again, and b3 has moved to Oslo. The notes of all that have been forgotten.
 */
class UnsureRowsScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point ROME = new Point(41.9, 12.5);
    private static final Point OSLO = new Point(59.9, 10.7);

    private final Stage stage = new Stage(1, 3, Map.of("merge.after-ms", "600000"));
    private final Machine best = stage.cluster.machines.get(0);
    private final Machine lagging = stage.cluster.machines.get(1);
    private final Machine lost = stage.cluster.machines.get(2);
    private final Operator operator = new Operator(stage.cluster);
    private final List<RangeDescriptor> ranges;

    UnsureRowsScenarioTest() {
        Key rome = Stage.key(bike(0), ROME);
        stage.split(new Key(rome.cell(), 0));
        stage.split(new Key(rome.cell() + 1, 0));
        IntStream.range(0, 4).forEach(number -> stage.put(bike(number), PARIS));
        stage.world.runFor(2 * SECONDS);
        lagging.stop(true);
        stage.put(bike(0), ROME);
        assertThat(stage.client
                        .writeNow(new Edit(bike(1), null, 0, Condition.NONE))
                        .error())
                .isNull();
        stage.put(bike(2), PARIS);
        stage.put(bike(3), OSLO);
        stage.world.runFor(90 * SECONDS);
        ranges = stage.cluster.ranges(Span.ALL);
        List.of(best, lost).forEach(machine -> machine.stop(true));
        lost.wipe();
    }

    @Test
    void rowsThatAreProvenObsoleteGoToNoFile() {
        loseReplicas(best, Span.of(Key.CONTROL));
        startAll();

        Findings findings = operator.recover();

        assertThat(findings.unsure().count()).isZero();
        assertThat(findings.unsureFiles()).isEmpty();
        assertThat(served()).containsExactlyInAnyOrder("b0", "b2", "b3");
    }

    @Test
    void theLastRowOfAnItemWhoseNewGroundWentBackIsSaved() {
        loseRome();
        startAll();

        Findings findings = recoverAfterTheLaggingRowsAreErased();

        assertThat(saved(operator)).containsExactly("b0");
        assertThat(operator.unsureRows.getFirst().getLat()).isEqualTo(PARIS.lat());
        assertThat(findings.unsure().first()).containsExactly(bike(0).stored());
        assertThat(findings.gone().count()).isZero();
    }

    /** Nothing then tells the deleted one from the one that has moved. */
    @Test
    void withoutTheirHomesBothAreSaved() {
        loseRome();
        List.of(best, lagging).forEach(machine -> loseReplicas(machine, Span.HOMES));
        startAll();

        operator.recover();

        assertThat(saved(operator)).containsExactlyInAnyOrder("b0", "b1");
        assertThat(served()).containsExactlyInAnyOrder("b2", "b3");
    }

    @Test
    void aRunOnAnotherMachineNamesTheFileOfAnInterruptedOne() {
        loseRome();
        startAll();
        runUntilTheComparison().interrupt();
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(10 * SECONDS);
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        startAll();

        Findings findings = new Operator(stage.cluster).recover();

        assertThat(saved(operator)).containsExactly("b0");
        assertThat(findings.unsureFiles()).containsExactly(operator.computer.address());
        assertThat(findings.unsure().first()).containsExactly(bike(0).stored());
    }

    @Test
    void nothingIsReplacedUntilTheFileHasBeenWritten() {
        loseRome();
        startAll();
        operator.diskIsFull = true;
        assertThatThrownBy(() -> operator.begin(true).await()).hasMessageContaining("is full");
        stage.world.runFor(30 * SECONDS);

        operator.diskIsFull = false;
        recoverAfterTheLaggingRowsAreErased();

        assertThat(saved(operator)).containsExactly("b0");
    }

    /** A server erases a replica that its range has left, also during a recovery. This asks for one that it does not have. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaggingCopyThatIsErasedMeanwhileDoesNotStopTheRun(boolean hasSuccessor) {
        loseReplicas(best, Span.of(Key.CONTROL));
        startAll();
        long node = lagging.host().self().getId();
        long otherRange = ranges.stream()
                .filter(range -> Wire.span(range).contains(Key.FIRST_HOME))
                .findAny()
                .orElseThrow()
                .getId();
        AtomicInteger asked = new AtomicInteger();
        stage.cluster.network.setCensor(message -> {
            if (message.getRecovery().getBorrow().getSource().getNode() != node) {
                return message;
            }
            asked.incrementAndGet();
            Message.Builder other = message.toBuilder();
            Copy.Builder source = other.getRecoveryBuilder().getBorrowBuilder().getSourceBuilder();
            source.setReplica(source.getReplica() + 1000);
            source.getRangeBuilder().setId(hasSuccessor ? otherRange : 1);
            return other.build();
        });

        operator.recover();

        assertThat(asked).hasPositiveValue();
        assertThat(served()).containsExactlyInAnyOrder("b0", "b2", "b3");
    }

    /**
     * A replaced replica's rows stay as a remnant until the new range's first copy reaches its server. A comparison that comes
     * sooner finds b0 there, puts it back, and takes it out of the file.
     */
    private Findings recoverAfterTheLaggingRowsAreErased() {
        Operator.Run run = runUntilTheComparison();
        Span paris = Span.of(Stage.key(bike(0), PARIS));
        stage.cluster.await(
                "the lagging row of b0 to be erased",
                30,
                () -> lagging.drive.image.rows(paris).isEmpty());
        stage.cluster.network.setCensor(message -> message);
        return run.await();
    }

    /** The run gets no further until the censor is replaced. */
    private Operator.Run runUntilTheComparison() {
        stage.cluster.network.setCensor(
                message -> message.getRecovery().hasHold() ? Message.getDefaultInstance() : message);
        Operator.Run run = operator.begin(true);
        stage.cluster.await("the new ranges", 120, () -> run.hasSaid("Holding writes"));
        return run;
    }

    /** Only the lagging copy of it is left, which is empty. */
    private void loseRome() {
        loseReplicas(best, Span.of(Stage.key(bike(0), ROME)));
    }

    private void loseReplicas(Machine machine, Span keys) {
        DiskImage disk = machine.drive.image;
        ranges.stream().filter(range -> Wire.span(range).overlaps(keys)).forEach(range -> {
            disk.records().remove(range.getId());
            disk.rows(Wire.span(range)).clear();
        });
    }

    private void startAll() {
        stage.cluster.machines.forEach(Machine::start);
    }

    private static List<String> saved(Operator operator) {
        return operator.unsureRows.stream()
                .map(row -> ItemName.of(row.getName()).id())
                .toList();
    }

    private List<String> served() {
        var found = stage.client.client.search(Search.circle(PARIS.lat(), PARIS.lon(), 5_000_000));
        stage.cluster.await("the search", 20, found::isDone);
        return found.join().hits().stream().map(hit -> hit.item().id()).toList();
    }
}
