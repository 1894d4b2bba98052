package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.ErrorCode;
import dev.meander.client.Geometries;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Geometry;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.check.Shaping;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShapeScenarioTest {
    private static final Name COUNTRY = new Name("zones", "country");

    /** From west to east. Each is in a range of its own. */
    private static final List<Point> PLACES =
            IntStream.range(0, 8).mapToObj(i -> new Point(45, 2 * i)).toList();

    /** The first has the first five places, and the second the last five. */
    private static final Edit WEST = shape(-3, 11);

    private static final Edit EAST = shape(3, 17);

    @Test
    void aLookupAsksOneRangeThoughThatWasSplitOffAfterTheShapeCame() {
        Stage stage = new Stage(1, 6, Map.of());
        stage.save(WEST);
        split(stage);

        assertThat(found(stage)).containsExactly(1, 1, 1, 1, 1, 0, 0, 0);
        for (Point place : PLACES) {
            assertThat(stage.await(stage.client.client.containing(Search.point(place.lat(), place.lon())))
                            .explain()
                            .requests())
                    .isOne();
        }
        stage.finish();
    }

    /** The checks at the end judge each lookup, and find any piece that is missing or left over. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aChangeIsFinishedWheneverItsHomesLeaderLosesPower(long seed) {
        Stage stage = new Stage(seed, 5, Map.of());
        split(stage);
        List<Edit> edits = List.of(
                WEST, EAST, Edit.put(COUNTRY, PLACES.getFirst()), EAST, new Edit(COUNTRY, null, 0, Condition.NONE));
        for (int round = 0; round < 2 * edits.size(); round++) {
            Machine leader = stage.leader(COUNTRY.stored().homeKey());
            boolean[] ended = {false};
            stage.client.write(List.of(edits.get(round % edits.size())), _ -> ended[0] = true);
            long lossNanos = stage.world.now() + stage.world.between(2 * MILLIS, 40 * MILLIS);
            while (stage.world.now() < lossNanos) {
                PLACES.forEach(place -> stage.client.read(lookup(place), SimClient.Pace.EAGER, _ -> {}));
                stage.world.runFor(MILLIS);
            }
            leader.stop(true);
            stage.cluster.await("the write", 30, () -> ended[0]);
            assertThat(found(stage)).hasSameSizeAs(PLACES);
            leader.start();
            stage.rest();
        }
        assertThat(stage.finish().get("changes_resumed")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lostGroundIsAnErrorUntilARecoveryHasMadeItsPiecesAnew(long seed) {
        Stage stage = new Stage(seed, 6, Map.of());
        split(stage);
        stage.save(WEST);
        Point lost = PLACES.getFirst();
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(new Key(lost.cell(), 0)));
        List<Machine> others = stage.cluster.running().stream()
                .filter(machine -> !holders.contains(machine))
                .toList();
        stage.place(Stage.key(COUNTRY, requireNonNull(WEST.place())), others);
        stage.place(new Key(lost.cell(), 0), holders);
        holders.forEach(machine -> machine.stop(true));
        stage.world.runFor(8 * SECONDS);

        assertThat(requireNonNull(stage.client.readNow(lookup(lost)).error()).code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(requireNonNull(stage.client.writeNow(WEST).error()).code()).isEqualTo(ErrorCode.UNAVAILABLE);

        holders.forEach(Machine::wipe);
        holders.forEach(Machine::start);
        new Operator(stage.cluster).recover();
        assertThat(found(stage)).containsExactly(1, 1, 1, 1, 1, 0, 0, 0);
        stage.finish();
    }

    @Test
    void aRecoveryThatIsKilledAmidItsRebuildOfThePiecesGivesNoWrongAnswer() {
        Stage stage = new Stage(1, 3, Map.of());
        split(stage);
        stage.save(WEST);
        List<Integer> before = found(stage);
        for (Machine lost : stage.cluster.machines.subList(1, 3)) {
            lost.stop(true);
            lost.wipe();
            lost.start();
        }
        List<Message> steps = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            if (message.getRecovery().getScan().getShapes()) {
                steps.add(message);
            }
            return message;
        });
        Operator.Run run = new Operator(stage.cluster).begin(true);
        stage.runExactlyUntil("the old pieces to have gone", 120, () -> !steps.isEmpty());
        run.interrupt();
        stage.world.runFor(SECONDS);
        assertThat(stage.client.readNow(lookup(PLACES.getFirst())).error()).isNotNull();

        new Operator(stage.cluster).recover();
        assertThat(found(stage)).isEqualTo(before);
    }

    /** The last longitude of a square is moved: so that two edges cross, off the globe, or out of the stored cover. */
    @ParameterizedTest
    @CsvSource({"2.4, cross", "1e300, longitude", "-60, cover"})
    void anOutlineThatIsNoPolygonIsRefused(double lon, String cause) {
        Stage stage = new Stage(1, 3, Map.of());
        byte[] bytes = Geometry.polygon(List.of(List.of(
                        new Position(48, 2), new Position(48, 2.1), new Position(48.2, 2.1), new Position(48.1, 2))))
                .encoded();
        ByteBuffer.wrap(bytes).putDouble(bytes.length - Double.BYTES, lon);
        Write put = Write.put("zones", "z", 48, 2, new byte[0]).geometry(Geometry.decode(bytes));

        assertThatThrownBy(() -> stage.await(stage.client.client.write(put)))
                .cause()
                .isInstanceOfSatisfying(
                        MeanderException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.INVALID))
                .hasMessageContaining(cause);
        stage.finish();
    }

    /** No range lists so many layers. A lookup fails, or finds all, wherever the first recovery is interrupted. */
    @ParameterizedTest
    @ValueSource(longs = {0, 15, 30, 60})
    void shapesOfVeryManyLayersOutlastARecoveryThatIsInterruptedAmidTheirRebuild(long millis) {
        Stage stage = new Stage(1, 3, Map.of());
        Geometry outline =
                Geometries.polygon(List.of(List.of(new Position(1, 1), new Position(1, 1.01), new Position(1.01, 1))));
        List<Write> fences = IntStream.range(0, 300)
                .mapToObj(i -> Write.put("trip-" + i, "fence", outline, new byte[0]))
                .toList();
        assertThat(stage.await(stage.client.client.batch(fences))).allMatch(Outcome::saved);
        stage.world.runFor(2 * SECONDS);
        assertThat(stage.await(stage.client.client.anyIsShape(List.of()))).isTrue();
        for (Machine machine : stage.cluster.machines.subList(0, 2)) {
            machine.stop(true);
            machine.wipe();
        }
        stage.cluster.machines.subList(0, 2).forEach(Machine::start);
        stage.world.runFor(8 * SECONDS);

        Operator.Run run = new Operator(stage.cluster).begin(true);
        stage.runExactlyUntil("the rebuild", 120, () -> run.hasSaid("Holding writes, and rebuilding"));
        stage.world.runFor(millis * MILLIS);
        run.interrupt();
        Search inside = Search.point(1.002, 1.002);
        int found = stage.await(stage.client
                .client
                .containing(inside)
                .handle((result, error) -> error == null ? result.items().size() : -1));
        assertThat(found).isIn(-1, 300);

        new Operator(stage.cluster).recover();
        assertThat(stage.await(stage.client.client.containing(inside)).items()).hasSize(300);
    }

    private static Edit shape(double west, double east) {
        Point middle = new Point(45, (west + east) / 2);
        Area.Triangle triangle =
                new Area.Triangle(new Point(43, west), new Point(43, east), new Point(52, middle.lon()));
        Shaping outline = new Shaping(Shaping.Outline.of(List.of(triangle)), false, List.of(), List.of());
        return new Edit(COUNTRY, middle, 0, Condition.NONE, Details.NONE.with(outline));
    }

    private static void split(Stage stage) {
        PLACES.forEach(place -> stage.split(new Key(place.cell(), 0)));
        stage.world.runFor(3 * SECONDS);
    }

    private static Question lookup(Point place) {
        return Question.search(new Area.Circle(place, 0)).as(Kind.CONTAINING);
    }

    /** How many shapes each place is in. */
    private static List<Integer> found(Stage stage) {
        return PLACES.stream()
                .map(place -> {
                    SimClient.Result result = stage.client.readNow(lookup(place));
                    assertThat(result.error()).isNull();
                    return result.hits().size();
                })
                .toList();
    }
}
