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
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.world.DiskImage;
import dev.meander.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of three disks one is lost, one has a bad block, and the third is sound but may lack the last write. */
class SoundCopyScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point ROME = new Point(41.9, 12.5);

    private final Stage stage = new Stage(1, 3, Map.of("checkpoint.ms", "20000"));
    private Machine damaged = stage.cluster.machines.get(0);
    private Machine sound = stage.cluster.machines.get(1);
    private final Machine lost = stage.cluster.machines.get(2);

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

        Findings findings = recover();

        assertThat(at(PARIS)).extracting(hit -> hit.item().id()).containsExactly("b0");
        assertThat(findings.setBack().first()).containsExactly(bike(0).stored());
        assertThat(findings.gone().count()).isZero();
    }

    @Test
    void itDoesSoAfterAnInterruptedRunToo() {
        moveIntoTheBlock();
        lost.wipe();
        stage.cluster.machines.forEach(Machine::start);
        Operator operator = new Operator(stage.cluster);
        Operator.Run run = operator.begin(true);
        stage.cluster.await("the new ranges", 120, () -> run.hasSaid("Holding writes"));
        run.interrupt();
        stage.world.runFor(5 * SECONDS);

        long gone = operator.recover().gone().count();

        KnownIssue.shows("items lost", () -> assertThat(gone).as("items lost").isZero());
    }

    @Test
    void itDoesSoBesideABadBlockInItsHomeToo() {
        moveIntoTheBlock();
        damaged.drive.damage(Span.HOMES);

        recover();

        List<Hit> found = at(PARIS);
        KnownIssue.shows("items left", () -> assertThat(found).as("items left").isNotEmpty());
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

        recover();

        assertThat(at(PARIS)).isEmpty();
    }

    private void moveIntoTheBlock() {
        write(put(0, "first"));
        write(put(1, "deleted"));
        stage.world.runFor(2 * SECONDS);
        sound.stop(true);
        write(Write.patch("bikes", "b0").at(ROME.lat(), ROME.lon()));
        write(Write.delete("bikes", "b1"));
        stage.world.runFor(90 * SECONDS);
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

    /** The founding server holds all that is lent in memory, for all its ranges at once. */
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
            message.getRecovery().getLend().getStepsList().forEach(item -> lent.add(item.getName()));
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

    private Findings recover() {
        lost.wipe();
        stage.cluster.machines.forEach(Machine::start);
        return new Operator(stage.cluster).recover();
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
