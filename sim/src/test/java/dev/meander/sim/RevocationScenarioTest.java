package dev.meander.sim;

import static dev.meander.sim.DropScenarios.begin;
import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Principal;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.DiskImage;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessReply;
import dev.meander.wire.AccessRequest;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.StatusRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A grant is revoked while some servers and a gateway cannot reach the control range. */
class RevocationScenarioTest {
    private final Stage stage = new Stage(1, 9, Map.of());
    private final SimClient gateway = stage.cluster.addClient(options -> options);
    private final AccessGrants copy = new AccessGrants();
    private final Calls admin = new Calls(stage.client.loop, stage.cluster.network.attach(stage.client.loop));

    @BeforeEach
    void grant() {
        ask(AccessRequest.newBuilder()
                .setReplacement(AccessTable.newBuilder()
                        .setId(1)
                        .addGrants(AccessGrant.newBuilder()
                                .setName("fleet")
                                .setDigest(ByteString.copyFrom(AccessGrants.digest("token")))
                                .addLayers("bikes")
                                .addRights(AccessGrant.Right.READ))));
        renew();
        assertThat(copy.bearerOf("token")).isNotNull();
    }

    @Test
    void aGatewayHearsOfItFromTheOneServerThatItReaches() {
        Computer server = others().getFirst();
        stage.cluster.network.separate(List.of(server), control());
        stage.cluster.network.separate(
                List.of(gateway.computer),
                Stream.concat(control().stream(), others().stream().skip(1)).toList());
        compareAfter(10);
        assertThat(copy.bearerOf("token")).isNotNull();
        revoke();
        compareAfter(10);
        assertThat(copy.bearerOf("token")).isNull();
        assertThat(ask(AccessRequest.newBuilder()).getOthersMayServe()).isFalse();
    }

