package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Values near the limit, which the random runs leave out for the sake of memory. */
class LargeValueScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final int VALUE_BYTES = 1_000_000;

    @Test
    void aHomeMovesWhileItHoldsMorePendingChangesThanAFrameCan() {
        Stage stage = new Stage(1, 7, Map.of());
        List<SimClient> writers = Stream.generate(() -> stage.cluster.addClient(UnaryOperator.identity()))
                .limit(20)
                .toList();
        Key home = bike(0).stored().homeKey();
        List<Machine> ground = stage.cluster.holders(stage.cluster.rangeOf(key(bike(0), PLACE)));
        List<Machine> others = stage.cluster.running().stream()
                .filter(machine -> !ground.contains(machine))
                .toList();
        stage.place(home, others.subList(0, 3));
        writers.forEach(writer -> writer.writeNow(Edit.put(bike(0), PLACE)));
        Span span = Wire.span(stage.cluster.rangeOf(home));
        List<Name> names = IntStream.range(1, 10_000)
                .mapToObj(Stage::bike)
                .filter(name -> span.contains(name.stored().homeKey()))
                .limit(writers.size())
                .toList();
        stage.put(bike(0), PLACE);

        List<Runnable> thaws = ground.stream().map(Machine::pause).toList();
        for (int i = 0; i < writers.size(); i++) {
            writers.get(i).write(List.of(large(names.get(i))), outcomes -> {});
        }
        stage.world.runFor(2 * SECONDS);
        stage.place(home, others.subList(1, 4));
        // Only the newcomer and one other are left to finish the changes.
        Machine leader = stage.leader(home);
        Machine lost = leader.equals(others.get(3)) ? others.get(1) : leader;
        lost.stop(true);
        thaws.forEach(Runnable::run);
        stage.world.runFor(15 * SECONDS);

        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(PLACE, 1)))
                        .hits())
                .hasSize(1 + names.size());
        lost.start();
        stage.finish();
    }

    @Test
    void aFollowerThatCannotApplyIsNotSentTheLogWithoutEnd() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), PLACE);
        Machine slow = stage.cluster.machines.getLast();
        slow.stop(false);
        stage.world.runFor(5 * SECONDS);
        slow.drive.readNanos = 20 * SECONDS;
        slow.start();
        AtomicLong sent = new AtomicLong();
        stage.cluster.network.tap((from, to, message) ->
                sent.addAndGet(to.equals(slow.computer) ? message.getPeer().getSerializedSize() : 0));

        Runnable twentyWrites = () -> IntStream.range(0, 20)
                .forEach(i -> assertThat(stage.client.writeNow(large(bike(0))).error())
                        .isNull());

        twentyWrites.run();
        assertThat(sent.getAndSet(0)).isGreaterThan(VALUE_BYTES);
        twentyWrites.run();

        assertThat(sent.get()).as("bytes sent once the windows are full").isLessThan(VALUE_BYTES);
        slow.drive.readNanos = 0;
        stage.finish();
    }

    @Test
    void valuesThatWaitForTheirGroundAreNotWrittenAtEveryCheckpoint() {
        Stage stage = new Stage(1, 7, Map.of());
        Key home = bike(0).stored().homeKey();
        List<Machine> ground = stage.cluster.holders(stage.cluster.rangeOf(key(bike(0), PLACE)));
        List<Machine> homes = stage.cluster.running().stream()
                .filter(machine -> !ground.contains(machine))
                .limit(3)
                .toList();
        stage.place(home, homes);
        Span span = Wire.span(stage.cluster.rangeOf(home));
        List<Name> names = IntStream.range(1, 10_000)
                .mapToObj(Stage::bike)
                .filter(name -> span.contains(name.stored().homeKey()))
                .limit(2)
                .toList();
        stage.put(bike(0), PLACE);
        List<Runnable> thaws = ground.stream().map(Machine::pause).toList();
        stage.client.write(List.of(large(names.get(0))), outcomes -> {});
        stage.world.runFor(SECONDS / 4);

        // Deleting what does not exist needs no ground, and changes the home.
        Set<byte[]> written = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int i = 0; i < 100; i++) {
            assertThat(stage.client
                            .writeNow(new Edit(names.get(1), null, 0, Change.Condition.NONE))
                            .error())
                    .isNull();
            stage.world.runFor(SECONDS / 10);
            written.addAll(homes.getFirst().drive.image.records().values());
        }
        assertThat(written.stream().mapToLong(record -> record.length).sum())
                .isBetween(1L * VALUE_BYTES, 4L * VALUE_BYTES);

        homes.forEach(machine -> machine.stop(true));
        homes.forEach(Machine::start);
        thaws.forEach(Runnable::run);
        stage.world.runFor(15 * SECONDS);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(PLACE, 1)))
                        .hits())
                .hasSize(2);
        assertThat(homes.getFirst().drive.image.records().values()).allMatch(record -> record.length < VALUE_BYTES);
        stage.finish();
    }

    private static Edit large(Name name) {
        return new Edit(name, PLACE, VALUE_BYTES, Change.Condition.NONE);
    }
}
