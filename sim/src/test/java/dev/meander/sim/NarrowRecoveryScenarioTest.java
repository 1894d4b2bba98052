package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Hit;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DropStep;
import dev.meander.wire.Message;
import dev.meander.wire.OrderBatch;
import dev.meander.wire.RangeDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One range is on three servers of its own, and two of them are lost. There are bikes in Paris, and more in Sydney. */
class NarrowRecoveryScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final int IN_PARIS = 20;
    private static final int BIKES = 100;

    private Stage stage;
    private List<Machine> doomed;
    private Operator operator;

    /** Every name that a scan has sent to the coordinator. */
    private final Set<String> sent = new HashSet<>();

    /** Homes that an interrupted run has left held. They do not count in {@link #mostHomesHeld}. */
    private List<Long> leftHeld = List.of();

    private int mostHomesHeld;
    private Predicate<Message> lost = _ -> false;

    @Test
    void lostGroundCostsOnlyItsOwnItemsAndHoldsNoHome() {
        arrange(1, Stage.key(bike(0), PARIS));
        doomed.subList(0, 2).forEach(machine -> machine.stop(true));

        Findings findings = operator.recover();

        assertThat(findings.disagreements()).isZero();
        assertThat(sent).containsExactlyInAnyOrderElementsOf(ids(IntStream.range(0, IN_PARIS)));
        assertThat(mostHomesHeld).isZero();
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void aLostHomeCostsOnlyItsOwnItemsAndHoldsNoOtherHome() {
        arrange(1, Key.FIRST_HOME);
        Span home = Wire.span(stage.cluster.rangeOf(Key.FIRST_HOME));
        doomed.getLast().stop(true);
        IntStream.range(0, BIKES)
                .forEach(number -> write(number % 2 == 0 ? put(number, SYDNEY, "later") : delete(number)));
        loseTheOthers();

        operator.recover();

        assertThat(sent)
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(ids(IntStream.range(0, BIKES)
                        .filter(number -> home.contains(bike(number).stored().homeKey()))));
        assertThat(mostHomesHeld).isEqualTo(1);
        assertThat(everything()).hasSize(BIKES / 2);
        assertAgreement();
    }

    @Test
    void theLossOfTheControlRangeAloneCostsNoComparison() {
        arrange(1, Key.CONTROL);
        doomed.subList(0, 2).forEach(machine -> machine.stop(true));

        assertThat(operator.recover().lost()).hasSize(1);

        assertThat(sent).isEmpty();
        assertThat(mostHomesHeld).isZero();
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void whatALaggingCopyHasMissedIsMendedOneHomeAtATime() {
        arrange(1, Stage.key(bike(0), PARIS));
        lagBehind();

        Findings findings = operator.recover();

        Map<String, String> left = everything();
        assertThat(left.get("b0")).as("one that has left").isEqualTo("moved");
        assertThat(left).as("deleted, and new").doesNotContainKeys("b1", "b" + BIKES);
        assertThat(left.get("b2")).as("one that was put again").isEqualTo("first");
        assertThat(left.get("b" + IN_PARIS))
                .as("one that came, from its kept row")
                .isEqualTo("first");
        assertThat(findings.setBack().first()).extracting(ItemName::id).containsExactlyInAnyOrder("b2", "b" + IN_PARIS);
        assertThat(findings.gone().first()).containsExactly(bike(BIKES).stored());
        assertThat(sent).hasSize(IN_PARIS + 2);
        assertThat(mostHomesHeld).isEqualTo(1);
        assertAgreement();
    }

    /** All the while, clients put the items that are being mended, and others. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void noWriteThatIsSavedMeanwhileIsUndone(long seed) {
        arrange(seed, Stage.key(bike(0), PARIS));
        lagBehind();
        Map<String, Long> savedVersions = new HashMap<>();
        Operator.Run run = operator.begin(true);
        stage.cluster.await("the new ranges", 120, () -> run.hasSaid("Founding"));
        for (int i = 0; !run.hasEnded(); i++) {
            int number = stage.world.pick(List.of(0, 1, 2, 3, IN_PARIS, IN_PARIS + 1, BIKES));
            Point place = stage.world.chance(0.8) ? SYDNEY : PARIS;
            Write write = stage.world.chance(0.5)
                    ? put(number, place, "v" + i)
                    : Write.patch("bikes", "b" + number).at(place.lat(), place.lon());
            var _ = stage.client.client.write(write).thenAccept(outcome -> {
                if (outcome.saved()) {
                    savedVersions.merge("b" + number, outcome.version(), Math::max);
                }
            });
            stage.world.runFor(stage.world.between(MILLIS / 10, 20 * MILLIS));
        }
        run.await();
        stage.world.runFor(15 * SECONDS);

        Map<String, Long> versions = new HashMap<>();
        hits().forEach(hit ->
                assertThat(versions.put(hit.item().id(), hit.item().version())).isNull());
        assertThat(savedVersions)
                .isNotEmpty()
                .allSatisfy((id, version) -> assertThat(versions.get(id)).as(id).isGreaterThanOrEqualTo(version));
        assertAgreement();
    }

    /** The home has logged the put, and the lost replicas have taken it, but its client has had no answer. */
    @Test
    void aPendingChangeIsOnTheGroundBeforeThatServes() {
        arrange(1, Stage.key(bike(0), PARIS));
        doomed.getLast().stop(true);
        stage.world.runFor(3 * SECONDS);
        lost = message -> message.getStepReply().getResultsCount() > 0;
        var _ = stage.client.client.write(put(0, PARIS, "pending"));
        stage.world.runFor(SECONDS / 2);
        loseTheOthers();
        lost = Message::hasStep;

        operator.recover();

        assertThat(everything().get("b0")).isEqualTo("pending");
    }

    /** A home's leader drops the steps that are due during a hold, and may see no tick before that has ended. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aHomeThatIsHeldOnlyForAMomentFinishesItsPendingChanges(long seed) {
        arrange(seed, Stage.key(bike(0), PARIS));
        lost = message -> !ChangeRecords.isEmpty(message.getStep());
        IntStream.range(0, IN_PARIS).forEach(number -> {
            var _ = stage.client.client.write(put(number, PARIS, "pending"));
        });
        stage.world.runFor(SECONDS / 10);
        doomed.subList(0, 2).forEach(machine -> machine.stop(true));
        lost = _ -> false;

        operator.recover();

        stage.world.runFor(5 * SECONDS);
        IntStream.range(0, IN_PARIS).forEach(number -> write(put(number, PARIS, "later")));
        assertAgreement();
    }

    /** The ground has lost the put that the patch was meant for, and the patch's client waits throughout. */
    @Test
    void aPatchThatIsLeftOutIsNotAnsweredAsSaved() {
        arrange(1, Stage.key(bike(0), PARIS));
        SimClient patient = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMinutes(2)));
        doomed.getLast().stop(true);
        stage.world.runFor(3 * SECONDS);
        write(put(0, PARIS, "again"));
        stage.world.runFor(2 * SECONDS);
        lost = message -> !ChangeRecords.isEmpty(message.getStep());
        CompletableFuture<Outcome> patch =
                patient.client.write(Write.patch("bikes", "b0").value("patched".getBytes(UTF_8)));
        loseTheOthers();
        lost = _ -> false;

        operator.recover();

        stage.cluster.await("the patch", 30, patch::isDone);
        assertThat(everything().get("b0")).isEqualTo("first");
        assertThat(patch).isCompletedExceptionally();
        assertThat(patch.exceptionNow())
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        write(put(0, PARIS, "later"));
    }

    /** It was put in Sydney and moved to Paris, unknown to the copies of Paris and of its home. It may have been deleted there. */
    @Test
    void theKeptRowOfAnItemThatItsHomeDoesNotKnowGoesToTheFile() {
        arrange(1, Stage.key(bike(0), PARIS));
        stage.place(bike(BIKES).stored().homeKey(), doomed);
        stage.world.runFor(40 * SECONDS);
        doomed.getLast().stop(true);
        stage.world.runFor(3 * SECONDS);
        write(put(BIKES, SYDNEY, "kept"));
        write(put(BIKES, PARIS, "lost"));
        loseTheOthers();

        Findings findings = operator.recover();

        assertThat(operator.unsureRows)
                .map(row -> row.getValue().toStringUtf8())
                .containsExactly("kept");
        assertThat(findings.unsure().first()).containsExactly(bike(BIKES).stored());
        assertThat(findings.gone().count()).isZero();
        assertThat(everything()).hasSize(BIKES);
        assertAgreement();
    }

    @Test
    void aDropThatIsUnderWayHasEveryHomeHeld() {
        arrange(1, Stage.key(bike(0), PARIS));
        lost = message -> message.getDropStep().getStep().getKind() == DropStep.Kind.ERASE;
        var _ = stage.client.client.dropLayer("bikes");
        stage.world.runFor(2 * SECONDS);
        doomed.subList(0, 2).forEach(machine -> machine.stop(true));
        lost = _ -> false;

        operator.recover();

        assertThat(mostHomesHeld).isEqualTo(stage.cluster.ranges(Span.HOMES).size());
        assertThat(everything()).isEmpty();
    }

    @Test
    void aDropThatIsHeldUpIsNoDisagreement() {
        arrange(1, Stage.key(bike(0), PARIS));
        lost = message -> message.getDropStep().getStep().getKind() == DropStep.Kind.ERASE;
        var _ = stage.client.client.dropLayer("bikes");
        stage.world.runFor(2 * SECONDS);

        assertAgreement();
        assertThat(everything()).isNotEmpty();
    }

    /** A range has the cuts of 64 layers in memory. The copies of this bike's home and ground are from before its drop. */
    @Test
    void aDropHoldsHoweverManyLayersAreDroppedAfterIt() {
        arrange(1, Stage.key(bike(0), PARIS));
        stage.place(bike(0).stored().homeKey(), doomed);
        stage.world.runFor(40 * SECONDS);
        doomed.getLast().stop(true);
        stage.world.runFor(3 * SECONDS);
        await(stage.client.client.dropLayer("bikes"));
        IntStream.range(0, 64).forEach(number -> await(stage.client.client.dropLayer("other" + number)));
        stage.world.runFor(70 * SECONDS);
        loseTheOthers();

        operator.recover();

        assertThat(everything()).isEmpty();
        assertAgreement();
    }

    /** Where some disks are known to have been restored, others may have been too, and serve. */
    @Test
    void restoredDisksHaveEveryItemCompared() {
        arrange(1, Stage.key(bike(0), PARIS));
        DiskImage old = doomed.getLast().drive.image.copy();
        write(put(0, PARIS, "again"));
        stage.world.runFor(5 * SECONDS);
        doomed.forEach(machine -> machine.stop(true));
        doomed.getLast().restore(old);
        doomed.getLast().start();

        operator.recover();

        assertThat(sent).hasSize(BIKES);
    }

    @Test
    void aRunThatIsInterruptedWithASoundHomeHeldIsFinishedByTheNext() {
        arrange(1, Stage.key(bike(0), PARIS));
        lagBehind();
        lost = message -> message.getRecovery().getMend().getRowsCount() > 0;
        Operator.Run first = operator.begin(true);
        stage.cluster.await("the comparison", 120, () -> first.hasSaid("Comparing"));
        stage.world.runFor(2 * SECONDS);
        first.interrupt();
        lost = _ -> false;

        leftHeld = stage.cluster.ranges(Span.HOMES).stream()
                .filter(home -> home.getHeldBy() != 0)
                .map(RangeDescriptor::getId)
                .toList();
        assertThat(leftHeld).hasSize(1);
        mostHomesHeld = 0;
        operator.recover();

        assertThat(everything()).hasSize(BIKES - 1);
        assertAgreement();
        assertThat(mostHomesHeld).isEqualTo(1);
        assertThat(stage.cluster.ranges(Span.HOMES)).hasSizeGreaterThan(2);
    }

    private void arrange(long seed, Key ofDoomed) {
        stage = new Stage(seed, 6, Map.of("merge.after-ms", "600000"));
        operator = new Operator(stage.cluster);
        operator.passBytes = 1 << 20;
        stage.split(new Key(Math.max(PARIS.cell(), SYDNEY.cell()), 0));
        IntStream.range(0, BIKES).forEach(number -> write(put(number, number < IN_PARIS ? PARIS : SYDNEY, "first")));
        stage.rest();
        UnaryOperator<Message> censor = message -> message.getControl().hasOrders()
                ? message.toBuilder()
                        .setControl(ControlRequest.newBuilder().setOrders(OrderBatch.getDefaultInstance()))
                        .build()
                : lost.test(message) ? Message.getDefaultInstance() : message;
        stage.cluster.network.setCensor(censor);
        doomed = List.copyOf(stage.cluster.machines.subList(0, 3));
        List<Machine> others = List.copyOf(stage.cluster.machines.subList(3, 6));
        for (RangeDescriptor range : stage.cluster.ranges(Span.ALL)) {
            stage.place(Wire.span(range).start(), Wire.span(range).contains(ofDoomed) ? doomed : others);
        }
        assertThat(stage.cluster.ranges(Span.HOMES)).hasSizeGreaterThan(1);
        // Until the replicas that were moved have left nothing behind.
        stage.world.runFor(40 * SECONDS);
        stage.cluster.network.tap((_, to, message) -> {
            if (to == operator.computer) {
                message.getRecoveryReply()
                        .getEvidenceList()
                        .forEach(each -> sent.add(ItemName.of(each.getName()).id()));
                mostHomesHeld = Math.max(mostHomesHeld, (int) stage.cluster.ranges(Span.HOMES).stream()
                        .filter(home -> home.getHeldBy() != 0 && !leftHeld.contains(home.getId()))
                        .count());
            }
        });
    }

    /** The survivor in Paris misses one write of each kind. */
    private void lagBehind() {
        doomed.getLast().stop(true);
        stage.world.runFor(3 * SECONDS);
        write(put(0, SYDNEY, "moved"));
        write(delete(1));
        write(put(2, PARIS, "again"));
        write(put(IN_PARIS, PARIS, "came"));
        write(put(BIKES, PARIS, "new"));
        loseTheOthers();
    }

    private void loseTheOthers() {
        stage.world.runFor(SECONDS);
        doomed.subList(0, 2).forEach(machine -> machine.stop(true));
        doomed.getLast().start();
    }

    /** A look at a cluster that serves compares every item. */
    private void assertAgreement() {
        assertThat(new Operator(stage.cluster).look().needsRecovery()).isFalse();
    }

    private static List<String> ids(IntStream numbers) {
        return numbers.mapToObj(number -> "b" + number).toList();
    }

    private static Write put(int number, Point place, String value) {
        return Write.put("bikes", "b" + number, place.lat(), place.lon(), value.getBytes(UTF_8));
    }

    private static Write delete(int number) {
        return Write.delete("bikes", "b" + number);
    }

    private void write(Write write) {
        assertThat(await(stage.client.client.write(write)).saved()).isTrue();
    }

    /** Each item's value, by id. */
    private Map<String, String> everything() {
        Map<String, String> values = new TreeMap<>();
        hits().forEach(hit ->
                assertThat(values.put(hit.item().id(), hit.item().text())).isNull());
        return values;
    }

    private List<Hit> hits() {
        return await(stage.client.client.search(Search.circle(0, 0, 21_000_000)))
                .hits();
    }

    private <T> T await(CompletableFuture<T> call) {
        stage.cluster.await("a call", 11, call::isDone);
        return call.join();
    }
}
