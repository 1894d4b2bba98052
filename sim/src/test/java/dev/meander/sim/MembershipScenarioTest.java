package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DrainRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.LayoutRequest;
import dev.meander.wire.Message;
import dev.meander.wire.WireKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Servers with the wrong folders, names and addresses, and the requests that an operator makes. */
class MembershipScenarioTest extends Servers {
    private Message drain(Started server, String name, boolean cancel) {
        return ask(
                server,
                ControlRequest.newBuilder()
                        .setDrain(DrainRequest.newBuilder().setName(name).setCancel(cancel)));
    }

    @Test
    void aFolderOfAnotherClusterIsRefusedAndHarmsNeither() {
        List<Started> ours = cluster("a", 3);
        List<Started> theirs = cluster("b", 3);
        Started stray = theirs.get(2);
        stray.stop();
        ours.get(2).stop();
        stray.start("n2", "z2", "a2", seeds("a"), false);
        await(() -> !stray.refusal.isEmpty());
        assertThat(stray.refusal).contains("another cluster", "Keep the folder").doesNotContain("empty");
        assertThat(status(theirs.getFirst()).getNodes(2).getAddress()).isEqualTo("b2:7000");
        ours.get(2).run(computer("a2"));
        awaitSettled(ours.getFirst(), 3);
    }

    @Test
    void aStrayAtTheOnlySeedAddressStopsNobody() {
        List<Started> ours = cluster("a", 4);
        ours.forEach(Started::stop);
        new Started().start("n0", "z0", "a0", List.of(), true);
        world.runFor(3 * SECONDS);
        ours.get(1).start("n1", "z1", "a1", List.of("a0"), false);
        world.runFor(10 * SECONDS);
        ours.get(2).start("n2", "z2", "a2", List.of("a0"), false);
        ours.get(3).start("n3", "z0", "a3", List.of("a0"), false);
        awaitStatus(ours.get(1), ClusterStatus::getServing);
        assertThat(ours).allMatch(server -> server.refusal.isEmpty());
    }

    @Test
    void serversThatAreGivenNoNameKeepTheirOwnAtNewAddresses() {
        List<Started> ours = IntStream.range(0, 3)
                .mapToObj(i -> new Started().start("", "z" + i, "a" + i, seeds("a"), i == 0))
                .toList();
        awaitSettled(ours.getFirst(), 3);
        ours.forEach(Started::stop);
        IntStream.range(0, 3).forEach(i -> ours.get(i).start("", "z" + i, "b" + i, seeds("b"), false));
        assertThat(awaitSettled(ours.getFirst(), 3).getNodesList())
                .allMatch(node ->
                        node.getName().startsWith("a") && node.getAddress().startsWith("b"));
    }

    @Test
    void aNewDiskThatIsGivenNoNameDoesNotTakeThatOfAServerWhichHasMovedAway() {
        List<Started> ours = IntStream.range(0, 3)
                .mapToObj(i -> new Started().start("", "z" + i, "a" + i, seeds("a"), i == 0))
                .toList();
        awaitSettled(ours.getFirst(), 3);
        ours.subList(1, 3).forEach(Started::stop);
        ours.get(1).start("", "z1", "a2", seeds("a"), false);
        ours.get(2).start("", "z2", "a1", seeds("a"), false);
        world.runFor(30 * SECONDS);
        awaitSettled(ours.getFirst(), 3);

        ours.get(2).stop();
        Started fresh = new Started().start("", "z2", "a1", seeds("a"), false);
        world.runFor(30 * SECONDS);
        assertThat(fresh.refusal).isEmpty();
        assertThat(fresh.node.host().self().getName()).isEqualTo("a2:7000");
        awaitSettled(ours.getFirst(), 3);
    }

    @Test
    void aSecondServerOfOneNameIsRefused() {
        List<Started> ours = cluster("a", 3);
        Started twin = new Started().start("n1", "z1", "twin", seeds("a"), false);
        await(() -> !twin.refusal.isEmpty());
        assertThat(twin.refusal).contains("already named n1");
        assertThat(awaitSettled(ours.getFirst(), 3).getNodes(1).getAddress()).isEqualTo("a1:7000");
    }

    @Test
    void aReplacedServerThatComesBackDoesNotEvictItsSuccessor() {
        List<Started> ours = cluster("a", 3);
        Started old = ours.get(1);
        old.stop();
        Started successor = new Started().start("n1", "z1", "spare", seeds("a"), false);
        awaitSettled(ours.getFirst(), 3);
        awaitStatus(ours.getFirst(), status -> status.getNodes(1).getAddress().equals("spare:7000"));
        old.run(computer("a1"));
        await(() -> !old.refusal.isEmpty());
        assertThat(old.rebuilds).isOne();
        assertThat(successor.rebuilds).isZero();
        assertThat(awaitSettled(ours.getFirst(), 3).getNodes(1).getAddress()).isEqualTo("spare:7000");
    }

