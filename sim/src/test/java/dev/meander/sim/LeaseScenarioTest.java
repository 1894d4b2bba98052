package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.server.range.core.Replica;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.LeaseCheck;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Computer;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An idle range, whose leases only its servers' echoes renew, loses what those leases rest on. */
@ParameterizedClass
@MethodSource("seedsAndLeases")
class LeaseScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Key KEY = key(bike(0), PLACE);

    private final Stage stage;
    private final long lease;
    private final long range;
    private final Machine leader;
    private final Machine follower;
    private final Machine successor;
    private final long followerId;

    static Stream<Arguments> seedsAndLeases() {
        return LongStream.rangeClosed(1, 6)
                .boxed()
                .flatMap(seed -> Stream.of(
                        Arguments.of(seed, new Settings(Map.of())),
                        Arguments.of(seed, new Settings(Map.of("lease.ms", "2000")))));
    }

    LeaseScenarioTest(long seed, Settings settings) {
        lease = settings.get(Setting.LEASE_MS) * MILLIS;
        stage = new Stage(seed, 3, settings);
        stage.put(bike(0), PLACE);
        stage.world.runFor(stage.world.between(50 * SECONDS, 51 * SECONDS));
        range = stage.cluster.rangeOf(KEY).getId();
        leader = stage.leader(KEY);
        List<Machine> others = stage.cluster.running().stream()
                .filter(machine -> machine != leader)
                .toList();
        follower = others.getFirst();
        successor = others.getLast();
        followerId = id(follower);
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
        stage.world.runFor(lease * 3 / 4);
        Runnable second = separate(leader, follower);
        awaitLapse(leader);
        first.run();
        second.run();
        stage.finish();
    }

    @Test
    void aServerThatHasHandedARangeOverRenewsItsLeasesNoMore() {
        Runnable heal = separate(follower, successor);
        handOver(KEY, successor);
        awaitLapse(follower);
        assertThat(stage.leader(KEY)).isSameAs(successor);
        heal.run();
        stage.finish();
    }

    @Test
    void aReplicaThatCannotApplyASplitLosesItsLeaseBeforeThePartsGoOn() {
        restartFollowerWithoutItsRows();
        stage.split(KEY);
        awaitLapse(follower);
        follower.drive.readNanos = 0;
        stage.finish();
    }

    @Test
    void aGrantMadeWhileASplitIsProposedDoesNotStand() {
        restartFollowerWithoutItsRows();
        drop(message -> message.getRange() == range && message.getType() == RaftMessage.Type.APPEND);
        stage.cluster.order(Order.newBuilder()
                .setRange(range)
                .setSplit(Order.Split.newBuilder().addKeys(Wire.of(KEY))));
        stage.world.runFor(lease * 35 / 100);
        endCensorship();
        stage.split(KEY);
        awaitLapse(follower);
        follower.drive.readNanos = 0;
        stage.finish();
    }

    @Test
    void anEchoOfAnEarlierStartRenewsNothing() {
        follower.stop(false);
        follower.start();
        censorBatches(this::silenceFollower);
        stage.world.runFor(lease * 3 / 10);
        endCensorship();
        stage.world.runFor(5 * SECONDS);
        Runnable heal = separate(follower, leader, successor);
        awaitLapse(follower);
        heal.run();
        stage.finish();
    }

    @Test
    void twoOfFiveVotersRenewNoLeaseBetweenThem() {
        dropOnlyOrders();
        handOver(Key.CONTROL, successor);
        stage.world.runFor(SECONDS);
        stage.cluster.startServers(2);
        List<Machine> added = stage.cluster.machines.subList(3, 5);
        added.forEach(this::addVoter);
        stage.world.runFor(5 * SECONDS);
        assertThat(stage.cluster.rangeOf(KEY).getMembers().getVotersCount()).isEqualTo(5);
        assertThat(stage.leader(KEY)).isSameAs(leader);

        Runnable first = separate(leader, successor, added.getFirst(), added.getLast());
        Runnable second = separate(follower, successor, added.getFirst(), added.getLast());
        awaitLapse(follower);
        endCensorship();
        first.run();
        second.run();
        stage.finish();
    }

    @Test
    void aFollowerThatHasVotedInANewTermTakesNoMoreEchoesFromItsOldLeader() {
        long term = hint(leader).getTerm();
        // The old leader hears nothing of the new term, and the follower only the request for its vote.
        drop(message -> message.getTerm() > term
                && (isFor(leader, message)
                        || (isFor(follower, message) && message.getType() != RaftMessage.Type.VOTE)));
        // An idle replica renews only now and then, and the lease must outlast the handover.
        Replica idle = follower.node().groundReplicas().iterator().next();
        long end = idle.leaseEndNanos();
        assertThat(stage.world.runUntil(() -> idle.leaseEndNanos() > end, lease))
                .isTrue();
        handOver(KEY, successor);
        stage.world.runFor(lease * 3 / 8);
        Runnable heal = separate(follower, leader, successor);
        dropOnlyOrders();
        awaitLapse(follower);
        assertThat(stage.leader(KEY)).isSameAs(successor);
        heal.run();
        stage.finish();
    }

    @Test
    void aFollowerThatHasVotedInANewTermTakesNoGrantThatWasOnItsWay() {
        // Without echoes the follower's lease runs low, so it asks, and the grants wait in the link.
        censorBatches(PeerBatch.Builder::clearEchoBoot);
        stage.world.runFor(lease / 4);
        Runnable deliver = stage.cluster.network.cut(List.of(leader.computer), List.of(follower.computer));
        Runnable rejoin = separate(leader, successor);
        censorBatches(batch -> {
            strike(
                    batch,
                    message -> isFollowersCampaign(message)
                            || (isFor(follower, message) && message.getType() == RaftMessage.Type.APPEND));
            if (batch.getTo() != followerId) {
                batch.clearGrants();
            }
        });
        stage.cluster.await("an election", 5, () -> hint(successor).getLeader() == id(successor));
        Runnable heal = separate(follower, successor);
        deliver.run();
        rejoin.run();
        stage.world.runFor(2 * lease);
        assertThat(mayAnswer(follower)).isFalse();
        dropOnlyOrders();
        heal.run();
        stage.finish();
    }

    @Test
    void aGrantThatHasRunOutIsNotRevivedByItsHoldersNextBatch() {
        // Any other range between the two would end the epoch if it changed its leader.
        dropOnlyOrders();
        handOver(Key.CONTROL, leader);
        stage.world.runFor(SECONDS);
        for (RangeDescriptor home : stage.cluster.ranges(Span.HOMES)) {
            handOver(Wire.span(home).start(), successor);
        }
        stage.world.runFor(SECONDS);
        stage.put(bike(0), PLACE);

        // The follower goes unheard for nearly a lease, and then misses a write.
        Predicate<RaftMessage> lost =
                message -> isFor(follower, message) || message.getType() == RaftMessage.Type.CAMPAIGN_NOW;
        censorBatches(batch -> {
            silenceFollower(batch);
            strike(batch, lost);
        });
        stage.world.runFor(lease * 7 / 8);
        List<Outcome> outcomes = new ArrayList<>();
        stage.client.write(List.of(Edit.put(bike(0), PLACE)), outcomes::addAll);
        stage.world.runFor(50 * MILLIS);
        // A leader that is handing over cannot drop the reader, which would end the epoch too.
        leader.loop().execute(() -> leader.node().handOver(() -> {}));
        stage.cluster.await("the grant to run out", 1, () -> !outcomes.isEmpty());

        drop(lost);
        stage.world.runFor(lease * 3 / 10);
        assertThat(mayAnswer(follower)).isFalse();
        dropOnlyOrders();
        leader.stop(false);
        leader.start();
        stage.finish();
    }

    private void restartFollowerWithoutItsRows() {
        follower.stop(false);
        follower.drive.readNanos = 60 * SECONDS;
        follower.start();
        stage.world.runFor(stage.world.between(10 * SECONDS, 11 * SECONDS));
        assertThat(mayAnswer(follower)).isTrue();
    }

    private void addVoter(Machine machine) {
        stage.cluster.await("a further voter", 30, () -> {
            stage.cluster.order(Order.newBuilder()
                    .setRange(range)
                    .setMove(Order.Move.newBuilder().setAdd(id(machine))));
            return stage.cluster.rangeOf(KEY).getMembers().getVotersList().stream()
                    .anyMatch(voter -> Ids.nodeOf(voter) == id(machine));
        });
    }

    private boolean isFollowersCampaign(RaftMessage message) {
        return message.getType() == RaftMessage.Type.PRE_VOTE && Ids.nodeOf(message.getFrom()) == followerId;
    }

    private static RangeHint hint(Machine machine) {
        return machine.node().groundReplicas().iterator().next().hint();
    }

    private static long id(Machine machine) {
        return machine.host().self().getId();
    }

    private void handOver(Key key, Machine to) {
        stage.cluster.order(
                Order.newBuilder().setRange(stage.cluster.rangeOf(key).getId()).setLead(id(to)));
    }

    /** From now on these messages are lost, while the batches that would carry them arrive. */
    private void drop(Predicate<RaftMessage> lost) {
        censorBatches(batch -> strike(batch, lost));
    }

    /** Until the next call. The planner's orders are lost meanwhile, so that it leaves the script alone. */
    private void censorBatches(Consumer<PeerBatch.Builder> edit) {
        stage.cluster.network.setCensor(message -> {
            Message.Builder censored = message.toBuilder();
            if (message.hasPeer()) {
                edit.accept(censored.getPeerBuilder());
            } else if (message.getControl().hasOrders()) {
                censored.getControlBuilder().getOrdersBuilder().clear();
            }
            return censored.build();
        });
    }

    private void dropOnlyOrders() {
        censorBatches(batch -> {});
    }

    private void endCensorship() {
        stage.cluster.network.setCensor(message -> message);
    }

    private static void strike(PeerBatch.Builder batch, Predicate<RaftMessage> lost) {
        List<RaftMessage> kept =
                batch.getRaftList().stream().filter(lost.negate()).toList();
        batch.clearRaft().addAllRaft(kept);
    }

    /** A batch with no addressee is ignored. */
    private void silenceFollower(PeerBatch.Builder batch) {
        if (batch.getFrom() == followerId) {
            batch.clearTo();
        }
    }

    private boolean isFor(Machine machine, RaftMessage message) {
        return message.getRange() == range && Ids.nodeOf(message.getTo()) == id(machine);
    }

    private Runnable separate(Machine one, Machine... others) {
        List<Computer> rest = Stream.of(others).map(machine -> machine.computer).toList();
        return stage.cluster.network.separate(List.of(one.computer), rest);
    }

    private void awaitLapse(Machine stale) {
        assertThat(mayAnswer(stale)).isTrue();
        stage.world.runFor(2 * lease);
        assertThat(mayAnswer(stale)).isFalse();
    }

    private static boolean mayAnswer(Machine machine) {
        return machine.node().groundReplicas().stream()
                .anyMatch(replica -> replica.mayAnswer(machine.loop().nanos()));
    }
}
