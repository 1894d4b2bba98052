package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;

import com.google.common.collect.Maps;
import dev.meander.client.AsyncClient;
import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.Fences;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** A small layer whose items go from place to place, and consumers that do what the docs allow. Their answers are known exactly. */
final class Commuters {
    private static final String LAYER = "cars";
    private static final int CARS = 6;

    private final Stage stage;
    private final World world;
    private final AsyncClient client;
    private final List<Point> places;
    private final String firstCursor;
    private final Map<String, Point> whereabouts = new TreeMap<>();

    /** Each is a car and a version. */
    private final List<String> visits = new ArrayList<>();

    Commuters(Stage stage, List<Point> places) {
        this.stage = stage;
        this.world = stage.world;
        this.client = stage.client.client;
        this.places = places;
        this.firstCursor = stage.await(client.changes(Feed.of(LAYER))).cursor();
        stage.await(moveAll());
    }

    void checkFeed() {
        List<String> given = new ArrayList<>();
        for (ChangePage page = new ChangePage(List.of(), firstCursor, true); page.more(); ) {
            page = stage.await(client.changes(Feed.of(LAYER).after(page.cursor())));
            page.changes().forEach(change -> given.add(change.id() + " " + change.version()));
        }
        compare("history: just the changes", given, visits);
    }

    /** In the middle of moves, a second call begins. Once it is ready, the first is resumed until it is ready too. */
    void changeFences() {
        Fences.Builder fences = Fences.builder();
        places.forEach(place -> fences.circle(place.toString(), place.lat(), place.lon(), 10));
        Watch watch = Watch.of(fences.build(), List.of(LAYER));
        String first = untilReady(watch).getLast().cursor();
        int before = visits.size();
        List<Machine> slow = stage.cluster.holders(
                stage.cluster.rangeOf(new Key(world.pick(places).cell(), 0)));
        long delay = world.between(MILLIS, 300 * MILLIS);
        slow.forEach(machine -> machine.drive.syncNanos += delay);

        CompletableFuture<?> moves = moveAll();
        world.runFor(world.between(1, 2 * delay));
        String second = untilReady(watch).getLast().cursor();
        List<WatchEvent> events = untilReady(watch.after(first));
        stage.await(moves);
        slow.forEach(machine -> machine.drive.syncNanos -= delay);
        events.addAll(untilReady(watch.after(second)));

        compare(
                "watch: no visit is missed",
                events.stream()
                        .filter(event -> event.type() == WatchEvent.Type.ENTER)
                        .map(event -> event.id() + " " + event.version())
                        .distinct()
                        .toList(),
                visits.subList(before, visits.size()));
    }

    /** A caller stops at any event, and resumes from the cursor of any earlier one. */
    void resumeEarly() {
        Point place = world.pick(List.copyOf(whereabouts.values()));
        Watch watch = Watch.of(Search.circle(place.lat(), place.lon(), 10).layers(LAYER));
        List<WatchEvent> events = untilReady(watch);
        events.subList(world.random().nextInt(events.size()) + 1, events.size()).clear();
        stage.await(moveAll());
        events.addAll(untilReady(watch.after(world.pick(events).cursor())));

        Set<String> inside = new TreeSet<>();
        for (WatchEvent event : events) {
            switch (event.type()) {
                case ENTER, UPDATE -> inside.add(event.id());
                case LEAVE -> inside.remove(event.id());
                case READY -> {}
            }
        }
        compare(
                "watch: no leave is missed",
                inside,
                Maps.filterValues(whereabouts, place::equals).keySet());
    }

    private CompletableFuture<?> moveAll() {
        CompletableFuture<?>[] moves = new CompletableFuture<?>[CARS];
        for (int i = 0; i < CARS; i++) {
            String car = "c" + i;
            Point to = world.pick(places.stream()
                    .filter(place -> !place.equals(whereabouts.get(car)))
                    .toList());
            whereabouts.put(car, to);
            moves[i] = client.put(LAYER, car, to.lat(), to.lon(), new byte[0])
                    .thenAccept(saved -> visits.add(car + " " + saved.version()));
        }
        return CompletableFuture.allOf(moves);
    }

    /** The ready is the last. */
    private List<WatchEvent> untilReady(Watch watch) {
        List<WatchEvent> events = new ArrayList<>();
        try (Pages<WatchPage> pages = client.watch(watch)) {
            while (true) {
                for (WatchEvent event : stage.await(pages.next()).orElseThrow().events()) {
                    events.add(event);
                    if (event.type() == WatchEvent.Type.READY) {
                        return events;
                    }
                }
            }
        }
    }

    private static void compare(String rule, Collection<String> given, Collection<String> owed) {
        if (!given.stream().sorted().toList().equals(owed.stream().sorted().toList())) {
            throw new Violation(rule, "the cars gave " + given + " for " + owed);
        }
    }
}
