package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bike leaves Paris after the snapshots of Sydney's disks, so only its kept row is left for a recovery. */
class KeptRowLimitsScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point LYON = new Point(45.76, 4.84);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Name BIKE = bike(0);
    private static final int CRATE_BYTES = 140_000;

    private final Settings settings = new Settings(Map.of("merge.after-ms", "600000"), new Heap(256 << 20));
    private final Stage stage = new Stage(1, 6, settings);
    private final List<Machine> early = List.copyOf(stage.cluster.machines.subList(0, 3));
    private final List<Machine> late = List.copyOf(stage.cluster.machines.subList(3, 6));
    private final Map<Machine, DiskImage> snapshots = new LinkedHashMap<>();

    /** Each town has a range. Sydney's is on the early disks, and all else on the late ones. */
    @BeforeEach
    void arrange() {
        Stream.of(PARIS, LYON, SYDNEY).map(Point::cell).sorted().skip(1).forEach(cell -> stage.split(new Key(cell, 0)));
        stage.put(BIKE, PARIS);
        stage.rest();
        lose(_ -> false);
        do {
            stage.place(Stage.key(BIKE, SYDNEY), early);
            stage.place(Stage.key(BIKE, PARIS), late);
            stage.place(Stage.key(BIKE, LYON), late);
            stage.place(Key.CONTROL, late);
            stage.placeHomes(late);
            stage.leadNothingBesideThePlanner();
            // Until the replicas that were moved have left nothing behind.
            stage.world.runFor(40 * SECONDS);
        } while (!stage.cluster.ranges(Span.ALL).stream()
                .allMatch(range -> (Wire.span(range).contains(Stage.key(BIKE, SYDNEY)) ? early : late)
                        .containsAll(stage.cluster.holders(range))));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 9})
    void writesBeforeASalvageDisplaceNoKeptRow(int thirdsOfRoom) {
        snapshot(early);
        stage.put(BIKE, SYDNEY);
        stage.world.runFor(2 * SECONDS);
        early.forEach(machine -> machine.stop(true));
        stage.world.runFor(5 * SECONDS);
        // One at a time, and not with those, so that a peer vouches for each, and their ranges serve.
        for (Machine machine : late) {
            machine.stop(true);
            machine.start();
            stage.world.runFor(5 * SECONDS);
        }
        snapshots.forEach(Machine::restore);
        early.forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);

        long moves = 10 + thirdsOfRoom * settings.noteBytes() / 3 / CRATE_BYTES;
        boolean allSaved = LongStream.range(0, moves).allMatch(move -> moveCrate(move % 2 == 0 ? PARIS : LYON));
        assertThat(allSaved).isEqualTo(thirdsOfRoom < 3);
        stage.world.runFor(70 * SECONDS);

        stage.cluster.network.setCensor(message -> message);
        recoverTheBike();
        stage.world.runFor(5 * SECONDS);
        assertThat(moveCrate(PARIS)).isTrue();
        assertThat(moveCrate(LYON)).isTrue();
    }

    private boolean moveCrate(Point to) {
        return stage.client
                        .writeNow(new Edit(new Name("crates", "c"), to, CRATE_BYTES, Condition.NONE))
                        .error()
                == null;
    }

    private void recoverTheBike() {
        var findings = new Operator(stage.cluster).recover();
        List<Name> left = everything();
        assertThat(findings.restored().needSalvage()).isTrue();
        assertThat(left).contains(BIKE);
        assertThat(findings.gone().first()).isEmpty();
    }

    /** And the planner's orders, so that the ranges stay where they are. */
    private void lose(Predicate<Message> lost) {
        stage.cluster.network.setCensor(message ->
                message.getControl().hasOrders() || lost.test(message) ? Message.getDefaultInstance() : message);
    }

    private void snapshot(List<Machine> machines) {
        machines.forEach(machine -> snapshots.put(machine, machine.drive.image.copy()));
    }

    private List<Name> everything() {
        SimClient.Result all = stage.client.readNow(Question.search(new Area.Circle(PARIS, 21_000_000)));
        assertThat(all.error()).isNull();
        return all.hits().stream().map(hit -> Name.of(hit.item())).toList();
    }
}
