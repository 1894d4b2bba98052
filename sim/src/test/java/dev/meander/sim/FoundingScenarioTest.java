package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.ControlRequest;
import dev.meander.wire.DrainRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which cluster an empty server joins, and when it founds one. */
class FoundingScenarioTest extends Servers {
    /** Five servers, of which the three seeds are in one zone. */
    private List<Started> clusterWithSeedsInOneZone() {
        List<Started> ours = IntStream.range(0, 5)
                .mapToObj(i -> new Started().start("n" + i, "z" + Math.max(2, i), "a" + i, seeds("a"), i == 0))
                .toList();
        awaitSettled(ours.getFirst(), 5);
        return ours;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void seedsThatAllComeBackEmptyJoinTheClusterThatCallsThem(int secondsAway) {
        List<Started> ours = clusterWithSeedsInOneZone();
        ours.subList(0, 3).forEach(Started::stop);
        world.runFor(secondsAway * SECONDS);
        List<Started> empty = IntStream.range(0, 3)
                .mapToObj(i -> (i == 0 ? new Started().init() : new Started())
                        .start("n" + i, "z2", "a" + i, seeds("a"), false))
                .toList();
        await(() -> empty.stream().allMatch(server -> server.cluster() != 0));
        assertThat(empty).allMatch(server -> server.cluster() == ours.getLast().cluster());
        awaitSettled(ours.getLast(), 5);
    }

    @Test
    void aFounderWithNoSeedsOfItsOwnJoinsTheClusterThatCallsIt() {
        List<Started> ours = cluster("a", 4);
        ours.getFirst().stop();
        world.runFor(300 * SECONDS);
        Started empty = new Started().init().start("n0", "z0", "a0", List.of(), false);
        await(() -> empty.cluster() != 0);
        assertThat(empty.cluster()).isEqualTo(ours.getLast().cluster());
    }

    @Test
    void aSeedThatHasLeftTheClusterIsStillCalled() {
        List<Started> ours = cluster("a", 4);
        ControlRequest.Builder drain =
                ControlRequest.newBuilder().setDrain(DrainRequest.newBuilder().setName("n0"));
        ask(ours.getLast(), drain);
        awaitStatus(ours.getLast(), status -> status.getNodes(0).getState().equals("drained"));
        ours.getFirst().stop();
        awaitSettled(ours.getLast(), 3);
        world.runFor(60 * SECONDS);
        Started empty = new Started().init().start("n0", "z0", "a0", List.of(), false);
        world.runFor(30 * SECONDS);
        assertThat(empty.cluster()).isZero();
    }

    @Test
    void aClusterThatKnowsOnlyTheAddressIsNeitherJoinedNorFoundedBeside() {
        cluster("a", 4).getFirst().stop();
        Started other = new Started().init().start("other", "z0", "a0", List.of(), false);
        world.runFor(30 * SECONDS);
        assertThat(other.cluster()).isZero();
    }

    @Test
    void seedsThatHaveFoundedAnewDoNotTurnAwayTheServersWithTheData() {
        List<Started> ours = clusterWithSeedsInOneZone();
        ours.subList(0, 3).forEach(Started::stop);
        cluster("a", 3);
        Started restarted = ours.getLast();
        restarted.stop();
        restarted.run(computer("a4"));
        world.runFor(10 * SECONDS);
        assertThat(restarted.refusal).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFounderHearsEveryAddressOfAName(boolean shuffled) {
        shufflesNames = shuffled;
        List<Started> ours = cluster("a", 3);
        ours.forEach(Started::stop);
        List<String> name = nameFor("a1", "a0", "a2");
        new Started().start("n1", "z1", "a1", name, false);
        Started founder = new Started().init().start("n0", "z0", "a0", name, false);
        world.runFor(30 * SECONDS);
        assertThat(founder.cluster()).isZero();
        ours.get(2).run(computer("a2"));
        world.runFor(30 * SECONDS);
        assertThat(founder.cluster()).isZero();
    }

    @Test
    void aClusterFormsThroughANameThatLeadsAServerToItself() {
        List<String> name = nameFor("a2", "a1", "a0");
        Started founder = new Started().init().start("n0", "z0", "a0", name, false);
        new Started().start("n1", "z1", "a1", name, false);
        new Started().start("n2", "z2", "a2", name, false);
        awaitSettled(founder, 3);
    }

    @Test
    void twoFoundersWaitForEachOther() {
        List<String> both = List.of("a0", "a1");
        Started one = new Started().init().start("n0", "z0", "a0", both, false);
        Started other = new Started().init().start("n1", "z1", "a1", both, false);
        world.runFor(30 * SECONDS);
        assertThat(List.of(one, other)).allMatch(server -> server.cluster() == 0);
        other.stop();
        new Started().start("n1", "z1", "a1", both, false);
        await(() -> one.cluster() != 0);
    }

    @Test
    void aClusterIsNeitherShownNorCalledSavedBeforeItIsOnTheDisk() {
        Started founder = new Started().start("n0", "z0", "a0", List.of(), true);
        founder.disk.fail();
        List<Message> reply = new ArrayList<>();
        operator.call("a0:7000", Message.newBuilder().setPing(Ping.getDefaultInstance()), SECONDS, reply::add);
        await(() -> !reply.isEmpty());
        assertThat(reply.getFirst().getCall()).isPositive();
        assertThat(reply.getFirst().getCluster()).isZero();
        assertThat(founder.node.savedCluster()).isZero();
        founder.stop();
        founder.run(computer("a0"));
        await(() -> founder.node.savedCluster() != 0);
    }

    @Test
    void newServersPassOverALoneStrayAmongTheirSeeds() {
        List<Started> ours = cluster("a", 4);
        ours.getFirst().stop();
        new Started().start("n0", "z0", "a0", List.of(), true);
        world.runFor(3 * SECONDS);
        List<Started> added = IntStream.range(4, 12)
                .mapToObj(i -> new Started().start("n" + i, "z" + i % 3, "a" + i, List.of("a0", "a1"), false))
                .toList();
        await(() -> added.stream().allMatch(server -> server.cluster() != 0));
        assertThat(added).allMatch(server -> server.cluster() == ours.getLast().cluster());
    }
}
