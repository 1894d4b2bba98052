package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.geo.Key;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Ranges move, and servers are restarted and drained, in any order. Meanwhile one server's history decays, and in half of the runs
 * all are at their cap. None of that excuses anything: each cursor that lags by under half of the cap gives just its changes, and so
 * does that of a small layer, however old.
 */
final class HistoryChurn {
    private static final int STEPS = 54;
    private static final List<Point> PLACES =
            List.of(new Point(48.85, 2.35), new Point(-33.87, 151.21), new Point(40.7, -74), new Point(1.3, 103.8));
    private static final Feed BIKES = Feed.of("bikes");

    /** A cursor, and how much had been written by then. */
    private record Mark(String cursor, int puts, long bytes) {}

    private final Stage stage;
    private final World world;
    private final long capBytes;
    private final List<Machine> serving;
    private final Machine decaying;
    private final Commuters cars;
    private final List<Mark> marks = new ArrayList<>();
    private int puts;
    private long bytes;

    HistoryChurn(long seed) {
        int megabytes = seed % 2 == 0 ? 1 : 16;
        stage = new Stage(seed, 10, Map.of("history.mb", "" + megabytes));
        world = stage.world;
        capBytes = (long) megabytes << 20;
        serving = new ArrayList<>(stage.cluster.machines);
        decaying = world.pick(serving);
        PLACES.forEach(place -> stage.split(keyOf(place)));
        cars = new Commuters(stage, PLACES);
        write(60);
    }

    void run() {
        for (int step = 0; step < STEPS; step++) {
            step();
            check();
            cars.checkFeed();
        }
    }

    private void step() {
        world.pick(List.<Runnable>of(
                        () -> write(3),
                        this::move,
                        this::move,
                        this::restart,
                        this::decay,
                        this::drain,
                        cars::changeFences,
                        cars::resumeEarly))
                .run();
        world.runFor(world.between(MILLIS, SECONDS));
    }

    private void check() {
        marks.removeIf(mark -> bytes - mark.bytes > capBytes / 2);
        Mark mark = world.chance(0.5) ? marks.getFirst() : world.pick(marks);
        List<String> ids = new ArrayList<>();
        ChangePage page = new ChangePage(List.of(), mark.cursor, true);
        while (page.more()) {
            page = call(BIKES.after(page.cursor()));
            page.changes().forEach(change -> ids.add(change.id()));
        }
        List<String> owed = IntStream.range(mark.puts, puts)
                .mapToObj(number -> bike(number).id())
                .sorted()
                .toList();
        if (!ids.stream().sorted().toList().equals(owed)) {
            throw new Violation("history: just the changes", "a cursor gave " + ids + " for " + owed);
        }
    }

    private void write(int count) {
        for (int i = 0; i < count; i++) {
            marks.add(new Mark(call(BIKES).cursor(), puts, bytes));
            int size = world.pick(List.of(100, 40_000));
            Edit put = new Edit(bike(puts++), world.pick(PLACES), size, Change.Condition.NONE);
            stage.save(put);
            bytes += size;
        }
    }

    private void move() {
        Collections.shuffle(serving, world.random());
        if (world.chance(0.5)) {
            Collections.swap(serving, 0, serving.indexOf(decaying));
        }
        stage.place(keyOf(world.pick(PLACES)), serving.subList(0, 3));
    }

    private void restart() {
        Machine machine = world.chance(0.5) ? decaying : world.pick(serving);
        machine.stop(world.chance(0.5));
        machine.start();
        world.runFor(5 * SECONDS);
        leadAll(machine);
    }

    private void decay() {
        decaying.drive.image.damageHistory(
                world.chance(0.5) ? 1 : world.random().nextDouble());
        leadAll(decaying);
    }

    /** All servers of one range, whose successors take new changes before they can copy the old. */
    private void drain() {
        Key key = keyOf(world.pick(PLACES));
        List<Machine> old = stage.cluster.holders(stage.cluster.rangeOf(key));
        if (serving.size() >= old.size() + 3 && !old.contains(decaying)) {
            stage.cluster.network.setCensor(
                    message -> message.getHistory().getDepartures() ? Message.getDefaultInstance() : message);
            stage.moveAway(key);
            write(8);
            long cutEnds = world.now() + world.between(MILLIS, 15 * SECONDS);
            world.at(cutEnds, () -> stage.cluster.network.setCensor(message -> message));
            serving.removeAll(old);
            old.forEach(machine -> stage.drainAndStop(machine));
            world.runFor(Math.max(MILLIS, cutEnds - world.now()));
        }
    }

    /** So that it is the one that feeds ask, unless the planner is quicker. */
    private void leadAll(Machine machine) {
        machine.ranges()
                .forEach(local -> stage.cluster.order(Order.newBuilder()
                        .setRange(local.hint().getRange().getId())
                        .setLead(machine.host().self().getId())));
    }

    private static Key keyOf(Point place) {
        return new Key(place.cell(), 0);
    }

    private ChangePage call(Feed feed) {
        return stage.await(stage.client.client.changes(feed));
    }
}
