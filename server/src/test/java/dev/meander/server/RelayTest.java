package dev.meander.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.Protocol;
import dev.meander.server.base.Caller;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Services;
import dev.meander.server.base.Ticket;
import dev.meander.server.base.VersionClock;
import dev.meander.server.config.Settings;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import dev.meander.wire.Warmth;
import dev.meander.wire.Write;
import dev.meander.wire.WriteRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What crosses a relay's link, on which the far server takes it for a node's word. */
class RelayTest extends StillLoop implements Loop, Network {
    private static final long CLUSTER = 7;
    private static final long FAR = 2;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Recording client = new Recording();
    private final Recording far = new Recording();
    private Link.Handler farReplies = (_, _) -> {};

    @Test
    void onlyTheBodyOfARequestIsPassedOn() {
        pass(Message.newBuilder()
                .setPing(Ping.getDefaultInstance())
                .setVersion(99)
                .setClock(1)
                .setTimeMs(2)
                .setNanos(3)
                .setMachine(4)
                .setFrom("n3:1"));

        assertThat(far.sent)
                .containsExactly(Message.newBuilder()
                        .setPing(Ping.getDefaultInstance())
                        .setCall(1)
                        .setCluster(CLUSTER)
                        .setVersion(1)
                        .build());
    }

    @ParameterizedTest
    @EnumSource(Link.Access.class)
    void onlyAServersControlRequestIsPassedOn(Link.Access access) {
        client.access = access;
        pass(Message.newBuilder().setControl(ControlRequest.newBuilder().setReport(Report.getDefaultInstance())));

        assertThat(far.sent).hasSize(access == Link.Access.PEER ? 1 : 0);
    }

    @Test
    void rowsAreNotKeptForAClientThatDoesNotRead() {
        pass(Message.newBuilder().setQuery(QueryRequest.getDefaultInstance()));
        client.writable = false;
        farReplies.received(
                far,
                Message.newBuilder()
                        .setCall(1)
                        .setQueryReply(QueryReply.getDefaultInstance())
                        .build());

        assertThat(client.sent.getFirst().getFailure().getCode()).isEqualTo(Failure.Code.OVERLOADED);
    }

    @Test
    void aRequestThatWouldCloseTheSharedLinkIsRefused() {
        Write.Builder write = Write.newBuilder().setValue(ByteString.copyFrom(new byte[Link.MAX_MESSAGE_BYTES - 24]));
        pass(Message.newBuilder().setWrite(WriteRequest.newBuilder().addWrites(write)));

        assertThat(far.sent.size()).isZero();
        assertThat(client.sent.getFirst().getFailure().getCode()).isEqualTo(Failure.Code.TOO_LARGE);
    }

    private void pass(Message.Builder request) {
        ClusterMap map = new ClusterMap(1);
        map.learn(Server.newBuilder().setId(FAR).setAddress("n2:1").build());
        Services services = new Services(
                1,
                this,
                new Calls(this, this),
                map,
                new Settings(Map.of()),
                new VersionClock(this),
                new Counters(),
                new ClusterVersion(Protocol.SERVERS.versions, true, 1));
        Caller caller = new Caller(
                client,
                9,
                CLUSTER,
                1,
                Warmth.WARM,
                services.clock(),
                services.calls().causalClock(),
                Ticket.of("", null, 0, 0),
                _ -> {});
        new Relay(services, this, () -> false).pass(request.setRelayTo(FAR).build(), caller);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public Link connect(String address, Link.Handler handler) {
        farReplies = handler;
        execute(() -> handler.opened(far));
        return far;
    }

    @Override
    public void listen(String address, Link.Handler handler) {}

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    private static final class Recording implements Link {
        final List<Message> sent = new ArrayList<>();
        Access access = Access.PEER;
        boolean writable = true;

        @Override
        public void send(Message message) {
            sent.add(message);
        }

        @Override
        public boolean writable() {
            return writable;
        }

        @Override
        public Access access() {
            return access;
        }

        @Override
        public void close() {}
    }
}