    @Test
    void statusNamesTheOldDisksThatARangeWaitsFor() {
        List<Started> ours = cluster("a", 9);
        List<ClusterStatus.Range> ranges = status(ours.getFirst()).getRangesList();
        List<String> control = ranges.getLast().getReplicasList();
        List<String> two = ranges.stream()
                .map(range -> range.getReplicasList().stream()
                        .filter(name -> !control.contains(name))
                        .limit(2)
                        .toList())
                .filter(names -> names.size() == 2)
                .findFirst()
                .orElseThrow();
        for (String name : two) {
            Started server = ours.get(Integer.parseInt(name.substring(1)));
            server.stop();
            server.drive.image = new DiskImage();
            server.run(computer(name.replace('n', 'a')));
        }
        ClusterStatus status = awaitStatus(
                ours.getFirst(),
                now -> now.getRangesList().stream()
                        .anyMatch(range -> range.getReplicasCount() == 1
                                && range.getOldDisksList().containsAll(two)));
        assertThat(status.getProblems(0).getRemedy()).contains(two.getFirst() + " (its old disk)");
    }

    @Test
    void aServerThatIsStoppedJustAfterItJoinsKeepsItsId() {
        cluster("a", 3);
        Started fresh = new Started().start("n3", "z0", "a3", seeds("a"), false);
        while (fresh.node.host().cluster() == 0) {
            world.runFor(SECONDS / 100);
        }
        world.runFor(SECONDS / 50);
        long id = fresh.node.host().self().getId();
        fresh.stop();
        assertThat(fresh.run(computer("a3")).node.host().self().getId()).isEqualTo(id);
    }

    @Test
    void aWholeClusterMovesToNewAddresses() {
        List<Started> ours = cluster("a", 6);
        ours.forEach(Started::stop);
        IntStream.range(0, 6).forEach(i -> ours.get(i).start("n" + i, "z" + i % 3, "b" + i, seeds("b"), false));
        assertThat(awaitSettled(ours.get(4), 6).getNodesList())
                .allMatch(node -> node.getAddress().startsWith("b"));
    }

    @Test
    void theMapSpreadsAfterARestartWithoutTheControlRange() {
        List<Started> ours = cluster("a", 12);
        ClusterStatus before = status(ours.getFirst());
        List<String> lost = before.getRangesList().getLast().getReplicasList().subList(0, 2);
        ours.forEach(Started::stop);
        List<Started> left = new ArrayList<>();
        for (int i = 0; i < ours.size(); i++) {
            if (!lost.contains("n" + i)) {
                left.add(ours.get(i).run(computer("a" + i)));
            }
        }
        world.runFor(10 * SECONDS);
        for (Started server : left) {
            assertThat(server.node.host().map().routes(Span.ALL)).hasSize(before.getRangeCount());
        }
        ClusterStatus status = status(left.getLast());
        assertThat(status.getCurrent()).isFalse();
        assertThat(status.getRangeCount()).isEqualTo(before.getRangeCount());
        assertThat(status.getProblems(0).getRemedy()).contains(lost);
    }

    @Test
    void aDeadServerIsNamedAndThenReplacedInTheControlRangeToo() {
        List<Started> ours = cluster("a", 6);
        ours.getFirst().stop();
        awaitStatus(
                ours.getLast(),
                status -> status.getProblemsList().stream()
                        .anyMatch(problem -> problem.getWhat().equals("Servers that are down: n0.")));
        ClusterStatus status = awaitStatus(
                ours.getLast(), now -> now.getSettled() && now.getNodes(0).getReplicas() == 0);
        assertThat(status.getRangesList()).allMatch(range -> range.getReplicasCount() == 3);
    }

    @Test
    void aDrainedServerLeavesOnceItIsSwitchedOff() {
        List<Started> ours = cluster("a", 4);
        Started asked = ours.getLast();
        assertThat(drain(asked, "nobody", false).getFailure().getCode()).isEqualTo(Failure.Code.INVALID);
        drain(asked, "n0", false);
        awaitStatus(asked, status -> status.getNodes(0).getState().equals("drained"));
        world.runFor(2 * SECONDS);
        assertThat(drain(asked, "n0", false).getControlReply().getDrain().getDone())
                .isTrue();
        assertThat(drain(asked, "n1", false).getFailure().getCode()).isEqualTo(Failure.Code.CONFLICT);

        drain(asked, "n0", true);
        assertThat(awaitSettled(asked, 4).getNodes(0).getReplicas()).isPositive();
        drain(asked, "n0", false);
        awaitStatus(asked, status -> status.getNodes(0).getState().equals("drained"));
        ours.getFirst().stop();
        awaitSettled(asked, 3);
    }

    @Test
    void twoDrainsAtOnceCannotLeaveTooFewServers() {
        List<Started> ours = cluster("a", 4);
        assertThat(drain(ours.getFirst(), "n3", false).hasFailure()).isFalse();
        assertThat(drain(ours.getFirst(), "n2", false).getFailure().getCode()).isEqualTo(Failure.Code.CONFLICT);
    }

    @Test
    void aLayoutOfKeysThatAreNotGroundIsRefused() {
        LayoutRequest.Builder layout =
                LayoutRequest.newBuilder().setItems(1_000_000).addSample(Wire.of(Span.HOMES.start()));
        Started server = cluster("a", 3).getLast();
        assertThat(ask(server, ControlRequest.newBuilder().setLayout(layout))
                        .getFailure()
                        .getCode())
                .isEqualTo(Failure.Code.INVALID);
        layout.setSample(0, WireKey.newBuilder().setCell(-1));
        assertThat(ask(server, ControlRequest.newBuilder().setLayout(layout)).hasFailure())
                .isTrue();
    }
}
