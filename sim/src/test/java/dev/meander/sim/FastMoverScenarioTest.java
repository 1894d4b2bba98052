package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Search;
import dev.meander.geo.Key;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Items that never stay at a key for a reader's round trip, and never come back to one. They wander within one range
 * or, with six servers, go to and fro between two ranges that share no server.
 */
class FastMoverScenarioTest {
    private static final Point WEST = new Point(48.85, 2.34);
    private static final Point EAST = new Point(48.85, 2.36);
    private static final int BIKES = 6;
    private static final int STREAMS = 10;
    private static final int RESTING = 6;
    private static final long LAG = 100 * MILLIS;
    private static final Details MOVE = new Details(new Details.Patch(true, false), Map.of(), 0, List.of());

    private Stage stage;
    private SimClient far;
    private boolean moving = true;

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void aGetTakesTwoRoundTrips(int servers) {
        begin(servers);
        for (int i = 0; i < 20; i++) {
            long began = stage.world.now();
            Result result = far.readNow(Question.get(bike(i % BIKES)));
            assertThat(result.error()).isNull();
            assertThat(result.hits()).hasSize(1);
            assertThat(stage.world.now() - began).isLessThan(3 * 2 * LAG);
        }
        end();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void aSearchOfManyPagesCatchesThemInAFewRoundTrips(int servers) {
        begin(servers);
        for (int i = 0; i < 8; i++) {
            long began = stage.world.now();
            Result result = far.readNow(Question.search(stage.town.whole()));
            assertThat(result.error()).isNull();
            assertThat(result.hits()).hasSize(BIKES + RESTING);
            assertThat(stage.world.now() - began).isLessThan(5 * SECONDS);
        }
        assertThat(end().get("read.chased")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void aStreamThatWasLeftWaitingDoesNotRetraceEveryMove(int servers) {
        begin(servers);
        List<Result> results = new ArrayList<>();
        long fetches = stage.cluster.total("fetches");
        for (int i = 0; i < STREAMS; i++) {
            far.read(Question.search(stage.town.whole()).as(Kind.STREAM), new Pace(500 * MILLIS, 0), results::add);
            stage.world.runFor(37 * MILLIS);
        }
        stage.cluster.await("the streams to end", 20, () -> results.size() == STREAMS);
        assertThat(results).allSatisfy(result -> {
            assertThat(result.error()).isNull();
            assertThat(result.hits()).hasSize(BIKES + RESTING);
        });
        assertThat(stage.cluster.total("fetches") - fetches).isBetween(1L, 4L * STREAMS * BIKES);
        end();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void anExportHasThemAll(int servers) {
        begin(servers);
        Result result = far.readNow(Question.export(List.of()));
        assertThat(result.error()).isNull();
        assertThat(result.hits()).hasSize(BIKES + RESTING);
        end();
    }

    /** The server that is asked for an item also holds the ground, outside the circle, to which it has gone on. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aChaseContactsNoServerOfTheGroundOutside(int shared) {
        stage = new Stage(1, 5, Map.of("merge.after-ms", "600000"));
        Key border = new Key(Math.max(WEST.cell(), EAST.cell()) - (1L << 26), 0);
        stage.split(border);
        List<Machine> all = stage.cluster.running();
        Key west = Stage.key(bike(0), WEST);
        stage.place(west, all.subList(0, 3));
        stage.place(Stage.key(bike(0), EAST), List.of(all.get(shared), all.get(3), all.get(4)));
        for (int i = 0; i < RESTING + BIKES; i++) {
            stage.put(bike(i), new Point(WEST.lat() + i * 1e-6, WEST.lon()));
        }
        far = stage.cluster.addClient(options -> options.withPageBytes(60));
        stage.cluster.network.lag(far.computer, LAG);
        for (int i = 0; i < BIKES; i++) {
            patch(bike(i), i, 4);
        }

        int chases = 0;
        for (int i = 0; i < 12; i++) {
            var answer = far.client.search(Search.circle(WEST.lat(), WEST.lon(), 20));
            stage.cluster.await("the answer", 10, answer::isDone);
            chases += answer.join().explain().chases();
            assertThat(answer.join().explain().servers())
                    .isSubsetOf(stage.cluster.holders(stage.cluster.rangeOf(west)).stream()
                            .map(machine -> machine.host().self().getName())
                            .toList());
        }
        assertThat(chases).isPositive();
        end();
    }

    private void begin(int servers) {
        stage = new Stage(1, servers, Map.of());
        if (servers > 3) {
            Key border = new Key(Math.max(WEST.cell(), EAST.cell()) - (1L << 26), 0);
            assertThat(border.cell()).isGreaterThan(Math.min(WEST.cell(), EAST.cell()) + (1L << 26));
            stage.split(border);
            stage.moveAway(border);
        }
        for (int i = 0; i < BIKES; i++) {
            stage.put(bike(i), WEST);
        }
        for (int i = 0; i < RESTING; i++) {
            Point place = new Point(48.845 + i * 2e-3, 2.345 + i % 3 * 5e-3);
            assertThat(stage.client
                            .writeNow(new Edit(bike(BIKES + i), place, 100, Change.Condition.NONE))
                            .error())
                    .isNull();
        }
        far = stage.cluster.addClient(options -> options.withPageBytes(60));
        far.readNow(Question.search(stage.town.whole()));
        stage.cluster.network.lag(far.computer, LAG);
        for (int i = 0; i < BIKES; i++) {
            far.readNow(Question.get(bike(i)));
        }
        for (int i = 0; i < BIKES; i++) {
            patch(bike(i), i, 2);
        }
        stage.world.runFor(SECONDS);
    }

    /** Goes east once in every {@code period} steps. */
    private void patch(Name name, int step, int period) {
        Point side = step % period == 0 ? EAST : WEST;
        int row = step / 64;
        Point place = new Point(side.lat() + row * 2e-7, side.lon() + step % 64 * 2e-7);
        stage.client.write(List.of(new Edit(name, place, 0, Change.Condition.NONE, MOVE)), outcomes -> {
            assertThat(outcomes.getFirst().error()).isNull();
            if (moving) {
                stage.world.after(20 * MILLIS, () -> patch(name, step + 1, period));
            }
        });
    }

    private Map<String, Long> end() {
        moving = false;
        stage.cluster.network.lag(far.computer, 0);
        stage.world.runFor(SECONDS);
        return stage.finish();
    }
}
