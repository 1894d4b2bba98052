package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.ground.KeptRows;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.RaftMessage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server's disk is below its reserve, and its ranges go on. */
class FullFollowerScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final int CRATES = 300;
    private static final int CRATE_BYTES = 140_000;
    private static final int BIKES = 40;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesAndDeletesGoOnBesideIt(boolean dead) {
        Stage stage = new Stage(1, 3, Map.of("merge.after-ms", "600000"));
        stage.split(new Key(Math.max(PARIS.cell(), SYDNEY.cell()), 0));
        for (int i = 0; i < CRATES; i++) {
            Edit crate = new Edit(bike(i), PARIS, CRATE_BYTES, Condition.NONE);
            assertThat(stage.client.writeNow(crate).error()).isNull();
        }
        stage.put(bike(CRATES), PARIS);
        Machine full = stage.cluster.machines.getLast();
        full.drive.nearlyFull++;
        stage.world.runFor(5 * SECONDS);
        if (dead) {
            full.stop(true);
            stage.world.runFor(5 * SECONDS);
        }

        for (int i = 0; i < CRATES; i++) {
            stage.put(bike(i), SYDNEY);
            stage.world.runFor(SECONDS / 100);
        }
        Edit delete = new Edit(bike(CRATES), null, 0, Condition.NONE);
        assertThat(stage.client.writeNow(delete).error()).isNull();

        stage.world.runFor(5 * SECONDS);
        assertThat(stage.cluster
                        .machines
                        .getFirst()
                        .drive
                        .image
                        .rows(Span.GROUND)
                        .keySet())
                .filteredOn(row -> KeptRows.isKept(row.name))
                .as("a row for each move")
                .hasSize(CRATES);
    }

    /** Without its peers it is the last copy, whose kept rows a recovery may need. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoSpaceItsKeptRowsExpireUnlessItIsAlone(boolean alone) {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(BIKES);
        Machine full = stage.cluster.machines.getLast();
        full.drive.full++;
        stage.world.runFor(25 * SECONDS);
        assertThat(full.drive.mayGiveUpRows).isFalse();
        stage.world.runFor(15 * SECONDS);
        assertThat(full.drive.mayGiveUpRows).isTrue();

        if (alone) {
            stage.cluster.machines.subList(0, 2).forEach(peer -> peer.stop(true));
        }
        stage.world.runFor(5 * SECONDS);
        full.drive.mayGiveUpRows = false;
        stage.world.runFor(40 * SECONDS);
        assertThat(full.drive.mayGiveUpRows).isEqualTo(!alone);
    }

    /** The puts that it has no room for stand before the deletes in its leader's log. */
    @Test
    void itLogsNothingThatItCouldNotRetireAndDeletesReachItAsACopy() {
        Stage stage = new Stage(1, 3, Map.of());
        Machine full = stage.cluster.machines.getLast();
        for (int i = 0; i < 20; i++) {
            if (i == 10) {
                stage.rest();
                assertThat(full.host().hasCaughtUp()).isTrue();
                full.drive.nearlyFull++;
                full.drive.belowHalfTheReserve = true;
                stage.world.runFor(5 * SECONDS);
                full.drive.freeBytes = 2 * CRATE_BYTES;
            }
            Edit crate = new Edit(bike(i), PARIS, CRATE_BYTES, Condition.NONE);
            assertThat(stage.client.writeNow(crate).error()).isNull();
        }
        stage.world.runFor(5 * SECONDS);
        assertThat(cratesOn(full)).isEqualTo(10);
        assertThat(full.host().hasCaughtUp()).isFalse();

        for (int i = 0; i < 20; i++) {
            assertThat(stage.client
                            .writeNow(new Edit(bike(i), null, 0, Condition.NONE))
                            .error())
                    .isNull();
        }
        stage.world.runFor(10 * SECONDS);

        assertThat(cratesOn(full)).isZero();
        full.drive.freeBytes += 100 * CRATE_BYTES;
        full.drive.belowHalfTheReserve = false;
        stage.world.runFor(10 * SECONDS);
        assertThat(full.host().hasCaughtUp()).isTrue();
    }

    private static long cratesOn(Machine machine) {
        return machine.drive.image.rows(Span.GROUND).values().stream()
                .filter(row -> row.length >= CRATE_BYTES)
                .count();
    }

    /** A fourth server could take its place. */
    @Test
    void belowHalfOfItsReserveItCatchesUpOrIsReplaced() {
        Stage stage = new Stage(1, 4, Map.of("raft.log-keep-bytes", "0"));
        stage.put(bike(0), stage.town.place());
        stage.rest();
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(Stage.key(bike(0), stage.town.place())));
        Machine full = holders.getLast();
        full.drive.nearlyFull++;
        full.drive.belowHalfTheReserve = true;
        stage.world.runFor(5 * SECONDS);
        full.stop(true);
        stage.world.runFor(5 * SECONDS);
        stage.populate(BIKES);
        stage.world.runFor(10 * SECONDS);
        full.start();
        stage.world.runFor(300 * SECONDS);

        holders.getFirst().stop(true);
        stage.world.runFor(5 * SECONDS);
        SimClient.Result found = stage.client.readNow(Question.search(stage.town.whole()));

        assertThat(found.error()).as("the search").isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsGoOnWhenItIsBehindAndTheLeaderDies(boolean ofHome) {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), PARIS);
        stage.rest();
        Machine full = stage.cluster.machines.getLast();
        full.drive.nearlyFull++;
        full.drive.belowHalfTheReserve = true;
        stage.world.runFor(5 * SECONDS);
        full.drive.freeBytes = 0;
        stage.put(bike(0), SYDNEY);
        stage.world.runFor(8 * SECONDS);

        ItemName name =
                ItemName.of(bike(0).layer().getBytes(UTF_8), bike(0).id().getBytes(UTF_8));
        stage.leader(ofHome ? name.homeKey() : Stage.key(bike(0), SYDNEY)).stop(true);
        stage.world.runFor(4 * SECONDS);

        for (Question question : List.of(Question.search(new Area.Circle(SYDNEY, 100)), Question.get(bike(0)))) {
            SimClient.Result found = stage.client.readNow(question);
            assertThat(found.error()).isNull();
            assertThat(found.hits()).hasSize(1);
        }
        var _ = stage.cluster.history.check();
    }

    /** The control range is not behind on the full server, so it has a leader to ask. */
    @Test
    void statusSaysThatOnlyItsWritesFailThen() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), PARIS);
        stage.rest();
        Machine full = stage.cluster.machines.getLast();
        full.drive.nearlyFull++;
        full.drive.belowHalfTheReserve = true;
        stage.world.runFor(5 * SECONDS);
        full.drive.freeBytes = CRATE_BYTES;
        stage.save(new Edit(bike(0), SYDNEY, CRATE_BYTES, Condition.NONE));
        stage.world.runFor(8 * SECONDS);
        Machine leader = stage.leader(Stage.key(bike(0), SYDNEY));
        leader.stop(true);
        stage.world.runFor(15 * SECONDS);

        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(SYDNEY, 100)))
                        .hits())
                .hasSize(1);
        assertThat(stage.client.writeNow(Edit.put(bike(0), SYDNEY)).error()).isNotNull();
        assertThat(stage.problems())
                .noneMatch(problem -> problem.contains("queries and writes fail"))
                .anyMatch(problem -> problem.startsWith("Ranges that answer searches and gets, but"));

        leader.start();
        stage.world.runFor(15 * SECONDS);
        assertThat(stage.problems()).noneMatch(problem -> problem.contains("commit"));
    }

    /** The successor has the write in its log, and cannot tell whether it was acknowledged. */
    @Test
    void searchesGoOnWhenItIsBehindAndTheLeaderDiesAmidAWrite() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), PARIS);
        stage.rest();
        Machine full = stage.cluster.machines.getLast();
        full.drive.nearlyFull++;
        full.drive.belowHalfTheReserve = true;
        stage.world.runFor(5 * SECONDS);
        full.drive.freeBytes = 0;
        Key key = Stage.key(bike(0), PARIS);
        Machine leader = stage.leader(key);
        long range = stage.cluster.rangeOf(key).getId();
        leader.drive.syncNanos = SECONDS;
        boolean[] logged = {false};
        var _ = stage.cluster.network.tap((_, _, message) -> logged[0] |= message.getPeer().getRaftList().stream()
                .anyMatch(raft -> raft.getRange() == range && raft.getType() == RaftMessage.Type.APPEND_REPLY));
        stage.client.write(List.of(new Edit(bike(1), PARIS, 10, Condition.NONE)), _ -> {});
        stage.cluster.await("the entry", 5, () -> logged[0]);
        leader.stop(true);
        stage.world.runFor(4 * SECONDS);

        SimClient.Result found = stage.client.readNow(Question.search(new Area.Circle(PARIS, 100)));
        KnownIssue.shows(
                "the search", () -> assertThat(found.error()).as("the search").isNull());
    }
}
