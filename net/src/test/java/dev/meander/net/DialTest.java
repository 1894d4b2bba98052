package dev.meander.net;

import static dev.meander.net.Probe.next;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.protocol.Protocol;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DialTest {
    private final Probe server = new Probe(Security.none());
    private final Probe client = new Probe(Security.none());

    /** Holds a port, and does not listen on it. */
    private final Socket deaf = new Socket();

    @AfterEach
    void stop() throws IOException {
        client.close();
        server.close();
        deaf.close();
    }

    @Test
    void theLastAddressIsReachedWhenTheOthersRefuse() throws Exception {
        InetSocketAddress refusing = refusing();
        dial(List.of(refusing, refusing, loopback(server.listen())));
        assertThat(client.ask(next(client.opened)::writable)).isTrue();
        assertThat(client.closed).isEmpty();
    }

    @Test
    void aLinkFailsOnceWhenAllRefuse() throws Exception {
        InetSocketAddress refusing = refusing();
        dial(List.of(refusing, refusing));
        assertThat(next(client.closed)).contains("refused");
        client.close();
        assertThat(client.closed).isEmpty();
    }

    @Test
    void aThreadThatIsHeldUpForLongerThanADialMayTakeStillConnects() throws Exception {
        PassLoop loop = (PassLoop) client.runtime.eventLoop();
        SocketLink link = SocketLink.dialled(loop, Security.none(), client, Protocol.CLIENT, false);
        Dial dial = new Dial(loop, link, List.of(loopback(server.listen())));
        client.run(() -> {
            dial.tryNext();
            loop.execute(() -> loop.execute(() -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1500))));
        });
        assertThat(client.ask(next(client.opened)::writable)).isTrue();
        assertThat(client.closed).isEmpty();
    }

    private void dial(List<InetSocketAddress> addresses) {
        PassLoop loop = (PassLoop) client.runtime.eventLoop();
        SocketLink link = SocketLink.dialled(loop, Security.none(), client, Protocol.CLIENT, false);
        client.run(new Dial(loop, link, addresses)::tryNext);
    }

    private InetSocketAddress refusing() throws IOException {
        deaf.bind(loopback(0));
        return loopback(deaf.getLocalPort());
    }

    private static InetSocketAddress loopback(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }
}
