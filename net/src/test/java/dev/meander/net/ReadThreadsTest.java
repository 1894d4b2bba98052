package dev.meander.net;

import static dev.meander.net.Probe.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Link;
import dev.meander.protocol.Network;
import dev.meander.wire.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ReadThreadsTest {
    private final BlockingQueue<Thread> servedOn = new LinkedBlockingQueue<>();

    @Test
    void readLinksAreSharedOutAndOthersStayOnTheLoop() throws Exception {
        try (Probe server = new Probe(Security.none());
                Probe client = new Probe(Security.none())) {
            String address = listen(server, 2);
            Thread loop = server.ask(Thread::currentThread);
            assertThat(echo(client, client.runtime, address)).isEqualTo(loop);
            List<Thread> readers = new ArrayList<>();
            for (int i = 0; i < 4; i++) {
                readers.add(echo(client, client.runtime.forReads(), address));
            }
            assertThat(readers).doesNotContain(loop);
            assertThat(readers.stream().distinct()).hasSize(2);
            assertThat(readers.subList(2, 4)).containsExactlyInAnyOrderElementsOf(readers.subList(0, 2));

            server.close();
            for (int i = 0; i < 5; i++) {
                next(client.closed);
            }
        }
    }

    @Test
    void withoutThreadsTheLoopServesReadLinks() throws Exception {
        try (Probe server = new Probe(Security.none());
                Probe client = new Probe(Security.none())) {
            assertThat(echo(client, client.runtime.forReads(), listen(server, 0)))
                    .isEqualTo(server.ask(Thread::currentThread));
        }
    }

    @Test
    void aLinkKeepsItsTlsSessionWhenItMoves(@TempDir Path dir) throws Exception {
        Credentials.create(dir.resolve("keys"));
        try (Probe server = new Probe(Security.load(dir.resolve("keys/node")));
                Probe client = new Probe(Security.load(dir.resolve("keys/read")))) {
            assertThat(echo(client, client.runtime.forReads(), listen(server, 1)))
                    .isNotEqualTo(server.ask(Thread::currentThread));
        }
    }

    private String listen(Probe server, int threads) throws IOException {
        Link.Handler echo = (link, message) -> {
            servedOn.add(Thread.currentThread());
            link.send(message);
        };
        String address = "127.0.0.1:" + Probe.freePort();
        server.run(() -> server.runtime.listen(address, echo, threads, thread -> echo));
        return address;
    }

    /** Opens a link and sends more than a socket holds. Returns the thread that sent it back. */
    private Thread echo(Probe client, Network network, String address) throws InterruptedException {
        client.run(() -> network.connect(address, client));
        Link link = next(client.opened);
        Message sent = Samples.rows(1, 8_000_000);
        client.run(() -> link.send(sent));
        assertThat(next(client.received).equals(sent)).isTrue();
        return next(servedOn);
    }
}
