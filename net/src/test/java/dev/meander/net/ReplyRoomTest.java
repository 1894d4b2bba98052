package dev.meander.net;

import static dev.meander.net.Probe.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Link;
import dev.meander.wire.Message;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client's large replies come in only as far as there is room for them. Here there is room for one. */
@Timeout(60)
class ReplyRoomTest {
    private static final int BYTES = 2 * LargeReplies.SMALL_BYTES;

    private final ReplyRoom room = new ReplyRoom(BYTES + 1000);
    private final Probe server = new Probe(Security.none());
    private final Probe client = new Probe(Security.none());

    @AfterEach
    void stop() {
        client.close();
        server.close();
    }

    @Test
    void aLargeReplyWaitsForRoomAndItsServerDoesNotSeemSilent() throws Exception {
        ReplyRoom.Turn other = room.ask(BYTES, () -> {});
        Link link = open(server.listen());
        Link far = next(server.opened);

        server.run(() -> {
            far.send(Samples.rows(1, 100));
            far.send(Samples.rows(2, BYTES));
            far.send(Samples.rows(3, BYTES));
            far.send(Samples.rows(4, 100));
        });
        assertThat(next(client.received).getCall()).isOne();
        while (!room.isWanted()) {
            assertThat(client.received).isEmpty();
            Thread.sleep(1);
        }
        assertThat(client.ask(link::quietNanos)).isZero();

        other.end();
        for (int call = 2; call <= 4; call++) {
            assertThat(next(client.received).getCall()).isEqualTo(call);
        }
    }

    @Test
    void aServerThatStopsInsideAReplyGivesUpItsRoom() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            SocketLink link = dial(listener.getLocalPort());
            try (Socket frozen = listener.accept()) {
                frozen.getOutputStream()
                        .write(Samples.frame(
                                Message.newBuilder().setVersion(1).build().toByteArray()));
                frozen.getOutputStream()
                        .write(Samples.frame(Samples.rows(1, BYTES).toByteArray()), 0, 1000);
                while (client.ask(link::quietNanos) == Long.MAX_VALUE) {
                    Thread.sleep(1);
                }

                ReplyRoom.Turn other = room.ask(BYTES, () -> {});

                assertThat(next(client.closed)).contains("in the middle of a large reply");
                assertThat(other.isGranted()).isTrue();
            }
        }
    }

    private Link open(int port) throws InterruptedException {
        dial(port);
        return next(client.opened);
    }

    private SocketLink dial(int port) {
        return client.ask(() -> {
            SocketLink link = (SocketLink) client.runtime.connect("127.0.0.1:" + port, client);
            link.drawOn(room);
            return link;
        });
    }
}
