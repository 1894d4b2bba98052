package dev.meander.net;

import static dev.meander.net.Probe.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Link;
import dev.meander.protocol.Protocol;
import dev.meander.wire.Message;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What callers can make a listener hold has a bound over all their connections. */
@Timeout(60)
class OccupancyTest {
    private static final int MIB = 1 << 20;

    private final Probe server = new Probe(Security.none());
    private final Probe client = new Probe(Security.none());
    private final List<Socket> sockets = new ArrayList<>();
    private int port;

    @BeforeEach
    void listen() throws IOException {
        port = Probe.freePort();
        server.run(() -> server.runtime.listen("127.0.0.1:" + port, server, new Occupancy(10, 2, MIB, 20 * MIB)));
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        client.close();
        server.close();
    }

    @Test
    void connectionsThatProveNothingGiveWayToNewOnesAndDisplaceNoLink() throws Exception {
        Link early = client.open(port);
        for (int i = 0; i < 30; i++) {
            connect();
        }
        Link late = client.open(port);

        for (int i = 0; i < 29; i++) {
            assertThat(next(server.closed)).isEqualTo("closed by the other end");
        }
        client.run(() -> List.of(early, late).forEach(link -> link.send(Samples.rows(1, 1))));
        next(server.received);
        next(server.received);
    }

    @Test
    void oneHostsFloodDisplacesOnlyItsOwnConnections() {
        Strangers strangers = new Strangers(3);
        EmbeddedChannel other = from("127.0.0.2");
        List<EmbeddedChannel> flood =
                Stream.generate(() -> from("127.0.0.3")).limit(5).toList();

        strangers.enter(other);
        flood.forEach(strangers::enter);

        assertThat(other.isOpen()).isTrue();
        assertThat(flood).extracting(EmbeddedChannel::isOpen).containsExactly(false, false, false, true, true);
    }

    @Test
    void ofUnfinishedFramesThatDoNotFitOneIsDroppedAndTheOtherIsHeard() throws Exception {
        byte[] frame = Samples.frame(Samples.rows(1, 600_000).toByteArray());
        List<Socket> both = List.of(open(Protocol.CLIENT), open(Protocol.CLIENT));
        for (Socket socket : both) {
            socket.getOutputStream().write(frame, 0, frame.length - 1);
        }
        assertThat(next(server.closed)).startsWith("overloaded: unfinished frames");

        for (Socket socket : both) {
            if (socket.getInputStream().available() == 0) {
                socket.getOutputStream().write(frame[frame.length - 1]);
            }
        }
        assertThat(next(server.received).getCall()).isOne();
    }

    @Test
    void aServersLinkIsNotCounted() throws Exception {
        open(Protocol.SERVERS)
                .getOutputStream()
                .write(Samples.frame(Samples.rows(1, 2 * MIB).toByteArray()));

        assertThat(next(server.received).getCall()).isOne();
    }

    @Test
    void ofRepliesThatDoNotFitTheOneThatHasLongestGoneUnreadIsDropped() throws Exception {
        Message reply = Samples.rows(1, 15 * MIB);
        open(Protocol.CLIENT);
        Link deaf = next(server.opened);
        client.open(port);
        Link reading = next(server.opened);

        server.run(() -> deaf.send(reply));
        for (int i = 0; i < 3; i++) {
            // Held on its own thread, the client reads nothing until the reply is counted.
            client.run(() -> server.run(() -> reading.send(reply)));
            assertThat(next(client.received).getCall()).isOne();
        }

        assertThat(next(server.closed)).startsWith("unsent replies");
        assertThat(server.closed).isEmpty();
    }

    @Test
    void underTlsAReplyThatIsPartlySentCountsWhole(@TempDir Path keys) throws Exception {
        Credentials.create(keys);
        try (Probe node = new Probe(Security.load(keys.resolve("node")));
                Probe reader = new Probe(Security.load(keys.resolve("read")))) {
            int secure = Probe.freePort();
            node.run(() -> node.runtime.listen("127.0.0.1:" + secure, node, new Occupancy(10, 2, MIB, 30 * MIB)));
            reader.open(secure);
            reader.open(secure);
            List<Link> links = List.of(next(node.opened), next(node.opened));

            reader.run(() -> node.run(() -> links.forEach(link -> link.send(Samples.rows(1, 15 * MIB)))));

            assertThat(next(node.closed)).startsWith("unsent replies");
            assertThat(next(reader.received).getCall()).isOne();
        }
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        return socket;
    }

    private Socket open(Protocol protocol) throws IOException {
        Socket socket = connect();
        socket.getOutputStream()
                .write(Samples.frame(Compatibility.offer(protocol).build().toByteArray()));
        DataInputStream in = new DataInputStream(socket.getInputStream());
        in.skipNBytes((in.readLong() >>> 32) & FrameWriter.MAX_PAYLOAD_BYTES);
        return socket;
    }

    private static EmbeddedChannel from(String host) {
        return new EmbeddedChannel() {
            @Override
            public SocketAddress remoteAddress() {
                return new InetSocketAddress(host, 1);
            }
        };
    }
}
