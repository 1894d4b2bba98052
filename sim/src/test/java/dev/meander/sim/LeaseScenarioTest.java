package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.LeaseCheck;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.Computer;
import dev.meander.wire.Order;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle range, whose leases only its servers' echoes renew, loses what those leases rest on. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4, 5, 6})
class LeaseScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Key KEY = key(bike(0), PLACE);

    private final Stage stage;
    private final Machine leader;
    private final Machine follower;
    private final Machine successor;

    LeaseScenarioTest(long seed) {
        stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        stage.world.runFor(stage.world.between(50 * SECONDS, 51 * SECONDS));
        leader = stage.leader(KEY);
        List<Machine> others = stage.cluster.running().stream()
                .filter(machine -> machine != leader)
                .toList();
        follower = others.getFirst();
        successor = others.getLast();
        new LeaseCheck(stage.cluster).start();
    }

    @Test
    void aNewLeaderWaitsOutTheLeaseThatItsEchoesGaveTheOldOne() {
        Runnable heal = separate(leader, follower, successor);
        awaitLapse(leader);
        heal.run();
        stage.finish();
    }

    @Test
    void aNewLeaderWaitsOutTheLeaseThatOnlyItsVoterBacked() {
        Runnable first = separate(leader, successor);
        stage.world.runFor(1500 * MILLIS);
        Runnable second = separate(leader, follower);
        awaitLapse(leader);
        first.run();
        second.run();
        stage.finish();
    }

    @Test
    void aServerThatHasHandedARangeOverRenewsItsLeasesNoMore() {
        Runnable heal = separate(follower, successor);
        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(KEY).getId())
                .setLead(successor.host().self().getId()));
        awaitLapse(follower);
        assertThat(stage.leader(KEY)).isSameAs(successor);
        heal.run();
        stage.finish();
    }

    @Test
    void aReplicaThatCannotApplyASplitLosesItsLeaseBeforeThePartsGoOn() {
        follower.stop(false);
        follower.drive.readNanos = 60 * SECONDS;
        follower.start();
        stage.world.runFor(stage.world.between(10 * SECONDS, 11 * SECONDS));
        assertThat(mayAnswer(follower)).isTrue();
        stage.split(KEY);
        awaitLapse(follower);
        follower.drive.readNanos = 0;
        stage.finish();
    }

    @Test
    void anEchoOfAnEarlierStartRenewsNothing() {
        long node = follower.host().self().getId();
        follower.stop(false);
        follower.start();
        stage.cluster.network.setCensor(message -> message.getPeer().getFrom() == node
                ? message.toBuilder()
                        .setPeer(message.getPeer().toBuilder().clearTo())
                        .build()
                : message);
        stage.world.runFor(600 * MILLIS);
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(5 * SECONDS);
        Runnable heal = separate(follower, leader, successor);
        awaitLapse(follower);
        heal.run();
        stage.finish();
    }

    private Runnable separate(Machine one, Machine... others) {
        List<Computer> rest = Stream.of(others).map(machine -> machine.computer).toList();
        return stage.cluster.network.separate(List.of(one.computer), rest);
    }

    private void awaitLapse(Machine stale) {
        assertThat(mayAnswer(stale)).isTrue();
        stage.world.runFor(4 * SECONDS);
        assertThat(mayAnswer(stale)).isFalse();
    }

    private static boolean mayAnswer(Machine machine) {
        return machine.node().groundReplicas().stream()
                .anyMatch(replica -> replica.mayAnswer(machine.loop().nanos()));
    }
}
