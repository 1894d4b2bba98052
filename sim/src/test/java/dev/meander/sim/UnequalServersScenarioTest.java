package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.meander.client.ErrorCode;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.server.home.state.KeySegment;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.testkit.KnownIssue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every replica must hold what its leader admits, and one server has far less memory than the others. */
class UnequalServersScenarioTest {
    private static final Map<String, String> SETTINGS =
            Map.of("keys.retention-ms", "60000", "repair.after-ms", "600000");
    private static final long SMALL_BYTES = 2 << 20;
    private static final Point HERE = new Point(1, 2);
    private static final Key HOME = new Name("lockers", "l0").stored().homeKey();

    /** An add's receipt has the item's fields, which these make 1.3 KB. */
    private static final Map<String, Object> FIELDS = new HashMap<>();

    static {
        IntStream.range(0, 15).forEach(i -> FIELDS.put("attribute_of_the_locker_" + i, "x".repeat(60)));
    }

    private Stage stage = new Stage(1, 3, SETTINGS);

    @Test
    void theSmallestReplicaOfAHomeStopsItsKeyedWrites() {
        Machine small = makeSmall(new Settings(with("memory.mb", "2")));
        int saved = 0;
        for (Outcome last = null; saved < 2000 && (last == null || last.saved()); saved++) {
            leadElsewhere(HOME, small);
            last = write(List.of(add(0, saved))).getFirst();
        }

        assertThat(1300L * saved).isBetween(SMALL_BYTES / 8, SMALL_BYTES / 3);
        assertThat(write(List.of(Write.patch("lockers", "l0").add("taken", 1)))).allMatch(Outcome::saved);
        small.stop(true);
        stage.world.runFor(3 * SECONDS);
        assertThat(write(List.of(add(0, -1)))).allMatch(Outcome::saved);
    }

    @Test
    void aServerThatCatchesUpWithTooManyReceiptsKeepsThemOnTheDiskAndLosesNone() {
        Machine small = makeSmall(new Settings(with("memory.mb", "2")));
        small.stop(false);
        List<Write> adds =
                IntStream.range(0, 4000).mapToObj(i -> add(i % 200, i)).toList();
        assertThat(write(adds)).allMatch(Outcome::saved);

        for (int start = 0; start < 2; start++) {
            small.start();
            stage.rest();
            stage.cluster
                    .ranges(Span.HOMES)
                    .forEach(home -> leadElsewhere(Wire.span(home).start(), small));
            stage.world.runFor(SECONDS);
            // The planner may have given it one of the three homes back.
            assertThat(small.node().memoryUse().usedBytes()).isLessThan(1300L * adds.size() / 2);
            small.stop(true);
        }
        small.start();
        stage.rest();
        Span first = Wire.span(stage.cluster.rangeOf(HOME));
        leadElsewhere(HOME, small);
        stage.split(new Key((first.start().cell() + first.end().cell()) >>> 1, 0));
        stage.cluster.ranges(Span.HOMES).forEach(home -> {
            stage.lead(Wire.span(home).start(), small);
            assertThat(write(adds.stream().limit(400).toList())).allMatch(Outcome::replayed);
        });

        stage.world.runFor(120 * SECONDS);
        assertThat(small.drive.image.rows(Span.HOMES).keySet()).noneMatch(row -> KeySegment.isSegment(row.name));
    }

    @Test
    void aHomeSplitsByItsReceiptsUnlessTheyAreOfOneItem() {
        stage = new Stage(1, 3, with("range.max-bytes", "200000"));
        int homes = stage.cluster.ranges(Span.HOMES).size();
        write(IntStream.range(0, 300)
                .mapToObj(i -> Write.put("lockers", "l" + i, 1, 2, new byte[0]))
                .toList());
        IntStream.range(0, 300).forEach(i -> write(List.of(add(0, i))));
        stage.rest();
        assertThat(stage.cluster.ranges(Span.HOMES)).hasSize(homes);

        List<Write> adds =
                IntStream.range(300, 1800).mapToObj(i -> add(i % 300, i)).toList();
        assertThat(write(adds)).allMatch(Outcome::saved);
        stage.world.runFor(5 * SECONDS);
        assertThat(stage.cluster.ranges(Span.HOMES)).hasSizeGreaterThan(2 * homes);
        assertThat(write(adds)).allMatch(Outcome::replayed);
    }

    @Test
    void theSmallestReplicaOfTheGroundStopsItsMoves() {
        long heapBytes = 4 << 20;
        stage = new Stage(1, 3, with("notes.retention-ms", "120000"));
        Machine small = makeSmall(new Settings(with("notes.retention-ms", "120000"), new Heap(heapBytes)));
        IntFunction<List<Write>> moves = round -> IntStream.range(0, 20)
                .mapToObj(i -> Write.put("bikes", i + "x".repeat(500), 1, 2 + round * 1e-4, new byte[0]))
                .toList();
        List<Outcome> outcomes = List.of();
        for (int round = 0; round < 300 && outcomes.stream().allMatch(Outcome::saved); round++) {
            leadElsewhere(new Key(HERE.cell(), 0), small);
            outcomes = write(moves.apply(round));
            stage.world.runFor(50 * MILLIS);
        }

        assertThat(outcomes)
                .anyMatch(each -> each.error() != null && each.error().code() == ErrorCode.OVERLOADED);
        assertThat(small.node().groundReplicas().stream()
                        .mapToLong(replica -> replica.state().noteBytes())
                        .sum())
                .isLessThan(heapBytes / 2);
    }

    @Test
    void aLeaderThatHasCaughtUpWithMoreReceiptsThanItsHeapHoldsAnswersRepeats() {
        Machine small = makeSmall(new Settings(with("memory.mb", "2"), new Heap(4 << 20)));
        small.stop(false);
        List<Write> adds = IntStream.range(0, 1500).mapToObj(i -> add(0, i)).toList();
        Lists.partition(adds, 100).forEach(part -> assertThat(write(part)).allMatch(Outcome::saved));
        small.start();
        stage.rest();
        DropScenarios.withoutPlanner(stage);
        stage.lead(HOME, small);

        Outcome repeat = write(adds.subList(0, 1)).getFirst();

        KnownIssue.shows(
                "still reading its request keys",
                () -> assertThat(repeat.error()).isNull());
    }

    private Machine makeSmall(Settings settings) {
        Machine small = stage.cluster.machines.getLast();
        small.stop(false);
        small.configure(settings);
        small.start();
        stage.rest();
        return small;
    }

    private void leadElsewhere(Key key, Machine small) {
        if (stage.leader(key).equals(small)) {
            stage.lead(key, stage.cluster.machines.getFirst());
        }
    }

    private static Map<String, String> with(String setting, String value) {
        Map<String, String> all = new HashMap<>(SETTINGS);
        all.put(setting, value);
        return all;
    }

    private static Write add(int locker, int key) {
        return Write.patch("lockers", "l" + locker)
                .at(HERE.lat(), HERE.lon())
                .upsert()
                .fields(FIELDS)
                .add("taken", 1)
                .key("k" + key);
    }

    private List<Outcome> write(List<Write> writes) {
        return stage.await(stage.client.client.batch(writes));
    }
}
