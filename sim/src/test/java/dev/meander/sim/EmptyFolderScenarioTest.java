package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.World;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.Server;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No copy is given up while it may be needed, above all when servers start before their volumes are mounted. */
class EmptyFolderScenarioTest {
    @ParameterizedTest
    @CsvSource({"1, 10", "2, 10", "3, 10", "4, 300", "5, 300"})
    void twoSoundDisksServeAgainAfterEmptyFoldersHaveTakenTheirNames(long seed, int secondsEmpty) {
        Stage stage = new Stage(seed, 9, Map.of("range.max-items", "20"));
        stage.populate(200);
        stage.rest();
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        List<Machine> two = stage.cluster.ranges(Span.GROUND).stream()
                .map(range -> stage.cluster.holders(range).stream()
                        .filter(machine -> !control.contains(machine))
                        .limit(2)
                        .toList())
                .filter(machines -> machines.size() == 2)
                .findFirst()
                .orElseThrow();
        two.forEach(machine -> machine.stop(false));
        List<DiskImage> volumes =
                two.stream().map(machine -> machine.drive.image).toList();
        two.forEach(Machine::wipe);
        two.forEach(Machine::start);
        stage.world.runFor(secondsEmpty * World.SECONDS);
        assertThat(two).allMatch(machine -> machine.host().cluster() != 0);
        assertThat(stage.client
                        .readNow(Question.search(new Area.Circle(new Point(0, 0), 21_000_000)))
                        .error())
                .hasMessageContaining("the old disk of " + two.getFirst());

        for (int i = 0; i < 2; i++) {
            two.get(i).stop(false);
            two.get(i).drive.image = volumes.get(i);
        }
        two.forEach(Machine::start);
        stage.cluster.await(
                "every item",
                30,
                () -> stage.client.readNow(Question.export(List.of())).hits().size() == 200);
        assertThat(stage.finish()).doesNotContainKey("disk.given-up");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aReplicaThatWasRemovedWhileItsServerWasDownIsKeptWhileItsRangeIsNowhere(long seed) {
        Stage stage = new Stage(seed, 9, Map.of());
        stage.populate(10);
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        List<Machine> others = stage.cluster.running().stream()
                .filter(machine -> !control.contains(machine))
                .toList();
        stage.place(Key.FIRST, others.subList(0, 3));
        stage.world.runFor(3 * World.SECONDS);
        Machine away = stage.cluster.holders(stage.cluster.rangeOf(Key.FIRST)).stream()
                .filter(others::contains)
                .findFirst()
                .orElseThrow();
        away.stop(false);
        stage.cluster.await("the repair", 120, stage.cluster::fullyReplicated);
        stage.world.runFor(3 * World.SECONDS);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(Key.FIRST));
        holders.forEach(machine -> machine.stop(true));
        away.start();
        stage.world.runFor(25 * World.SECONDS);
        assertThat(away.host().confirmed()).isTrue();
        assertThat(away.drive.image.rows(Span.GROUND)).isNotEmpty();
        // As a replica, since rows that only linger go after the retention time.
        assertThat(away.node().groundReplicas()).isNotEmpty();

        holders.forEach(Machine::start);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aReplacedDiskIsWrittenOffOnlyOnceNoRangeNamesIt(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("range.max-items", "20"));
        stage.populate(100);
        Machine replaced = stage.cluster.machines.getLast();
        long old = replaced.host().self().getId();
        replaced.stop(false);
        replaced.wipe();
        replaced.start();
        stage.cluster.await("the write-off", 60, () -> {
            Server listed = stage.cluster.machines.getFirst().host().map().server(old);
            return listed != null && listed.getState() == Server.State.GONE;
        });
        List<RangeDescriptor> ranges = stage.cluster.ranges(Span.ALL);
        assertThat(ranges).allMatch(range -> Wire.replicaOn(range, old) == 0);
        stage.finish();
    }
}
