package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.meander.client.Feed;
import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.check.Watching;
import dev.meander.sim.cluster.BarrierCommands;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Watcher;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Watches and fences. {@code Stage.finish} holds each to its promises. */
class WatchScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point ORLY = new Point(48.73, 2.38);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Area AROUND_PARIS = new Area.Circle(PARIS, 30_000);
    private static final Area AROUND_SYDNEY = new Area.Circle(SYDNEY, 1000);

    @Test
    void aMoveInsideIsAnUpdateAndEachWayOutIsALeave() {
        Stage stage = threeRanges(1, 6);
        stage.put(bike(0), PARIS);
        Watcher area = watch(stage, stage.client, of(AROUND_PARIS));
        Watcher fences = watch(stage, stage.client, fences(AROUND_PARIS, new Area.Circle(ORLY, 0)));

        List.of(ORLY, ORLY, SYDNEY, PARIS).forEach(place -> stage.put(bike(0), place));
        stage.client.writeNow(new Edit(bike(0), null, 0, Change.Condition.NONE));
        stage.client.writeNow(
                new Edit(bike(1), PARIS, 0, Change.Condition.NONE, new Details(null, Map.of(), 1000, List.of())));
        stage.world.runFor(8 * SECONDS);
        stage.put(bike(0), PARIS);
        stage.client.drop(List.of(bike(0), bike(1)), () -> {});
        stage.cluster.await("the drop", 10, () -> stage.client.running() == 0);

        assertThat(area.catchUp()).isNull();
        assertThat(fences.catchUp()).isNull();
        assertThat(told(area)).isEqualTo("enter update update leave enter delete enter expire enter drop");
        assertThat(told(fences)).isEqualTo("enter1 leave0 leave1 enter0 delete0 enter0 expire0 enter0 drop0");
        stage.finish();
    }

    @Test
    void aWatchMayBeginAndResumeInTheMiddleOfMoves() {
        Stage stage = threeRanges(2, 6);
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 10 * MILLIS);
        List<SimClient> clients = List.of(stage.client, stage.cluster.addClient(options -> options));
        List<Watcher> watchers = new ArrayList<>();

        for (int i = 0; i < 20; i++) {
            for (int number = 0; number < 20; number++) {
                Edit move = Edit.put(
                        bike(number), List.of(PARIS, ORLY, PARIS, ORLY, SYDNEY).get((i + number) % 5));
                stage.world.after(1 + number * 4L * MILLIS, () -> stage.client.write(List.of(move), _ -> {}));
            }
            stage.world.runFor(i * 5L * MILLIS);
            for (Watching.Terms terms : List.of(of(AROUND_PARIS), fences(AROUND_PARIS, new Area.Circle(ORLY, 9)))) {
                watchers.add(new Watcher(stage.world, stage.cluster.history, clients, terms));
                watchers.getLast().follow(true, 0.05);
            }
            stage.world.runFor(SECONDS);
        }

        watchers.forEach(watcher -> assertThat(watcher.catchUp()).isNull());
        assertThat(stage.finish()).containsKeys("watch.resumed", "watch.resumed-while-listing");
    }

    @Test
    void anItemThatHasTwoRowsWhenAWatchBeginsEntersOnce() {
        Stage stage = threeRanges(2, 6);
        // Apart, so that the departure must cross the network.
        stage.place(bike(0).stored().homeKey(), stage.cluster.machines.subList(0, 3));
        stage.place(Stage.key(bike(0), PARIS), stage.cluster.machines.subList(3, 6));
        stage.put(bike(0), PARIS);
        holdDepartures(stage);
        stage.client.write(List.of(Edit.put(bike(0), ORLY)), _ -> {});
        // The arrival is over before the watch begins, so only its search tells of the new row.
        stage.world.runFor(SECONDS);

        Watcher watcher = live(stage, AROUND_PARIS);
        stage.world.runFor(SECONDS);
        boolean readyMidway = watcher.given.hasBeenReady();
        stage.cluster.network.setCensor(message -> message);
        stage.cluster.await("the watch", 10, watcher.given::hasBeenReady);
        stage.cluster.await("the move", 10, () -> stage.client.running() == 0);

        assertThat(watcher.catchUp()).isNull();
        assertThat(told(watcher)).isEqualTo("enter");
        assertThat(readyMidway).as("ready while the item had two rows").isFalse();
        assertThat(stage.world.counts()).doesNotContainKey("watch.failed");
        stage.finish();
    }

    @Test
    void fencesThatAreChangedInTheMiddleOfMovesLoseNoEvent() {
        Stage stage = threeRanges(13, 6);
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 10 * MILLIS);
        IntStream.range(0, 20).forEach(number -> stage.put(bike(number), ORLY));
        Watching.Terms docks = fences(new Area.Circle(PARIS, 9), new Area.Circle(ORLY, 9));
        List<Watcher> calls = new ArrayList<>(List.of(watch(stage, stage.client, docks)));

        for (int i = 0; i < 10; i++) {
            for (int number = 0; number < 20; number++) {
                Edit move = Edit.put(bike(number), i % 2 == 0 ? PARIS : ORLY);
                stage.world.after(1 + number * 4L * MILLIS, () -> stage.client.write(List.of(move), _ -> {}));
            }
            stage.world.runFor(i * 7L * MILLIS);
            // For a while, no move ends.
            holdDepartures(stage);
            stage.world.after(200 * MILLIS, () -> stage.cluster.network.setCensor(message -> message));
            stage.world.runFor(50 * MILLIS);
            Watcher second = watch(stage, stage.client, docks);
            assertThat(calls.getLast().catchUp()).isNull();
            calls.add(second);
            stage.world.runFor(SECONDS);
            stage.cluster.await("the moves", 10, () -> stage.client.running() == 0);
        }

        assertThat(calls.getLast().catchUp()).isNull();
        assertThat(calls.stream()
                        .flatMap(call -> call.given.events.stream())
                        .map(event -> event.fence() + " " + event.id() + " " + event.version())
                        .distinct()
                        .count())
                .isEqualTo(2 * 10 * 20);
    }

    @Test
    void aCallerThatResumesFromAnyEarlierCursorEndsWithWhatASearchFinds() {
        Stage stage = threeRanges(14, 3);
        IntStream.range(0, 6).forEach(number -> stage.put(bike(number), PARIS));
        Watch watch = Watch.of(Search.circle(PARIS.lat(), PARIS.lon(), 5).layers("bikes"));
        WatchPage first = next(stage, stage.client.client.watch(watch));
        stage.put(bike(0), SYDNEY);
        stage.client.writeNow(new Edit(bike(3), null, 0, Change.Condition.NONE));
        List.of(ORLY, PARIS).forEach(place -> stage.put(bike(4), place));
        stage.put(bike(5), ORLY);

        List<String> cursors = new ArrayList<>(Lists.transform(first.events(), WatchEvent::cursor));
        cursors.add(watch.cursorBefore(first));
        for (String cursor : cursors) {
            List<WatchEvent> events = new ArrayList<>(first.events());
            Pages<WatchPage> resumed = stage.client.client.watch(watch.after(cursor));
            do {
                events.addAll(next(stage, resumed).events());
            } while (events.getLast().type() != WatchEvent.Type.READY);

            Map<String, Item> copy = new HashMap<>();
            events.forEach(event -> copy.compute(event.id(), (_, _) -> event.item()));
            assertThat(copy).containsOnlyKeys(bike(1).id(), bike(2).id(), bike(4).id());
        }
    }

    @Test
    void whatIsPutDuringALongFirstSearchEntersOnce() {
        Stage stage = threeRanges(10, 3);
        stage.populate(400);
        stage.cluster.network.lag(stage.client.computer, 2 * MILLIS);
        Watcher watcher = live(stage, AROUND_PARIS);

        for (int number = 400; number < 500; number++) {
            stage.client.write(List.of(Edit.put(bike(number), stage.town.place())), _ -> {});
            stage.world.runFor(MILLIS);
        }
        stage.world.runFor(2 * SECONDS);

        assertThat(watcher.given.events).hasSize(500);
    }

    @Test
    void aBarrierDuringItsFirstSearchDoesNotFailAWatch() {
        Stage stage = threeRanges(10, 3);
        stage.populate(400);
        stage.cluster.network.lag(stage.client.computer, 100 * MILLIS);
        List<Boolean> searching = new ArrayList<>();
        var _ = stage.cluster.network.tap((_, _, message) -> searching.add(message.hasQueryReply()));
        Watcher watcher = live(stage, AROUND_PARIS);
        stage.cluster.await("the search", 10, () -> searching.contains(true));

        BarrierCommands script = new BarrierCommands(stage.cluster);
        script.end(script.begin(200));
        assertThat(watcher.given.hasBeenReady()).isFalse();
        stage.cluster.await("the watch", 120, watcher.given::hasBeenReady);

        assertThat(stage.world.counts()).doesNotContainKey("watch.failed");
        assertThat(watcher.given.events).hasSize(400);
    }

    @Test
    void whatIsDeletedDuringALongFirstSearchDoesNotStayListed() {
        Stage stage = threeRanges(10, 3);
        stage.populate(400);
        stage.cluster.network.lag(stage.client.computer, 2 * MILLIS);
        List<Watcher> watchers = new ArrayList<>();

        for (int number = 0; number < 400; number++) {
            if (number % 20 == 0) {
                watchers.add(live(stage, AROUND_PARIS));
            }
            stage.client.write(List.of(new Edit(bike(number), null, 0, Change.Condition.NONE)), _ -> {});
            stage.world.runFor(MILLIS);
        }
        stage.world.runFor(2 * SECONDS);

        assertThat(watchers.getFirst().given.events).isNotEmpty();
        watchers.forEach(watcher -> assertThat(watcher.catchUp()).isNull());
        stage.finish();
    }

    @Test
    void manyWatchesShareTheirRounds() {
        Stage stage = threeRanges(3, 3);
        List<Watcher> watchers = IntStream.range(0, 300)
                .mapToObj(i -> live(stage, i % 2 == 0 ? AROUND_PARIS : new Area.Circle(stage.town.place(), 5)))
                .toList();
        stage.world.runFor(3 * SECONDS);
        List<Message> requests = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> requests.add(message));

        for (int i = 1; i <= 10; i++) {
            stage.put(bike(0), PARIS);
            stage.world.runFor(20 * MILLIS);
            assertThat(watchers.getFirst().given.events).hasSize(i);
        }

        assertThat(requests).filteredOn(Message::hasHistory).hasSizeBetween(10, 150);
        watchers.forEach(Watcher::stop);
        stage.finish();
    }

    @Test
    void aRangeWithoutAMajorityFailsOnlyTheWatchesOfItsGround() {
        Stage stage = threeRanges(4, 9);
        stage.place(Stage.key(bike(0), PARIS), stage.cluster.machines.subList(0, 3));
        stage.place(Stage.key(bike(0), SYDNEY), stage.cluster.machines.subList(6, 9));
        Watcher paris = live(stage, new Area.Circle(PARIS, 10));
        Watcher sydney = live(stage, AROUND_SYDNEY);
        stage.world.runFor(200 * MILLIS);

        stage.cluster.machines.subList(6, 8).forEach(machine -> machine.stop(false));
        for (int i = 1; i <= 30; i++) {
            stage.put(bike(0), PARIS);
            stage.world.runFor(500 * MILLIS);
            assertThat(paris.given.events).hasSize(i);
        }

        assertThat(sydney.lastError()).hasMessageContaining("is unavailable");
        stage.cluster.machines.subList(6, 8).forEach(Machine::start);
        stage.rest();
        stage.put(bike(0), SYDNEY);
        assertThat(sydney.catchUp()).isNull();
        assertThat(told(sydney)).isEqualTo("enter");
    }

    @Test
    void aRangeThatHangsHoldsUpOnlyTheWatchesOfItsGround() {
        Stage stage = threeRanges(15, 9);
        stage.place(Stage.key(bike(0), PARIS), stage.cluster.machines.subList(0, 3));
        stage.place(Stage.key(bike(0), SYDNEY), stage.cluster.machines.subList(6, 9));
        Watcher paris = live(stage, new Area.Circle(PARIS, 10));
        Watcher other = live(stage, AROUND_SYDNEY);
        stage.cluster.await("both", 5, () -> paris.given.hasBeenReady() && other.given.hasBeenReady());
        stage.world.runFor(1200 * MILLIS);

        Key sydney = Stage.key(bike(0), SYDNEY);
        stage.cluster.network.setCensor(message -> message.getHistory().getSpansList().stream()
                        .anyMatch(span -> Wire.span(span).contains(sydney))
                ? Message.getDefaultInstance()
                : message);
        stage.put(bike(0), PARIS);
        stage.world.runFor(2 * SECONDS);

        assertThat(told(paris)).isEqualTo("enter");
    }

    @Test
    void aLargeItemMayEnterManyFencesAtOnce() {
        Stage stage = new Stage(16, 3, Map.of());
        SimClient small = stage.cluster.addClient(options -> options.withMaxAnswerBytes(1 << 20));
        Watcher watcher = watch(
                stage, small, fences(Collections.nCopies(100, AROUND_PARIS).toArray(Area[]::new)));

        stage.client.writeNow(new Edit(bike(0), PARIS, 50_000, Change.Condition.NONE));

        assertThat(watcher.catchUp()).isNull();
        assertThat(watcher.given.events).hasSize(100);
    }

    @Test
    void manyChangesUnderManyWatchesAreJudgedInTurns() {
        Stage stage = new Stage(17, 3, Map.of());
        SimClient gateway = stage.cluster.addClient(options -> options);
        Search search = Search.circle(PARIS.lat(), PARIS.lon(), 5).layers("bikes");
        Pages<WatchPage> pages = gateway.client.watch(Watch.of(search));
        next(stage, pages);
        IntStream.range(0, 2000)
                .forEach(rider -> next(stage, gateway.client.watch(Watch.of(search.where("rider=" + rider)))));

        // So that one round has them all.
        stage.cluster.network.lag(gateway.computer, 50 * MILLIS);
        stage.client.write(
                IntStream.range(0, 400)
                        .mapToObj(number -> Edit.put(bike(number), PARIS))
                        .toList(),
                _ -> {});

        List<WatchEvent> events = new ArrayList<>();
        while (events.size() < 400) {
            List<WatchEvent> turn = next(stage, pages).events();
            assertThat(turn.size()).isLessThan(200);
            events.addAll(turn);
        }
        assertThat(events).map(WatchEvent::id).hasSize(400).doesNotHaveDuplicates();
    }

    @Test
    void aCallerThatDoesNotReadHoldsLittleAndMissesNothing() {
        Stage stage = threeRanges(5, 3);
        SimClient small = stage.cluster.addClient(options -> options.withMaxAnswerBytes(1 << 20));
        Pages<WatchPage> slow = small.client.watch(
                Watch.of(Search.circle(PARIS.lat(), PARIS.lon(), 5).layers("bikes")));
        Watcher quick = new Watcher(stage.world, stage.cluster.history, List.of(small), of(AROUND_PARIS));
        quick.follow(true, 0);
        stage.world.runFor(SECONDS);

        for (int i = 0; i < 100; i++) {
            stage.client.writeNow(new Edit(bike(0), PARIS, 30_000, Change.Condition.NONE));
        }
        stage.world.runFor(SECONDS);

        assertThat(quick.given.events).hasSize(100);
        List<WatchEvent> late = new ArrayList<>();
        while (late.size() <= 100) {
            late.addAll(next(stage, slow).events());
        }
        assertThat(late.subList(1, late.size()))
                .map(WatchEvent::item)
                .isEqualTo(Lists.transform(quick.given.events, WatchEvent::item));
    }

    @Test
    void aLargeValueCountsOnceForAllTheWatchesThatGetIt() {
        Stage stage = new Stage(11, 3, Map.of());
        SimClient small = stage.cluster.addClient(options -> options.withMaxAnswerBytes(8 << 20));
        Watch same = Watch.of(Search.circle(PARIS.lat(), PARIS.lon(), 5));
        List<Pages<WatchPage>> late =
                Stream.generate(() -> small.client.watch(same)).limit(100).toList();
        late.forEach(pages -> next(stage, pages));
        stage.world.runFor(3 * SECONDS);

        stage.client.writeNow(new Edit(bike(0), PARIS, 300_000, Change.Condition.NONE));
        stage.world.runFor(2 * SECONDS);

        for (Pages<WatchPage> pages : late) {
            assertThat(next(stage, pages).events()).map(WatchEvent::type).containsExactly(WatchEvent.Type.ENTER);
        }
    }

    @Test
    void callersThatDoNotReadLeaveMemoryForOneThatDoes() {
        Stage stage = new Stage(11, 3, Map.of());
        SimClient small = stage.cluster.addClient(options -> options.withMaxAnswerBytes(16_000_000));
        // Each gets a value of its own, since a shared one counts once.
        List<Point> places = IntStream.range(0, 20)
                .mapToObj(i -> new Point(PARIS.lat() + i * 0.001, PARIS.lon()))
                .toList();
        List<Watch> watches = places.stream()
                .map(place -> Watch.of(Search.circle(place.lat(), place.lon(), 5)))
                .toList();
        List<Pages<WatchPage>> stalled =
                watches.stream().map(small.client::watch).toList();
        List<String> cursors =
                stalled.stream().map(pages -> next(stage, pages).cursor()).toList();
        Watcher quick = new Watcher(stage.world, stage.cluster.history, List.of(small), of(AROUND_SYDNEY));
        quick.follow(true, 0);
        stage.world.runFor(SECONDS);

        for (int i = 0; i < places.size(); i++) {
            stage.client.writeNow(new Edit(bike(1 + i), places.get(i), 1_000_000, Change.Condition.NONE));
            stage.world.runFor(SECONDS / 2);
        }
        for (Point place : List.of(SYDNEY, SYDNEY)) {
            stage.client.writeNow(new Edit(bike(0), place, 1_000_000, Change.Condition.NONE));
            stage.world.runFor(2 * SECONDS);
            assertThat(quick.lastError()).isNull();
        }

        assertThat(told(quick)).isEqualTo("enter update");
        List<String> reasons = new ArrayList<>();
        for (int i = 0; i < stalled.size(); i++) {
            CompletableFuture<Optional<WatchPage>> late = stalled.get(i).next();
            stage.cluster.await("a page", 3, late::isDone);
            reasons.add(late.isCompletedExceptionally() ? late.exceptionNow().toString() : "");
            WatchPage page = late.isCompletedExceptionally()
                    ? next(stage, small.client.watch(watches.get(i).after(cursors.get(i))))
                    : late.join().orElseThrow();
            assertThat(page.events()).map(WatchEvent::type).startsWith(WatchEvent.Type.ENTER);
        }
        assertThat(reasons).anyMatch(reason -> reason.contains("was not being read"));
    }

    @Test
    void aWatchOfNoGroundIsReadyAndStaysQuiet() {
        Stage stage = new Stage(12, 3, Map.of());
        Watch nowhere =
                Watch.of(Search.box(0, 0, 1, 1).from(PARIS.lat(), PARIS.lon()).within(5));
        Pages<WatchPage> pages = stage.client.client.watch(nowhere);

        assertThat(next(stage, pages).events()).map(WatchEvent::type).containsExactly(WatchEvent.Type.READY);
        stage.put(bike(0), PARIS);
        stage.world.runFor(15 * SECONDS);

        assertThat(next(stage, pages).events()).isEmpty();
    }

    @Test
    void aQuietWatchKeepsItsCursorFresh() {
        Stage stage = new Stage(6, 3, Map.of("history.retention-ms", "10000"));
        Watcher quiet = live(stage, AROUND_SYDNEY);
        for (int i = 0; i < 30; i++) {
            stage.world.runFor(SECONDS);
            stage.put(bike(0), PARIS);
        }

        assertThat(quiet.catchUp()).isNull();
    }

    @Test
    void noCursorPassesATimeInWhichNobodyWatched() {
        Stage stage = new Stage(9, 3, Map.of("history.retention-ms", "5000"));
        Watcher absent = watch(stage, stage.client, of(AROUND_PARIS));
        for (int i = 0; i < 2; i++) {
            stage.world.runFor(6 * SECONDS);
            stage.put(new Name("shops", "a"), PARIS);
        }
        stage.put(bike(1), PARIS);

        assertThat(told(watch(stage, stage.client, of(AROUND_PARIS)))).isEqualTo("enter");
        assertThat(absent.catchUp()).hasMessageContaining("has a gap");
    }

    @Test
    void aCursorFitsOnlyItsOwnWatch() {
        Stage stage = new Stage(7, 3, Map.of());
        Search search = Search.circle(1, 2, 3).layers("bikes");
        String cursor = next(stage, stage.client.client.watch(Watch.of(search))).cursor();

        Map.of(
                        "another layer",
                        search.layers("shops"),
                        "another area",
                        search.within(4),
                        "other conditions",
                        search.where("n>1"))
                .forEach((cause, other) -> assertThatThrownBy(() -> next(
                                stage, stage.client.client.watch(Watch.of(other).after(cursor))))
                        .hasMessageContaining(cause));
        assertThatThrownBy(stage.client.client.changes(Feed.of("bikes").after(cursor))::join)
                .hasMessageContaining("of a watch");
        Stage another = new Stage(8, 3, Map.of());
        assertThatThrownBy(() -> next(
                        another, another.client.client.watch(Watch.of(search).after(cursor))))
                .hasMessageContaining("another cluster");
    }

    /** One for each of the three places. */
    private static Stage threeRanges(long seed, int servers) {
        Stage stage = new Stage(seed, servers, Map.of("merge.after-ms", "3600000", "repair.after-ms", "3600000"));
        stage.cluster.history.unfoldMostWrites();
        stage.split(new Key((PARIS.cell() + ORLY.cell()) / 2, 0));
        stage.split(new Key((PARIS.cell() + SYDNEY.cell()) / 2, 0));
        stage.rest();
        return stage;
    }

    /** Loses the departures that go from one server to another, until the next censor is set. */
    private static void holdDepartures(Stage stage) {
        stage.cluster.network.setCensor(
                message -> ChangeRecords.toWire(message.getStep()).stream().allMatch(step -> step.getArrive())
                        ? message
                        : Message.getDefaultInstance());
    }

    private static Question search(Area area, String layer) {
        return new Question(Read.Kind.SEARCH, area, List.of(layer), null, 0, false, true);
    }

    private static Watching.Terms of(Area area) {
        return new Watching.Terms(search(area, "bikes"), List.of());
    }

    private static Watching.Terms fences(Area... areas) {
        return new Watching.Terms(search(Area.EVERYWHERE, "bikes"), List.of(areas));
    }

    /** It has been ready, and is not reading now. */
    private static Watcher watch(Stage stage, SimClient client, Watching.Terms terms) {
        Watcher watcher = new Watcher(stage.world, stage.cluster.history, List.of(client), terms);
        assertThat(watcher.catchUp()).isNull();
        return watcher;
    }

    private static Watcher live(Stage stage, Area area) {
        Watcher watcher = new Watcher(stage.world, stage.cluster.history, List.of(stage.client), of(area));
        watcher.follow(true, 0);
        return watcher;
    }

    private static WatchPage next(Stage stage, Pages<WatchPage> pages) {
        CompletableFuture<Optional<WatchPage>> page = pages.next();
        stage.cluster.await("a page", 3, page::isDone);
        return page.join().orElseThrow();
    }

    private static String told(Watcher watcher) {
        return watcher.given.events.stream()
                .map(event -> (event.cause() == ItemChange.Op.PUT
                                ? event.type().label()
                                : event.cause().label())
                        + Objects.requireNonNullElse(event.fence(), ""))
                .collect(Collectors.joining(" "));
    }
}
