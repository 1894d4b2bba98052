package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.ItemChange;
import dev.meander.client.Lookup;
import dev.meander.client.LookupPage;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Clause;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks at the end judge each lookup against the history, and compare the entries on the disks with the items. */
class LookupScenarioTest {
    private static final Point WEST = new Point(45, 0);
    private static final Point EAST = new Point(45, 10);

    @Test
    void aLookupAsksOneRangeOfTheIndexAndThoseOfItsItem() {
        Stage stage = new Stage(1, 12, Map.of("range.max-items", "20"));
        IntStream.range(0, 200).forEach(i -> stage.save(put(bike(i), stage.town.place(), "u" + i)));
        index(stage);
        stage.rest();
        Lookup lookup = Lookup.in("bikes").where("s=u17");
        stage.await(stage.client.client.lookUp(lookup));

        LookupPage page = stage.await(stage.client.client.lookUp(lookup));

        assertThat(page.items()).map(Name::of).containsExactly(bike(17));
        assertThat(page.explain().ranges()).hasSize(1);
        assertThat(page.explain().requests() - page.explain().hedges()).isEqualTo(2);

        stage.save(put(bike(17), EAST, "u17"));
        page = stage.await(stage.client.client.lookUp(lookup));

        assertThat(page.items()).map(Name::of).containsExactly(bike(17));
        // Now also the item's home, and its new ground unless the home still has the change.
        assertThat(page.explain().requests() - page.explain().hedges()).isBetween(3, 4);
        stage.finish();
    }

    @Test
    void aWriteThatKeepsTheValueWritesNoEntry() {
        Stage stage = splitStage(1, 3);
        index(stage);
        stage.save(put(bike(1), WEST, "u1"));

        stage.save(put(bike(1), new Point(45.001, 0), "u1"));
        stage.save(put(bike(1), EAST, "u1"));
        stage.save(patch(bike(1), WEST, Map.of()));
        stage.save(patch(bike(1), EAST, Map.of("s", Optional.of("u1"), "n", Optional.of(1.0))));

        assertThat(found(stage, "u1")).containsExactly(bike(1));
        assertThat(stage.finish()).containsEntry("index_entries_written", 1L);
    }

