package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.Hit;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Settings;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of three disks one is lost, one has a bad block, and the third is sound but may lack the last write. */
class SoundCopyScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point ROME = new Point(41.9, 12.5);
    private static final Point OSLO = new Point(59.9, 10.7);

    private final Stage stage = new Stage(1, 3, Map.of("checkpoint.ms", "20000"));
    private Machine damaged = stage.cluster.machines.get(0);
    private Machine sound = stage.cluster.machines.get(1);
    private final Machine lost = stage.cluster.machines.get(2);
    private final Operator operator = new Operator(stage.cluster);

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true"})
    void anItemThatALoggedPatchTakesOutOfTheBlockArrives(int which, boolean soundLags) {
        damaged = stage.cluster.machines.get(which);
        sound = stage.cluster.machines.get(1 - which);
        write(put(0, "first"));
        Span block = Span.of(Stage.key(bike(0), PARIS));
        stage.cluster.await(
                "a checkpoint",
                60,
                () -> stage.cluster.machines.stream()
                        .noneMatch(machine -> machine.drive.image.rows(block).isEmpty()));
        write(Write.patch("bikes", "b0").at(ROME.lat(), ROME.lon()));
        stage.world.runFor(2 * SECONDS);
        stopAll(soundLags);
        assertThat(damaged.drive.image.rows(block))
                .as("the row that the patch starts from")
                .isNotEmpty();
        damaged.drive.damage(block);

        Findings findings = recover();

        assertThat(findings.gone().count() + findings.setBack().count()).isZero();
        assertThat(at(ROME))
                .extracting(hit -> new String(hit.item().value(), UTF_8))
                .containsExactly("first");
        assertThat(at(PARIS)).extracting(hit -> hit.item().id()).doesNotContain("b0");
    }

    /** With {@code homesLost}, only the sound copy's ground can tell. Within 30 s it has a note, and later a floor. */
    @ParameterizedTest
    @CsvSource({"22, false", "22, true", "90, false", "90, true"})
    void aDeletedRowThatShowsThroughTheBlockStaysDeleted(int secondsAgo, boolean homesLost) {
        write(put(0, "deleted"));
        write(put(1, "kept"));
        stage.world.runFor(25 * SECONDS);
        DiskImage before = damaged.drive.image.copy();
        write(Write.delete("bikes", "b0"));
        stage.world.runFor(secondsAgo * SECONDS);
        stopAll(true);
        damaged.drive.damage(new Span(Span.GROUND.start(), Span.HOMES.end()));
        damaged.drive.image.rows(Span.GROUND).putAll(before.rows(Span.GROUND));
        // A flaw anywhere takes a copy of the ground out of the witnesses.
        sound.drive.damage(homesLost ? Span.HOMES : Span.of(Stage.key(bike(0), ROME)));

        recover();

        assertThat(at(PARIS)).extracting(hit -> hit.item().id()).containsExactlyInAnyOrder("b1", "b9");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anItemThatMovedIntoTheBlockGoesBackToWhereTheSoundCopyHasIt(boolean acrossRanges) {
        if (acrossRanges) {
            stage.split(new Key(Math.max(PARIS.cell(), ROME.cell()), 0));
        }
        moveIntoTheBlock();
        searchNoRemnants();

        Findings findings = recover();

        assertThat(at(PARIS)).extracting(hit -> hit.item().id()).containsExactly("b0");
        assertThat(findings.setBack().first()).containsExactly(bike(0).stored());
        assertThat(findings.gone().count()).isZero();
        assertThat(operator.unsureRows).isEmpty();
    }

    @Test
    void itDoesSoAfterAnInterruptedRunToo() {
        moveIntoTheBlock();
        Operator.Run run = beginRecovery();
        stage.cluster.await("the new ranges", 120, () -> run.hasSaid("Holding writes"));
        run.interrupt();
        stage.world.runFor(5 * SECONDS);

        Findings findings = new Operator(stage.cluster).recover();

        assertThat(findings.gone().count()).isZero();
        assertThat(findings.setBack().first()).containsExactly(bike(0).stored());
        assertThat(at(PARIS)).extracting(hit -> hit.item().id()).containsExactly("b0");
    }

    /** The second run finds no bad block, as the range that had it is new by then. */
    @Test
    void itDoesSoIfOnlyTheDamagedRangeWasFounded() {
        // Ranges are founded in key order.
        Point from = PARIS.cell() > ROME.cell() ? PARIS : ROME;
        Point to = from.equals(PARIS) ? ROME : PARIS;
        stage.split(new Key(from.cell(), 0));
        write(Write.put("bikes", "b0", from.lat(), from.lon(), new byte[1]));
        stage.world.runFor(2 * SECONDS);
        sound.stop(true);
        write(Write.patch("bikes", "b0").at(to.lat(), to.lon()));
        stage.world.runFor(90 * SECONDS);
        stopAll(false);
        damaged.drive.damage(Span.of(Stage.key(bike(0), to)));
        damaged.drive.damage(Span.of(bike(0).stored().homeKey().next()));
        List<Key> founded = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            message.getRecovery()
                    .getRevive()
                    .getRangesList()
                    .forEach(range -> founded.add(Wire.span(range).start()));
            return message.getRecovery().hasRevive()
                            && founded.stream().filter(Span.GROUND::contains).count() > 1
                    ? message.toBuilder()
                            .setRecovery(message.getRecovery().toBuilder().setRun(1))
                            .build()
                    : message;
        });
        Operator.Run run = beginRecovery();
        stage.cluster.await("the founding", 120, () -> founded.contains(new Key(from.cell(), 0)));
        run.interrupt();
        stage.world.runFor(10 * SECONDS);
        stage.cluster.network.setCensor(message -> message);

        new Operator(stage.cluster).recover();

        assertThat(at(from)).extracting(hit -> hit.item().id()).containsExactly("b0");
    }

    /** A checkpoint has come between its arrival and its departure. With its home lost, no kept row is used. */
    @Test
    void itDoesSoIfItsDepartureIsOnlyInTheLog() {
        damaged.stop(false);
        damaged.configure(new Settings(Map.of("checkpoint.ms", "200")));
        damaged.start();
        stage.rest();
        stage.split(new Key(Math.max(PARIS.cell(), ROME.cell()), 0));
        write(put(0, "first"));
        stage.world.runFor(2 * SECONDS);
        sound.stop(true);
        stage.world.runFor(5 * SECONDS);
        stage.lead(Stage.key(bike(0), PARIS), damaged);
        stage.lead(bike(0).stored().homeKey(), lost);
        Span block = Span.of(Stage.key(bike(0), ROME));
        List<Message> departures = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            if (ChangeRecords.toWire(message.getStep()).stream()
                    .allMatch(step -> step.getArrive() || step.hasPatch())) {
                return message;
            }
            if (damaged.drive.image.rows(block).isEmpty()) {
                return message.toBuilder()
                        .setStep(message.getStep().toBuilder().setRange(1))
                        .build();
            }
            damaged.drive.checkpointsHang = true;
            departures.add(message);
            return message;
        });
        var _ = stage.client.client.write(Write.patch("bikes", "b0").at(ROME.lat(), ROME.lon()));
        stage.cluster.await("the departure", 60, () -> !departures.isEmpty());
        stage.world.runFor(SECONDS / 100);
        stopAll(false);
        damaged.drive.checkpointsHang = false;
        damaged.drive.damage(block);
        damaged.drive.damage(Span.of(bike(0).stored().homeKey()));

        recover();

        assertThat(at(PARIS)).extracting(hit -> hit.item().id()).containsExactly("b0");
    }

    /** The home starts empty, but its rows of both items can be read. */
    @Test
    void itDoesSoBesideABadBlockInItsHomeToo() {
        moveIntoTheBlock();
        Stream.of(0, 1)
                .forEach(number -> damaged.drive.damage(
                        Span.of(bike(number).stored().homeKey().next())));

        Findings findings = recover();

        assertThat(at(PARIS)).extracting(hit -> hit.item().id()).containsExactly("b0");
        assertThat(findings.setBack().first()).containsExactly(bike(0).stored());
        assertThat(findings.gone().count()).isZero();
    }

    @Test
    void itDoesSoIfItsHomeStillServes() {
        stage.cluster.startServers(3);
        stage.world.runFor(5 * SECONDS);
        List<Machine> others = stage.cluster.machines.subList(3, 6);
        Stream.of(0, 1).forEach(number -> stage.place(bike(number).stored().homeKey(), others));
        stage.place(Key.FIRST, List.of(damaged, sound, lost));
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        write(put(0, "first"));
        write(put(1, "deleted"));
        stage.world.runFor(2 * SECONDS);
        DiskImage old = sound.drive.image.copy();
        write(Write.patch("bikes", "b0").at(ROME.lat(), ROME.lon()));
        write(Write.delete("bikes", "b1"));
        stage.world.runFor(90 * SECONDS);
        Stream.of(damaged, sound, lost).forEach(machine -> machine.stop(true));
        damaged.drive.damage(Span.of(Stage.key(bike(0), ROME)));
        sound.restore(old);
        damaged.start();
        sound.start();
        searchNoRemnants();

        Findings findings = new Operator(stage.cluster).recover();

        assertThat(findings.lost())
                .noneMatch(range -> range.span().contains(bike(0).stored().homeKey()));
        assertThat(at(PARIS)).extracting(hit -> hit.item().id()).containsExactly("b0");
        assertThat(findings.setBack().first()).containsExactly(bike(0).stored());
    }

    /** Within the retention time the note of its move tells it from the deleted one. Later nothing does, and both go to the file. */
    @ParameterizedTest
    @CsvSource({"22, false", "22, true", "90, false", "90, true"})
    void itDoesSoIfItsHomeRowLagsOrIsInABadBlockToo(int secondsAgo, boolean lags) {
        List<Long> homes = Stream.of(0, 1)
                .map(number ->
                        stage.cluster.rangeOf(bike(number).stored().homeKey()).getId())
                .toList();
        moveIntoTheBlock(secondsAgo);
        if (lags) {
            damaged.drive.image.records().keySet().removeAll(homes);
        } else {
            damaged.drive.damage(Span.HOMES);
        }
        searchNoRemnants();

        Findings findings = recover();

        List<String> left = at(PARIS).stream().map(hit -> hit.item().id()).toList();
        assertThat(left).doesNotContain("b1");
        if (secondsAgo < 30) {
            assertThat(left).containsExactly("b0");
        } else {
            assertThat(left).isEmpty();
            assertThat(findings.gone().count()).isZero();
            assertThat(findings.unsure().first()).containsExactlyInAnyOrder(bike(0).stored(), bike(1).stored());
            assertThat(operator.unsureRows)
                    .extracting(row -> row.getValue().toStringUtf8())
                    .containsExactlyInAnyOrder("first", "deleted");
        }
    }

    /** So no recovery can keep the one item and leave the other deleted. */
    @Test
    void theDisksThenHaveTheSameRowsWhicheverOfTheTwoWasDeleted() {
        List<String> rows = readableRowsAfterMoving(0);

        assertThat(rows).isNotEmpty().isEqualTo(new SoundCopyScenarioTest().readableRowsAfterMoving(1));
    }

    private List<String> readableRowsAfterMoving(int mover) {
        Stream.of(0, 1, 2).forEach(number -> write(put(number, "first")));
        stage.world.runFor(45 * SECONDS);
        sound.stop(true);
        write(Write.patch("bikes", "b" + mover).at(ROME.lat(), ROME.lon()));
        write(Write.delete("bikes", "b" + (1 - mover)));
        stage.world.runFor(90 * SECONDS);
        stopAll(false);
        Stream.of(0, 1).map(Stage::bike).forEach(name -> {
            damaged.drive.damage(Span.of(Stage.key(name, ROME)));
            damaged.drive.damage(Span.of(name.stored().homeKey()));
        });
        HexFormat hex = HexFormat.of();
        return Stream.of(damaged, sound)
                .flatMap(machine -> machine.drive.image.rows(Span.ALL).entrySet().stream())
                .map(row -> row.getKey().key + hex.formatHex(row.getKey().name) + hex.formatHex(row.getValue()))
                .toList();
    }

    /** The best copy has the item by name, but only in a row that the block had hidden. */
    @Test
    void theSoundCopysRowIsTakenOverAnOlderOne() {
        write(put(0, "old"));
        stage.world.runFor(25 * SECONDS);
        DiskImage before = damaged.drive.image.copy();
        write(Write.put("bikes", "b0", OSLO.lat(), OSLO.lon(), "newer".getBytes(UTF_8)));
        stage.world.runFor(25 * SECONDS);
        sound.stop(true);
        write(Write.patch("bikes", "b0").at(ROME.lat(), ROME.lon()));
        stage.world.runFor(90 * SECONDS);
        stopAll(false);
        Span first = Span.of(Stage.key(bike(0), PARIS));
        damaged.drive.damage(first);
        damaged.drive.image.rows(first).putAll(before.rows(first));
        damaged.drive.damage(Span.of(Stage.key(bike(0), ROME)));

        recover();

        assertThat(at(OSLO)).extracting(hit -> hit.item().id()).containsExactly("b0");
        assertThat(at(PARIS)).isEmpty();
    }

    /** With the homes lost, only the note of its move is left of it, so it looks harmed. */
    @Test
    void anItemThatMovedAndWasDroppedDoesNotComeBackFromTheSoundCopy() {
        write(put(0, "dropped"));
        stage.world.runFor(2 * SECONDS);
        sound.stop(true);
        write(Write.patch("bikes", "b0").at(ROME.lat(), ROME.lon()));
        await(stage.client.client.dropLayer("bikes"));
        stage.world.runFor(22 * SECONDS);
        stopAll(false);
        damaged.drive.damage(Span.HOMES);
        damaged.drive.damage(Span.of(Key.FIRST.next()));

        Findings findings = recover();

        assertThat(at(PARIS)).isEmpty();
        assertThat(findings.gone().count()).isZero();
    }

    /** The note of its move leads into the block, which has taken the note of its delete. */
    @Test
    void aDeletedItemIsNotListedAsLostThoughOnlyTheSoundCopyKnowsOfItsDelete() {
        Key border = new Key(Math.max(PARIS.cell(), ROME.cell()), 0);
        stage.split(border);
        write(put(0, "deleted"));
        write(Write.patch("bikes", "b0").at(ROME.lat(), ROME.lon()));
        write(Write.delete("bikes", "b0"));
        stage.world.runFor(22 * SECONDS);
        sound.stop(true);
        write(Write.put("bikes", "b9", ROME.lat(), ROME.lon(), new byte[1]));
        stopAll(false);
        damaged.drive.damage(
                ROME.cell() < border.cell() ? new Span(Key.FIRST, border) : new Span(border, Key.FIRST_HOME));
        damaged.drive.damage(Span.HOMES);

        Findings findings = recover();

        assertThat(at(ROME)).extracting(hit -> hit.item().id()).containsExactly("b9");
        assertThat(findings.gone().first()).isEmpty();
        assertThat(findings.unsure().first()).containsExactly(bike(0).stored());
    }

    /** A run with a bad index no longer hides the rows that its drop had culled. Its home's cut is in the manifest. */
    @Test
    void aDroppedLayerThatShowsThroughTheBlockStaysDropped() {
        write(put(0, "dropped"));
        stage.world.runFor(25 * SECONDS);
        DiskImage before = damaged.drive.image.copy();
        sound.stop(true);
        await(stage.client.client.dropLayer("bikes"));
        stage.cluster.await(
                "a checkpoint", 60, () -> damaged.drive.image.rows(Span.GROUND).isEmpty());
        stopAll(false);
        Span all = new Span(Span.GROUND.start(), Span.HOMES.end());
        damaged.drive.damage(all);
        damaged.drive.image.rows(all).putAll(before.rows(all));

        recover();

        assertThat(at(PARIS)).isEmpty();
    }

    /** A set-aside folder stays as it is, so the merge is still only in its log. */
    @Test
    void aBadBlockCountsInARangeThatTheLogAbsorbs() {
        Key item = Stage.key(bike(0), PARIS);
        Key border = new Key(item.cell(), 0);
        write(put(0, "kept"));
        stage.world.runFor(25 * SECONDS);
        stage.split(border);
        stage.rest();
        long left = stage.cluster.rangeOf(new Key(item.cell() - 1, 0)).getId();
        long right = stage.cluster.rangeOf(border).getId();
        assertThat(left).isNotEqualTo(right);
        stage.cluster.await("a merge", 30, () -> {
            stage.cluster.order(Order.newBuilder().setRange(left).setMerge(right));
            return stage.cluster.rangeOf(border).getId() == left;
        });
        damaged.drive.checkpointNanos = 60 * SECONDS;
        sound.stop(true);
        write(Write.put("bikes", "b9", ROME.lat(), ROME.lon(), new byte[1]));
        stopAll(false);
        damaged.drive.checkpointNanos = 0;
        assertThat(damaged.drive.image.records()).containsKey(right);
        damaged.drive.damage(Span.of(item));
        damaged.drive.damage(Span.of(bike(0).stored().homeKey()));
        damaged.drive.setAside();

        Findings findings = recover();

        assertThat(at(PARIS)).extracting(hit -> hit.item().text()).containsExactly("kept");
        assertThat(findings.unsure().count()).isZero();
        assertThat(findings.gone().count() + findings.setBack().count()).isZero();
        assertThat(findings.lost().getFirst().copies().getFirst().damaged()).isTrue();
    }

    /** The search of remnants finds the sound copy only if it comes before the new range's snapshot. */
    private void searchNoRemnants() {
        stage.cluster.network.setCensor(message -> {
            Message.Builder later = message.toBuilder();
            if (message.getRecovery().hasSearch()) {
                later.getRecoveryBuilder().getSearchBuilder().clearNames();
            }
            return later.build();
        });
    }

    private void moveIntoTheBlock() {
        moveIntoTheBlock(90);
    }

    private void moveIntoTheBlock(int secondsAgo) {
        write(put(0, "first"));
        write(put(1, "deleted"));
        stage.world.runFor(2 * SECONDS);
        sound.stop(true);
        write(Write.patch("bikes", "b0").at(ROME.lat(), ROME.lon()));
        write(Write.delete("bikes", "b1"));
        stage.world.runFor(secondsAgo * SECONDS);
        stopAll(false);
        damaged.drive.damage(Span.of(Stage.key(bike(0), ROME)));
    }

    /** Its floor has passed the kept item, with the note of a later delete. */
    @Test
    void aCopyThatDecaysAfterTheSurveyDeniesNoItemThatItCannotRead() {
        write(put(1, "kept"));
        write(put(0, "deleted"));
        write(Write.delete("bikes", "b0"));
        stage.world.runFor(90 * SECONDS);
        stopAll(true);
        DiskImage before = damaged.drive.image.copy();
        damaged.drive.damage(Span.GROUND);
        damaged.drive.image.rows(Span.GROUND).putAll(before.rows(Span.GROUND));
        stage.cluster.network.setCensor(message -> {
            if (message.getRecovery().hasBorrow()) {
                sound.drive.image.damage(Span.of(Stage.key(bike(1), PARIS)));
            }
            return message;
        });

        recover();

        assertThat(at(PARIS)).extracting(hit -> hit.item().id()).containsExactlyInAnyOrder("b1", "b9");
    }

    /** The founding server holds the names of all that is lent in memory, for all its ranges at once. */
    @Test
    void onlyTheRowsThatWereLostAreLent() {
        IntStream.range(0, 8).forEach(number -> write(put(number, "kept")));
        stage.world.runFor(45 * SECONDS);
        stopAll(true);
        DiskImage before = damaged.drive.image.copy();
        damaged.drive.damage(Span.GROUND);
        damaged.drive.image.rows(Span.GROUND).putAll(before.rows(Span.GROUND));
        damaged.drive.image.rows(Span.of(Stage.key(bike(3), PARIS))).clear();
        List<ByteString> lent = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            message.getRecovery().getLend().getItemsList().forEach(item -> lent.add(item.getName()));
            return message;
        });

        recover();

        assertThat(lent).containsExactly(bike(3).stored().toWire());
        assertThat(at(PARIS)).hasSize(9);
    }

    private void stopAll(boolean soundLags) {
        if (soundLags) {
            stage.lead(Stage.key(bike(9), PARIS), damaged);
            sound.stop(true);
            write(put(9, "last"));
        }
        stage.cluster.running().forEach(machine -> machine.stop(true));
    }

    private Operator.Run beginRecovery() {
        lost.wipe();
        stage.cluster.machines.forEach(Machine::start);
        return new Operator(stage.cluster).begin(true);
    }

    private Findings recover() {
        lost.wipe();
        stage.cluster.machines.forEach(Machine::start);
        return operator.recover();
    }

    private static Write put(int number, String value) {
        return Write.put("bikes", "b" + number, PARIS.lat(), PARIS.lon(), value.getBytes(UTF_8));
    }

    private void write(Write write) {
        assertThat(await(stage.client.client.write(write)).saved()).isTrue();
    }

    private List<Hit> at(Point place) {
        return await(stage.client.client.search(Search.circle(place.lat(), place.lon(), 1)))
                .hits();
    }

    private <T> T await(CompletableFuture<T> call) {
        stage.cluster.await("a call", 11, call::isDone);
        return call.join();
    }
}
