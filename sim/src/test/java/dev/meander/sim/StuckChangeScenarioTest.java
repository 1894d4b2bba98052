package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.Geometries;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.protocol.IndexEntries;
import dev.meander.sim.check.Name;
import dev.meander.sim.cluster.Machine;
import dev.meander.testkit.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An item's home and ground are sound, but another range that its change needs, for an entry or a piece, takes no writes. */
class StuckChangeScenarioTest {
    private static final String WAITING = "had yet to take the latest write";
    private static final Key OWN = new Key(Geo.cell(45, 0), 0);
    private static final Key FURTHER = new Key(Geo.cell(45, 10), 0);

    private final Stage stage = new Stage(1, 6, Map.of());
    private final AsyncClient client = stage.client.client;

    @Test
    void aPutIsRefusedLongAfterItsEntriesHaveLostTheirMajority() {
        putIndexed();
        afflict(IndexEntries.AREA.start(), machine -> machine.stop(true));

        ErrorCode code = errorOf(put("u2")).code();

        KnownIssue.shows("OUTCOME_UNKNOWN", () -> assertThat(code).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    @Test
    void aGetIsAnsweredWhileTheDisksOfItsEntriesAreFull() {
        putIndexed();
        afflict(IndexEntries.AREA.start(), machine -> machine.drive.nearlyFull++);
        assertThat(stage.await(client.get("bikes", "b"))).isPresent();

        assertThat(errorOf(put("u2"))).isNotNull();

        KnownIssue.shows(
                WAITING, () -> assertThat(stage.await(client.get("bikes", "b"))).isPresent());
    }

    @Test
    void aGetOfAShapeIsAnsweredWhileOtherGroundThatItCoversIsOut() {
        stage.split(OWN);
        stage.split(FURTHER);
        List<Position> ring = List.of(new Position(43, -5), new Position(43, 15), new Position(52, 5));
        stage.await(client.write(put("u1").geometry(Geometries.polygon(List.of(ring)))));
        afflict(FURTHER, machine -> machine.stop(true));
        assertThat(stage.await(client.get("bikes", "b"))).isPresent();

        assertThat(errorOf(Write.patch("bikes", "b").fields(Map.of("user", "u2"))))
                .isNotNull();

        KnownIssue.shows(
                WAITING, () -> assertThat(stage.await(client.get("bikes", "b"))).isPresent());
    }

    private void putIndexed() {
        stage.split(OWN);
        stage.split(IndexEntries.AREA.start());
        stage.await(client.createIndex("bikes", "user"));
        stage.await(client.write(put("u1")));
    }

    /** Strikes two of the three servers of the key's range, which hold nothing else of the item. */
    private void afflict(Key key, Consumer<Machine> fault) {
        List<Machine> sound = stage.cluster.machines.subList(0, 3);
        List<Machine> others = stage.cluster.machines.subList(3, 6);
        stage.place(Key.CONTROL, sound);
        DropScenarios.withoutPlanner(stage);
        stage.place(new Name("bikes", "b").stored().homeKey(), sound);
        stage.place(OWN, sound);
        stage.place(key, others);
        others.subList(0, 2).forEach(fault);
        stage.world.runFor(15 * SECONDS);
    }

    private static Write put(String user) {
        return Write.put("bikes", "b", 45, 0, new byte[0]).fields(Map.of("user", user));
    }

    private MeanderException errorOf(Write write) {
        return stage.await(client.batch(List.of(write))).getFirst().error();
    }
}
