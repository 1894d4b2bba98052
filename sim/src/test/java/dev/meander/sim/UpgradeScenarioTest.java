package dev.meander.sim;

import static dev.meander.sim.cluster.Rollout.NEW;
import static dev.meander.sim.cluster.Rollout.OLD;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Versions;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Aftermath;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.RestCheck;
import dev.meander.sim.cluster.Rollout;
import dev.meander.sim.cluster.RoutingCheck;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.Workload;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.World;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Command;
import dev.meander.wire.ControlReply;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    private final List<String> refusals = new ArrayList<>();
    private World world;
    private SimCluster cluster;
    private SimClient client;

    @Test
    void aRollForwardsBackAndForwardsFailsNoCallAndPausesNoWrite() {
        form(1, 4, 3, Map.of("range.max-items", "20"));
        client.onFailure(error -> {
            throw new AssertionError(error);
        });
        Workload workload = new Workload(world, List.of(client), 100 * MILLIS, false);
        workload.start();
        world.runFor(10 * SECONDS);
        for (Versions build : List.of(NEW, OLD, NEW)) {
            for (Machine machine : cluster.machines) {
                machine.loop().execute(() -> machine.node().handOver(() -> machine.stop(false)));
                while (machine.up()) {
                    assertWritesFlowFor(100 * MILLIS);
                }
                assertWritesFlowFor(3 * SECONDS);
                install(machine, build);
                machine.start();
                assertWritesFlowFor(5 * SECONDS);
            }
            assertThat(status().getClusterVersion()).isEqualTo(OLD.newest());
        }
        assertThat(notices()).singleElement().asString().startsWith("Every server has a cluster version after");

        assertThat(upgrade()).isEqualTo("version " + NEW.newest());
        assertThat(status().getClusterVersion()).isEqualTo(NEW.newest());
        assertThat(notices()).isEmpty();
        assertThat(refusals).isEmpty();
        workload.stop();
        new Aftermath(cluster, new RoutingCheck(cluster)).check(workload.towns());
    }

    /** The copies are slow, so that a server which only runs again is far from able to stand in for the next. */
    @Test
    void theNextServerCanStopOnceTheLastHasCaughtUp() {
        form(1, 3, 3, Map.of("range.max-items", "40", "raft.log-keep-bytes", "1", "snapshot.chunk-bytes", "64"));
        Machine first = cluster.machines.getFirst();
        Machine next = cluster.machines.getLast();
        first.stop(false);
        for (int i = 0; i < 200; i++) {
            write();
        }
        world.runFor(10 * SECONDS);
        cluster.network.lag(first.computer, 40 * MILLIS);
        first.start();
        cluster.await("a notice", 10, () -> !notices().isEmpty());
        assertThat(first.host().hasCaughtUp()).isFalse();
        cluster.await("the notice to end", 120, () -> {
            List<String> notices = notices();
            assertThat(notices).isSubsetOf("Servers that are catching up after a start: n1.");
            return notices.isEmpty();
        });
        assertThat(first.host().hasCaughtUp()).isTrue();
        cluster.network.lag(first.computer, -40 * MILLIS);

        next.loop().execute(() -> next.node().handOver(() -> next.stop(false)));
        assertWritesFlowFor(8 * SECONDS);
        assertThat(next.up()).isFalse();
    }

    @Test
    void theSwitchWaitsForEveryServer() {
        form(1, 4, 3, Map.of());
        assertThat(upgrade()).isEqualTo("version " + OLD.newest());
        Machine last = cluster.machines.getLast();
        cluster.machines.subList(0, 3).forEach(machine -> restart(machine, NEW));
        assertThat(upgrade()).contains("no cluster version after " + OLD.newest() + ": n4.");

        // It has only just stopped, perhaps to go back, and its last report was of the new build.
        restart(last, NEW);
        last.stop(false);
        assertThat(upgrade()).contains("not known what release these servers run: n4.");
        assertThat(status().getClusterVersion()).isEqualTo(OLD.newest());

        last.start();
        rest();
        assertThat(upgrade()).isEqualTo("version " + NEW.newest());
    }

    @Test
    void aServerThatHasOnlyJustJoinedCounts() {
        formAndRoll();
        CompletableFuture<ControlReply> first = client.client.control(Rollout.UPGRADE);
        cluster.await("the first reply", 11, first::isDone);
        // So that the three have reported since.
        world.runFor(SECONDS);
        Machine leader = cluster.machines.stream()
                .filter(machine -> machine.host().leadsControl())
                .findFirst()
                .orElseThrow();
        cluster.startServers(1);
        while (leader.host().roster().size() < 4) {
            world.runFor(MILLIS / 10);
        }

        assertThat(upgrade()).contains("no cluster version after " + OLD.newest() + ": n4.");
    }

    @Test
    void aReportThatWasMadeBeforeTheRequestCountsForNothingHoweverLateItComes() {
        formAndRoll();
        Machine going = cluster.machines.stream()
                .filter(machine -> !machine.host().leadsControl())
                .findFirst()
                .orElseThrow();
        Runnable deliver = cluster.network.cut(
                List.of(going.computer),
                cluster.machines.stream().map(machine -> machine.computer).toList());
        world.runFor(600 * MILLIS);
        // Its last report is on its way, and it makes no other.
        going.pause();
        CompletableFuture<ControlReply> first = client.client.control(Rollout.UPGRADE);
        cluster.await("the first reply", 11, first::isDone);
        deliver.run();

        assertThat(upgrade()).contains("not known what release these servers run");
        assertThat(status().getClusterVersion()).isEqualTo(OLD.newest());
    }

    @Test
    void afterTheSwitchEveryFolderRefusesTheOldBuildThoughAllLostPowerAtOnce() {
        formAndRoll();
        upgrade();
        cluster.machines.forEach(machine -> machine.stop(true));
        for (Machine machine : cluster.machines) {
            install(machine, OLD);
            machine.start();
        }
        assertThat(refusals).hasSize(3).allMatch(reason -> reason.contains("this data folder is at cluster version"));
    }

    @Test
    void soDoesOneThatHasTheNewVersionOnlyInItsLog() {
        form(1, 3, 3, Map.of("checkpoint.ms", "60000"));
        cluster.machines.forEach(machine -> restart(machine, NEW));
        Machine machine = cluster.machines.getFirst();
        machine.loop()
                .execute(() -> assertThat(machine.host().takeUp(NEW.newest())).isTrue());
        write();
        world.runFor(SECONDS);
        assertThat(machine.host().version().saved()).isEqualTo(OLD.newest());
        machine.stop(true);
        install(machine, OLD);
        machine.start();
        assertThat(refusals).singleElement().asString().contains("this data folder is at cluster version");
    }

    @Test
    void anOldBuildThatMissedTheSwitchStopsAtItsFirstMessage() {
        formAndRoll();
        Machine machine = cluster.machines.getFirst();
        DiskImage before = machine.drive.image.copy();
        upgrade();
        machine.stop(false);
        machine.restore(before);
        install(machine, OLD);
        machine.start();
        cluster.await("its refusal", 2, () -> !refusals.isEmpty());
        assertThat(refusals.getFirst()).startsWith("the cluster is at cluster version " + NEW.newest());
    }

    @Test
    void aBuildWithoutTheClustersVersionIsNotEnrolled() {
        formAndRoll();
        cluster.equip(machine -> install(machine, new Versions(NEW.newest(), NEW.newest() + 1)));
        cluster.startServers(1);
        cluster.await("its refusal", 5, () -> !refusals.isEmpty());
        assertThat(refusals.getFirst()).contains("first run `meander upgrade`");
        rest();

        upgrade();
        cluster.equip(machine -> install(machine, OLD));
        cluster.startServers(1);
        cluster.await("its refusal", 5, () -> refusals.size() == 2);
        assertThat(refusals.getLast()).contains("a later release");
        assertThat(status().getNodesCount()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommandThatIsNotWhollyKnownHaltsAFollower(boolean nested) {
        form(1, 3, 3, Map.of());
        UnknownFieldSet later = UnknownFieldSet.newBuilder()
                .addField(
                        999,
                        UnknownFieldSet.Field.newBuilder()
                                .addLengthDelimited(ByteString.copyFromUtf8("new"))
                                .build())
                .build();
        Command.Builder command = nested
                ? Command.newBuilder().setEnroll(Server.newBuilder().setId(1).setUnknownFields(later))
                : Command.newBuilder().setUnknownFields(later);
        cluster.running()
                .forEach(machine -> machine.loop().execute(() -> machine.host().propose(command, _ -> {})));
        assertThatThrownBy(() -> world.runFor(2 * SECONDS))
                .hasMessageContaining("does not know (field 999 of " + (nested ? "Server" : "Command"));
    }

    @Test
    void anotherClustersVersionStopsNobody() {
        form(1, 3, 3, Map.of());
        cluster.network.setCensor(message -> message.hasMap()
                ? message.toBuilder().setCluster(7).setVersion(99).build()
                : message);
        world.runFor(3 * SECONDS);
        assertThat(refusals).isEmpty();
    }

    @Test
    void settingsThatDifferAndASingleZoneAreNoticedWithoutBeingProblems() {
        form(1, 3, 1, Map.of());
        assertThat(notices()).containsExactly("All 3 servers are in zone z0, whose loss would take every copy.");

        Machine machine = cluster.machines.getLast();
        String asByDefault = Long.toString(Setting.LEASE_MS.byDefault);
        machine.configure(new Settings(Map.of("range.max-items", "5000", "threads", "1", "lease.ms", asByDefault)));
        restart(machine, OLD);
        assertThat(notices())
                .hasSize(2)
                .contains("Servers differ in range.max-items: 5000 on n3; the default on n1, n2.");
        assertThat(status().getProblemsList()).isEmpty();
    }

    @Test
    void theSwitchDoesNotWaitForADeadServerThatHasBeenDrained() {
        form(1, 4, 3, Map.of("repair.after-ms", "600000"));
        cluster.machines.subList(0, 3).forEach(machine -> restart(machine, NEW));
        Machine dead = cluster.machines.getLast();
        dead.stop(true);
        assertThat(upgrade()).contains("n4", "drain them");

        var _ = client.client.drain("n4");
        cluster.await(
                "the drain",
                60,
                () -> cluster.ranges(Span.ALL).stream()
                        .flatMap(range -> Wire.replicas(range.getMembers()).stream())
                        .allMatch(replica -> cluster.running().stream()
                                .anyMatch(machine -> machine.host().self().getId() == Ids.nodeOf(replica))));
        world.runFor(2 * SECONDS);

        assertThat(upgrade()).isEqualTo("version " + NEW.newest());
        dead.start();
        world.runFor(10 * SECONDS);
        assertThat(refusals).hasSize(1);
    }

    private void form(long seed, int servers, int zones, Map<String, String> settings) {
        world = new World(seed, null);
        cluster = new SimCluster(world, new SimNetwork(world, 4 << 20), new Settings(settings), zones);
        cluster.equip(machine -> install(machine, OLD));
        cluster.startServers(servers);
        rest();
        client = cluster.addClient(options -> options);
    }

    private void formAndRoll() {
        form(1, 3, 3, Map.of());
        cluster.machines.forEach(machine -> restart(machine, NEW));
    }

    /** A server that refuses is given the new build. */
    private void install(Machine machine, Versions build) {
        machine.install(build, _ -> {}, (_, reason) -> {
            refusals.add(reason);
            install(machine, NEW);
        });
    }

    private void restart(Machine machine, Versions build) {
        machine.stop(false);
        install(machine, build);
        machine.start();
        rest();
    }

    private void rest() {
        new RestCheck(cluster).awaitRest(180);
        world.runFor(2 * SECONDS);
    }

    private void write() {
        Edit edit = Edit.put(Stage.bike(world.random().nextInt(1000)), PLACE);
        assertThat(client.writeNow(edit).error()).isNull();
    }

    /** Waiting out a lease or an election would take a second or two. */
    private void assertWritesFlowFor(long nanos) {
        for (long end = world.now() + nanos; world.now() < end; world.runFor(20 * MILLIS)) {
            long began = world.now();
            write();
            assertThat(world.now() - began).isLessThan(500 * MILLIS);
        }
    }

    /** The version reached, or why not. */
    private String upgrade() {
        for (long end = world.now() + 20 * SECONDS; world.now() < end; world.runFor(250 * MILLIS)) {
            CompletableFuture<ControlReply> reply = client.client.control(Rollout.UPGRADE);
            cluster.await("a reply", 11, reply::isDone);
            if (reply.isCompletedExceptionally()) {
                return reply.exceptionNow().toString();
            }
            if (reply.join().getUpgrade().getDone()) {
                return "version " + reply.join().getUpgrade().getVersion();
            }
        }
        throw new AssertionError("the upgrade neither ends nor fails");
    }

    private ClusterStatus status() {
        CompletableFuture<ClusterStatus> status = client.client.status();
        cluster.await("a status", 11, status::isDone);
        return status.join();
    }

    private List<String> notices() {
        return status().getNoticesList().stream()
                .map(ClusterStatus.Problem::getWhat)
                .toList();
    }
}