    @Test
    void aServerThatHasMissedItHearsOfItThoughTheControlRangeIsDown() {
        Computer server = others().getFirst();
        List<Computer> rest =
                Stream.concat(control().stream(), others().stream().skip(1)).toList();
        stage.cluster.network.separate(List.of(gateway.computer), rest);
        Runnable heal = stage.cluster.network.separate(List.of(server), rest);
        revoke();
        compareAfter(3);
        assertThat(copy.bearerOf("token")).isNotNull();
        stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL)).forEach(machine -> machine.stop(true));
        heal.run();
        compareAfter(20);
        assertThat(copy.bearerOf("token")).isNull();
    }

    @Test
    void serversThatHaveRestartedWithoutTheControlRangeStillEndAStaleCopy() {
        Supplier<Principal> session = requireNonNull(copy.bearerOf("token"));
        revoke();
        stage.world.runFor(10 * SECONDS);
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        stage.cluster.machines.forEach(machine -> machine.stop(true));
        stage.cluster.machines.stream()
                .filter(machine -> !control.contains(machine))
                .forEach(Machine::start);

        compareAfter(10);

        assertThat(copy.bearerOf("token")).isNull();
        assertThat(session.get().whyNot(AccessGrant.Right.READ, List.of("bikes")))
                .as("nobody here knows which grant has gone")
                .isEqualTo(AccessGrants.NOT_LOADED);

        control.forEach(Machine::start);
        stage.rest();
        renew();
        assertThat(session.get().isRevoked()).isTrue();
    }

    @Test
    void aServerThatIsCutOffGivesItsStatusToNoGrant() {
        Computer server = others().getFirst();
        List<Computer> rest =
                Stream.concat(control().stream(), others().stream().skip(1)).toList();
        stage.cluster.network.separate(List.of(server, gateway.computer), rest);
        revoke();
        stage.world.runFor(60 * SECONDS);
        Calls calls = new Calls(gateway.loop, stage.cluster.network.attach(gateway.loop));
        Supplier<Message> status = () -> {
            CompletableFuture<Message> reply = new CompletableFuture<>();
            ControlRequest.Builder request = ControlRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance());
            gateway.loop.execute(() -> calls.call(
                    server.address(), Message.newBuilder().setControl(request), 9 * SECONDS, reply::complete));
            stage.world.runFor(10 * SECONDS);
            return reply.getNow(Message.getDefaultInstance());
        };
        assertThat(status.get().getControlReply().hasStatus())
                .as("an operator's")
                .isTrue();

        gateway.computer.principal = requireNonNull(copy.bearerOf("token")).get();

        assertThat(status.get().getFailure().getMessage()).isEqualTo(AccessGrants.NO_STATUS);
    }

    @Test
    void theOperatorIsToldIfThoseThatLackItCanServeByThemselves() {
        stage.cluster.network.separate(control(), others());
        stage.world.runFor(30 * SECONDS);
        revoke();
        stage.world.runFor(10 * SECONDS);
        assertThat(ask(AccessRequest.newBuilder()).getOthersMayServe()).isTrue();
    }

    @Test
    void itOutlastsARestoreOfAllDisks() {
        List<Machine> machines = stage.cluster.machines;
        Map<Machine, DiskImage> disks = Maps.toMap(machines, machine -> machine.drive.image.copy());
        revoke();
        renew();
        long revision = copy.table().getRevision();
        machines.forEach(machine -> machine.stop(true));
        disks.forEach(Machine::restore);
        machines.forEach(Machine::start);
        stage.rest();
        renew();
        assertThat(copy.table().getRevision())
                .as("by which a gateway knows to warn")
                .isLessThan(revision);
        KnownIssue.shows(
                "the revoked grant",
                () -> assertThat(copy.bearerOf("token")).as("the revoked grant").isNull());
    }

    @Test
    void restoredDisksBringAGrantBackOnlyUntilItsEnd() {
        AccessTable.Builder table = copy.table().toBuilder().setId(3).setReplaces(1);
        table.getGrantsBuilder(0).setTermS(60).setEndsS(stage.client.loop.wallMicros() / 1_000_000 + 60);
        ask(AccessRequest.newBuilder().setReplacement(table));
        renew();
        assertThat(copy.bearerOf("token")).isNotNull();
        List<Machine> machines = stage.cluster.machines;
        Map<Machine, DiskImage> disks = Maps.toMap(machines, machine -> machine.drive.image.copy());
        ask(AccessRequest.newBuilder()
                .setReplacement(AccessTable.newBuilder().setId(4).setReplaces(3)));
        machines.forEach(machine -> machine.stop(true));
        stage.world.runFor(120 * SECONDS);

        disks.forEach(Machine::restore);
        machines.forEach(Machine::start);
        stage.world.runFor(20 * SECONDS);
        renew();

        assertThat(copy.table().getEndedList()).extracting(AccessGrant::getName).containsExactly("fleet");
        assertThat(copy.bearerOf("token")).isNull();
    }

    private List<Computer> control() {
        return stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL)).stream()
                .map(machine -> machine.computer)
                .toList();
    }

    private List<Computer> others() {
        return stage.cluster.machines.stream()
                .map(machine -> machine.computer)
                .filter(computer -> !control().contains(computer))
                .toList();
    }

    private void revoke() {
        ask(AccessRequest.newBuilder()
                .setReplacement(AccessTable.newBuilder().setId(2).setReplaces(1)));
    }

    private void renew() {
        var _ = begin(gateway, client -> client.renew(copy));
        stage.world.runFor(5 * SECONDS);
    }

    private void compareAfter(int seconds) {
        stage.world.runFor(seconds * SECONDS);
        var _ = begin(gateway, client -> client.compare(copy));
        stage.world.runFor(SECONDS);
    }

    private AccessReply ask(AccessRequest.Builder request) {
        CompletableFuture<Message> reply = new CompletableFuture<>();
        String leader = stage.leader(Key.CONTROL).computer.address();
        Message.Builder message =
                Message.newBuilder().setControl(ControlRequest.newBuilder().setAccess(request));
        return call(stage, _ -> {
                    admin.call(leader, message, 5 * SECONDS, reply::complete);
                    return reply;
                })
                .join()
                .getControlReply()
                .getAccess();
    }
}