    @Test
    void eachKindOfWriteMovesTheEntry() {
        Stage stage = splitStage(1, 3);
        index(stage);
        stage.client.load(List.of(put(bike(1), WEST, "u1"), put(bike(2), WEST, "u1")), _ -> {});
        stage.world.runFor(SECONDS);
        assertThat(found(stage, "u1")).hasSize(2);

        for (Edit edit : changes(bike(1))) {
            stage.save(edit);
            List.of("u1", "u2", "u3").forEach(user -> found(stage, user));
        }
        Details fleeting = new Details(null, Map.of("s", Optional.of("u3")), 500, List.of());
        stage.save(new Edit(bike(3), EAST, 0, Condition.NONE, fleeting));
        stage.world.runFor(6 * SECONDS);

        assertThat(stage.finish()).containsEntry("check.entries", 1L).containsEntry("check.stale-entries", 0L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aChangeLeavesNoStaleEntryWheneverItsHomesLeaderLosesPower(long seed) {
        Stage stage = splitStage(seed, 5);
        index(stage);
        for (int round = 0; round < 16; round++) {
            stage.save(put(bike(round), WEST, "u1"));
            Machine leader = stage.leader(bike(round).stored().homeKey());
            boolean[] ended = {false};
            List<Edit> edits = changes(bike(round));
            stage.client.write(List.of(edits.get(round % edits.size())), _ -> ended[0] = true);
            long written = entriesWritten(leader);
            while (!ended[0] && entriesWritten(leader) == written) {
                stage.world.runFor(MILLIS / 10);
            }
            stage.world.runFor(stage.world.between(1, 3 * MILLIS));
            leader.stop(true);
            stage.cluster.await("the write", 30, () -> ended[0]);
            leader.start();
            stage.rest();
            List.of("u1", "u2", "u3").forEach(user -> found(stage, user));
        }
        assertThat(stage.finish())
                .containsEntry("check.stale-entries", 0L)
                .hasEntrySatisfying(
                        "changes_resumed", count -> assertThat(count).isPositive());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aBuildAmidWritesIsWholeWhenItIsReady(long seed) {
        Stage stage = splitStage(seed, 5);
        IntStream.range(0, 150).forEach(i -> stage.save(put(bike(i), WEST, "u1")));
        boolean[] ready = {false};
        IntStream.range(0, 30).forEach(i -> keepMoving(stage, bike(i), ready));

        index(stage);
        ready[0] = true;

        assertThat(found(stage, "u1")).hasSize(150);
        assertThat(stage.finish()).containsEntry("check.stale-entries", 0L);
    }

    @Test
    void aFrequentValueIsSplitOverRangesAndEachPageAsksFew() {
        Stage stage = new Stage(1, 6, Map.of("range.max-items", "30"));
        index(stage);
        IntStream.range(0, 300).forEach(i -> stage.save(put(bike(i), stage.town.place(), "u1")));
        stage.rest();

        LookupPage page = stage.await(
                stage.client.client.lookUp(Lookup.in("bikes").where("s=u1").limit(5)));

        assertThat(stage.cluster.ranges(IndexEntries.AREA)).hasSizeGreaterThanOrEqualTo(10);
        assertThat(page.items()).hasSize(5);
        assertThat(page.explain().ranges()).hasSizeLessThanOrEqualTo(2);
        assertThat(found(stage, "u1")).hasSize(300);
        stage.finish();
    }

    @Test
    void aClientThatHasUsedAnIndexIsRefusedOnceItIsRemoved() {
        Stage stage = splitStage(1, 3);
        index(stage);
        stage.save(put(bike(1), WEST, "u1"));
        assertThat(found(stage, "u1")).hasSize(1);

        assertThat(stage.await(stage.client.client.dropIndex("bikes", "s"))).isTrue();

        assertThat(errorOf(stage, "u1")).isEqualTo(ErrorCode.INVALID);
        assertThat(stage.finish()).containsEntry("check.stale-entries", 0L);
    }

    @Test
    void noHomeStopsKeepingAnIndexWhileTheGroundServesIt() {
        Stage stage = splitStage(1, 3);
        Name told = bikesAtHome(stage, IndexEntries.KEEPER).findFirst().orElseThrow();
        index(stage);
        stage.save(put(bike(1000), WEST, "u1"));
        assertThat(found(stage, "u1")).hasSize(1);
        stage.lead(IndexEntries.KEEPER, stage.cluster.machines.get(0));
        stage.lead(IndexEntries.AREA.start(), stage.cluster.machines.get(1));
        stage.cluster.network.setCensor(message -> message.hasDropStep() ? spoilt(message) : message);

        var removal = stage.client.client.dropIndex("bikes", "s");
        stage.world.runFor(200 * MILLIS);
        stage.save(put(told, WEST, "u1"));
        SimClient.Result result = stage.client.readNow(lookup("u1"));

        assertThat(removal).isNotDone();
        assertThat(result.error() != null || result.hits().size() == 2).isTrue();
        stage.cluster.network.setCensor(message -> message);
        stage.finish();
    }

    @Test
    void aMergeWithGroundThatHasHeardOfNoIndexLeavesItOpen() {
        Stage stage = splitStage(1, 3);
        index(stage);
        stage.save(put(bike(1), WEST, "u1"));
        stage.cluster.await("a merge", 60, () -> {
            stage.cluster.order(Order.newBuilder()
                    .setRange(
                            stage.cluster.ranges(Span.GROUND).reversed().get(1).getId())
                    .setMerge(stage.cluster.rangeOf(IndexEntries.AREA.start()).getId()));
            return !Wire.span(stage.cluster.rangeOf(IndexEntries.AREA.start()))
                    .start()
                    .equals(IndexEntries.AREA.start());
        });

        assertThat(found(stage, "u1")).hasSize(1);
        stage.finish();
    }

    @Test
    void aDropOfTheLayerErasesItsEntriesAndKeepsTheIndex() {
        Stage stage = splitStage(1, 3);
        index(stage);
        List<Name> bikes = List.of(bike(1), bike(2));
        bikes.forEach(name -> stage.save(put(name, WEST, "u1")));

        stage.client.drop(bikes, () -> {});
        stage.cluster.await("the drop", 10, () -> stage.client.running() == 0);
        stage.save(put(bike(1), WEST, "u1"));

        assertThat(found(stage, "u1")).containsExactly(bike(1));
        assertThat(stage.finish()).containsEntry("check.stale-entries", 0L);
    }

    /** The checks at the end search everywhere. */
    @Test
    void entriesAreInNoFeedOrSearch() {
        Stage stage = new Stage(1, 3, Map.of());
        index(stage);
        String cursor =
                stage.await(stage.client.client.changes(Feed.ofAllLayers())).cursor();
        stage.save(put(bike(1), WEST, "u1"));
        stage.save(put(bike(1), WEST, "u2"));
        stage.world.runFor(SECONDS);

        assertThat(stage.await(stage.client.client.changes(Feed.ofAllLayers().after(cursor)))
                        .changes())
                .map(ItemChange::layer)
                .containsExactly("bikes", "bikes");
        assertThat(stage.await(stage.client.client.layers())).isEqualTo(Map.of("bikes", 1L));
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lostEntriesAreAnErrorUntilARecoveryHasBuiltThemAnew(long seed) {
        Stage stage = splitStage(seed, 6);
        index(stage);
        IntStream.range(0, 20).forEach(i -> stage.save(put(bike(i), WEST, "u1")));
        assertThat(found(stage, "u1")).hasSize(20);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(IndexEntries.AREA.start()));
        List<Machine> others = stage.cluster.running().stream()
                .filter(machine -> !holders.contains(machine))
                .toList();
        stage.place(new Key(WEST.cell(), 0), others);
        stage.place(IndexEntries.AREA.start(), holders);
        holders.forEach(machine -> machine.stop(true));
        stage.world.runFor(8 * SECONDS);
        assertThat(errorOf(stage, "u1")).isEqualTo(ErrorCode.UNAVAILABLE);

        holders.forEach(Machine::wipe);
        holders.forEach(Machine::start);
        new Operator(stage.cluster).recover();
        index(stage);

        assertThat(found(stage, "u1")).hasSize(20);
        stage.finish();
    }

    @Test
    void whileTheEntriesAreOutOnlyTheWritesThatNeedThemAreRefused() {
        Stage stage = splitStage(1, 6);
        index(stage);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(IndexEntries.AREA.start()));
        List<Machine> others = stage.cluster.running().stream()
                .filter(machine -> !holders.contains(machine))
                .toList();
        Key home = bike(1).stored().homeKey();
        List<Name> bikes = bikesAtHome(stage, home).limit(3).toList();
        bikes.subList(0, 2).forEach(name -> stage.save(put(name, WEST, "u1")));
        stage.place(home, others);
        stage.place(new Key(WEST.cell(), 0), others);
        stage.place(IndexEntries.AREA.start(), holders);
        holders.subList(0, 2).forEach(machine -> machine.stop(true));
        stage.world.runFor(8 * SECONDS);

        assertThat(errorOf(stage, put(bikes.get(2), WEST, "u1"))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(errorOf(stage, patch(bikes.get(0), WEST, Map.of("s", Optional.of("u2")))))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        // Only the ground could tell that the first such put changes the value.
        assertThat(errorOf(stage, put(bikes.get(0), WEST, "u2"))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(errorOf(stage, put(bikes.get(1), WEST, "u2"))).isEqualTo(ErrorCode.UNAVAILABLE);
        stage.save(put(bikes.get(1), WEST, "u1"));

        holders.subList(0, 2).forEach(Machine::start);
        stage.finish();
    }

    /** West, east and the entries each have a range. */
    private static Stage splitStage(long seed, int servers) {
        Stage stage = new Stage(seed, servers, Map.of());
        List.of(new Key(WEST.cell(), 0), new Key(EAST.cell(), 0), IndexEntries.AREA.start())
                .forEach(stage::split);
        stage.world.runFor(3 * SECONDS);
        return stage;
    }

    /** Each has another value than the one before, and half of them change the range. The last leaves no item. */
    private static List<Edit> changes(Name name) {
        return List.of(
                put(name, WEST, "u2"),
                put(name, EAST, "u3"),
                patch(name, WEST, Map.of("s", Optional.of("u1"))),
                patch(name, WEST, Map.of("s", Optional.empty())),
                patch(name, WEST, Map.of("s", Optional.of("u2"))),
                Edit.put(name, EAST),
                put(name, EAST, "u3"),
                new Edit(name, null, 0, Condition.NONE));
    }

    private static long entriesWritten(Machine machine) {
        return machine.node().counters().getOrDefault("index_entries_written", 0L);
    }

    private static void keepMoving(Stage stage, Name name, boolean[] stopped) {
        if (!stopped[0]) {
            Point place = stage.world.pick(List.of(WEST, EAST));
            Edit move = stage.world.chance(0.5) ? put(name, place, "u1") : patch(name, place, Map.of());
            stage.client.write(List.of(move), _ -> keepMoving(stage, name, stopped));
        }
    }

    /** No range takes a step of an index for the first key of the ground. */
    private static Message spoilt(Message message) {
        Message.Builder spoilt = message.toBuilder();
        spoilt.getDropStepBuilder().clearKey();
        return spoilt.build();
    }

    private static Stream<Name> bikesAtHome(Stage stage, Key home) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(Stage::bike)
                .filter(name -> Wire.span(stage.cluster.rangeOf(home))
                        .contains(name.stored().homeKey()));
    }

    private static Edit put(Name name, Point place, String user) {
        return new Edit(
                name, place, 0, Condition.NONE, new Details(null, Map.of("s", Optional.of(user)), 0, List.of()));
    }

    private static Edit patch(Name name, Point place, Map<String, Optional<Object>> fields) {
        return new Edit(
                name, place, 0, Condition.NONE, new Details(new Details.Patch(false, false), fields, 0, List.of()));
    }

    private static void index(Stage stage) {
        stage.await(stage.client.client.createIndex("bikes", "s"));
    }

    private static Question lookup(String user) {
        return Question.byField("bikes", List.of(new Clause("s", "=", user)));
    }

    private static List<Name> found(Stage stage, String user) {
        SimClient.Result result = stage.client.readNow(lookup(user));
        assertThat(result.error()).isNull();
        return result.hits().stream().map(hit -> Name.of(hit.item())).toList();
    }

    private static ErrorCode errorOf(Stage stage, Edit edit) {
        return requireNonNull(stage.client.writeNow(edit).error()).code();
    }

    private static ErrorCode errorOf(Stage stage, String user) {
        return requireNonNull(stage.client.readNow(lookup(user)).error()).code();
    }
}
