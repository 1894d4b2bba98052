package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.server.range.core.Replica;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.LeaseCheck;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.SimNetwork.Weather;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.RaftMessage;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases beside followers that commit ahead of their leader, and after a restart, which may set a replica back or bring other settings. */
class RestartedReaderTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Key KEY = key(bike(0), PLACE);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFollowerThatCommittedAheadOfItsLeaderGetsNoLeaseWithoutThatEntry(long seed) {
        Stage stage = new Stage(seed, 3, Map.of(Setting.CHECKPOINT_MS.key, "5000"));
        // Followers commit by themselves only where a round trip costs more than a sync.
        stage.cluster.network.setWeather(new Weather(2 * MILLIS, 0, 0));
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 100 * MICROS);
        stage.populate(200);
        stage.rest();
        Machine leader = stage.leader(KEY);
        Machine follower = stage.cluster.running().stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow();
        long range = ground(leader).id();
        long before = ground(leader).applied();
        new LeaseCheck(stage.cluster).start();

        lose(stage, message -> message.getRange() == range && isReply(message));
        stage.client.write(List.of(Edit.put(bike(200), PLACE)), outcomes -> {});
        assertThat(stage.world.runUntil(() -> ground(follower).applied() > before, 5 * SECONDS))
                .isTrue();
        stage.world.runFor(20 * MILLIS);
        follower.stop(false);
        follower.start();
        stage.world.runFor(800 * MILLIS);
        assertThat(ground(leader).applied()).isEqualTo(before);
        assertThat(ground(follower).applied()).isEqualTo(before);

        long node = follower.host().self().getId();
        lose(
                stage,
                message -> message.getRange() == range
                        && Ids.nodeOf(message.getTo()) == node
                        && message.getCommit() > before);
        stage.world.runFor(SECONDS);
        assertThat(ground(leader).applied()).isGreaterThan(before);
        lose(stage, message -> false);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFollowerCommitsAWriteAheadOfItsLeaderButNoSplit(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.cluster.network.setWeather(new Weather(2 * MILLIS, 0, 0));
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 100 * MICROS);
        stage.populate(200);
        stage.rest();
        Replica leader = ground(stage.leader(KEY));
        List<Replica> followers = stage.cluster.running().stream()
                .map(RestartedReaderTest::ground)
                .filter(replica -> replica.self() != leader.self())
                .toList();
        long before = leader.applied();

        lose(stage, message -> message.getRange() == leader.id() && isReply(message));
        stage.client.write(List.of(Edit.put(bike(200), PLACE)), outcomes -> {});
        stage.cluster.await("the write", 5, () -> followers.stream().allMatch(each -> each.applied() > before));
        long written = leader.raft().lastIndex();
        stage.cluster.order(Order.newBuilder()
                .setRange(leader.id())
                .setSplit(Order.Split.newBuilder().addKeys(Wire.of(KEY))));
        stage.world.runFor(300 * MILLIS);

        assertThat(leader.raft().commit()).isEqualTo(before);
        assertThat(followers).allSatisfy(follower -> {
            assertThat(follower.raft().lastIndex()).isGreaterThan(written);
            assertThat(follower.raft().commit()).isEqualTo(written);
        });
        lose(stage, message -> false);
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"400", "700", "1200"})
    void anIdleRangeKeepsALeaseThatIsShorterThanItsServersSetting(String foundedWith) {
        Stage stage = new Stage(1, 3, Map.of(Setting.LEASE_MS.key, foundedWith));
        stage.put(bike(0), PLACE);
        for (Machine machine : stage.cluster.machines) {
            machine.stop(false);
            machine.configure(new Settings(Map.of()));
            machine.start();
        }
        stage.world.runFor(50 * SECONDS);
        int lapses = 0;
        for (int i = 0; i < 2000; i++) {
            stage.world.runFor(10 * MILLIS);
            for (Machine machine : stage.cluster.machines) {
                lapses += ground(machine).mayAnswer(machine.loop().nanos()) ? 0 : 1;
            }
        }
        assertThat(lapses).isZero();
    }

    private static boolean isReply(RaftMessage message) {
        return message.getType() == RaftMessage.Type.APPEND_REPLY
                || message.getType() == RaftMessage.Type.HEARTBEAT_REPLY;
    }

    private static void lose(Stage stage, Predicate<RaftMessage> lost) {
        stage.cluster.network.setCensor(message -> {
            if (!message.hasPeer()) {
                return message;
            }
            List<RaftMessage> kept = message.getPeer().getRaftList().stream()
                    .filter(lost.negate())
                    .toList();
            Message.Builder censored = message.toBuilder();
            censored.getPeerBuilder().clearRaft().addAllRaft(kept);
            return censored.build();
        });
    }

    private static Replica ground(Machine machine) {
        return machine.node().groundReplicas().stream()
                .filter(replica -> replica.span().contains(KEY))
                .findAny()
                .orElseThrow();
    }
}
