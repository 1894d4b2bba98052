package dev.meander.net;

import static dev.meander.net.Probe.next;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.meander.protocol.Link;
import dev.meander.protocol.Protocol;
import dev.meander.wire.Message;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketsTest {
    @Test
    void aCallAfterEachPauseLetsTheAcknowledgementOfItsReplyWait() throws Exception {
        assumeTrue(Epoll.isAvailable());
        try (Probe server = new Probe(Security.none());
                Probe client = new Probe(Security.none())) {
            server.onMessage = Link::send;
            PassLoop loop = (PassLoop) client.runtime.eventLoop();
            Channel socket = Sockets.client(loop)
                    .handler(SocketLink.dialled(loop, Security.none(), client, Protocol.CLIENT, false))
                    .connect(InetAddress.getLoopbackAddress(), server.listen())
                    .sync()
                    .channel();
            Link link = next(client.opened);

            for (int call = 0; call < 3; call++) {
                while (!acknowledgesAtOnce(socket)) {
                    Thread.sleep(10);
                }
                Thread.sleep(50);
                assertThat(client.ask(() -> {
                            link.send(Message.getDefaultInstance());
                            return acknowledgesAtOnce(socket);
                        }))
                        .isFalse();
                next(client.received);
            }
        }
    }

    @Test
    void aLinkWithinOneMachineIsNotPaced() throws Exception {
        assumeTrue(Epoll.isAvailable());
        try (Probe server = new Probe(Security.none());
                Probe client = new Probe(Security.none())) {
            Channel socket = Sockets.client(client.runtime.eventLoop())
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(InetAddress.getLoopbackAddress(), server.listen())
                    .sync()
                    .channel();
            // The machine may have been taken away in the middle of the handshake.
            assumeTrue(((EpollSocketChannel) socket).tcpInfo().rtt() < 1000);

            CongestionControl.choose(socket);

            assertThat(US_ASCII.decode(socket.config().getOption(CongestionControl.NAME))
                            .toString())
                    .isEqualTo("reno");
        }
    }

    private static boolean acknowledgesAtOnce(Channel socket) {
        return socket.config().getOption(EpollChannelOption.TCP_QUICKACK);
    }
}
