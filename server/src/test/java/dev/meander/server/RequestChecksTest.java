package dev.meander.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.Versions;
import dev.meander.server.base.CallMonitor;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Services;
import dev.meander.server.base.Ticket;
import dev.meander.server.base.VersionClock;
import dev.meander.server.config.Settings;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.BarrierRequest;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How a server treats callers of the last release. */
class RequestChecksTest extends StillLoop implements Loop, Network {
    private final RequestChecks requestChecks = new RequestChecks(
            new Services(
                    1,
                    this,
                    new Calls(this, this),
                    new ClusterMap(1),
                    new Settings(Map.of()),
                    new VersionClock(this),
                    new Counters(),
                    new ClusterVersion(new Versions(2, 3), true, 3)),
            CallMonitor.NONE);

    @Test
    void aCoordinatorThatLacksTheClusterVersionIsRefused() {
        RecoveryRequest.Builder hold = RecoveryRequest.newBuilder().setHold(true);
        assertThat(admits(2, hold)).isFalse();
        assertThat(admits(3, hold)).isTrue();
    }

    @Test
    void aCommandLineThatLacksItStillTakesSnapshotsAndVouches() {
        assertThat(List.of(
                        RecoveryRequest.newBuilder().setSurvey(RecoveryRequest.Survey.newBuilder()),
                        RecoveryRequest.newBuilder().setBarrier(BarrierRequest.newBuilder()),
                        RecoveryRequest.newBuilder().setVouch(1)))
                .allMatch(request -> admits(2, request));
    }

    private boolean admits(int version, RecoveryRequest.Builder request) {
        return requestChecks.admit(
                        new AdminLink(version, new ArrayList<>()),
                        Message.newBuilder().setRecovery(request).build(),
                        Ticket.of("", null, 0, 0))
                != null;
    }

    @Override
    public Link connect(String address, Link.Handler handler) {
        throw new AssertionError("it calls nobody");
    }

    @Override
    public void listen(String address, Link.Handler handler) {}

    private record AdminLink(int version, List<Message> sent) implements Link {
        @Override
        public void send(Message message) {
            sent.add(message);
        }

        @Override
        public boolean writable() {
            return true;
        }

        @Override
        public Access access() {
            return Access.ADMIN;
        }

        @Override
        public void close() {}
    }
}
