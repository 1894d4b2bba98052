package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.LostDisks;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Of six servers a zone is dead, so a pair report needs all four others. One of them cannot log, and holds no part of the write. */
class FullRecorderScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    private final Stage stage = new Stage(1, 6, Map.of("repair.after-ms", "600000"));

    @Test
    void aServerBelowItsReserveStillRecordsPairs() {
        loseAZoneAfterFilling(false);
        assertThat(stage.client.writeNow(Edit.put(bike(0), PLACE)).error()).isNull();
    }

    @Test
    void aServerThatCannotWriteAtAllStopsNoOtherRange() {
        loseAZoneAfterFilling(true);
        KnownIssue.shows(
                "has yet to take an earlier change of this item",
                () -> assertThat(stage.client.writeNow(Edit.put(bike(0), PLACE)).error())
                        .isNull());
    }

    @Test
    void queriesGoOnBehindAWriteWhosePairCannotBeRecorded() {
        loseAZoneAfterFilling(true);
        assertThatQueriesOutlastAWrite();
    }

    /** It goes on waiting, since no testimony reaches it. */
    @Test
    void soTheyDoIfTheRecorderIsNotConfirmed() {
        placeRanges();
        Machine recorder = stage.cluster.machines.get(3);
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() || message.getPeer().hasTestimony()
                        ? Message.getDefaultInstance()
                        : message);
        recorder.stop(true);
        recorder.start();
        loseAZone();

        assertThatQueriesOutlastAWrite();
        assertThat(recorder.host().confirmed()).isFalse();
    }

    /** The control range has lost one replica with the zone and one with the empty disk, so it cannot list the old disk again. */
    @Test
    void aVolumeThatIsMountedLateCountsForTheQuorum() {
        placeRanges();
        List<Machine> all = stage.cluster.machines;
        Machine recorder = all.get(3);
        stage.place(Stage.key(bike(0), PLACE), all.subList(1, 4));
        recorder.stop(true);
        DiskImage volume = recorder.drive.image;
        recorder.drive.image = new DiskImage();
        recorder.start();
        stage.world.runFor(5 * SECONDS);
        stage.place(Key.CONTROL, all.subList(3, 6));
        loseAZone();
        recorder.stop(true);
        recorder.drive.image = volume;
        recorder.start();
        stage.world.runFor(20 * SECONDS);

        assertThat(recorder.host().confirmed()).isTrue();
        KnownIssue.shows(
                "has yet to take an earlier change of this item",
                () -> assertThat(stage.client.writeNow(Edit.put(bike(0), PLACE)).error())
                        .isNull());
        stage.cluster.network.setCensor(message -> message);
        LostDisks.recoverIfNeeded(stage.cluster);
        stage.put(bike(0), PLACE);
    }

    private void assertThatQueriesOutlastAWrite() {
        var _ = stage.client.writeNow(Edit.put(bike(0), PLACE));
        stage.world.runFor(10 * SECONDS);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(PLACE, 1)))
                        .error())
                .isNull();
    }

    private void loseAZoneAfterFilling(boolean completely) {
        placeRanges();
        Machine recorder = stage.cluster.machines.get(3);
        recorder.drive.nearlyFull++;
        recorder.drive.full += completely ? 1 : 0;
        loseAZone();
    }

    private void placeRanges() {
        List<Machine> all = stage.cluster.machines;
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.placeHomes(all.subList(0, 3));
        stage.place(Stage.key(bike(0), PLACE), all.subList(0, 3));
        stage.place(Key.CONTROL, all.subList(3, 6));
        stage.world.runFor(5 * SECONDS);
    }

    private void loseAZone() {
        List<Machine> all = stage.cluster.machines;
        all.stream().filter(machine -> machine.zone().equals(all.get(2).zone())).forEach(machine -> machine.stop(true));
        stage.world.runFor(10 * SECONDS);
    }
}
