package dev.meander.client.internal.warm;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderClient;
import dev.meander.net.NettyRuntime;
import dev.meander.net.Security;
import dev.meander.protocol.Link;
import dev.meander.wire.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    private final NettyRuntime runtime = NettyRuntime.start("test", Security.none(), Throwable::printStackTrace);
    private final Semaphore links = new Semaphore(0);
    private final Set<Message.BodyCase> asked = ConcurrentHashMap.newKeySet();

    @AfterEach
    void close() {
        runtime.close();
    }

    @Test
    void everyCallOfTheRehearsalSucceeds() throws Exception {
        assertThat(rehearse(() -> true)).isEqualTo(Rehearsal.CALLS);
    }

    @Test
    void itEndsWhenItIsNoLongerWanted() throws Exception {
        AtomicInteger left = new AtomicInteger(100);

        assertThat(rehearse(() -> left.getAndDecrement() > 0)).isEqualTo(100);
    }

    @Test
    void aReadyClientOpensItsLinksToManyServersAndAsksThemNothing() throws Exception {
        try (MeanderClient client = MeanderClient.connect(serve(15))) {
            client.async().ready().get(60, SECONDS);

            assertThat(links.tryAcquire(2 * 15, 60, SECONDS)).isTrue();
            assertThat(asked).isSubsetOf(Message.BodyCase.PING, Message.BodyCase.MAP);
        }
    }

    @Test
    void amongFewItOpensNoneBeforeItNeedsThem() throws Exception {
        try (MeanderClient client = MeanderClient.connect(serve(12))) {
            client.async().ready().get(60, SECONDS);

            assertThat(links.tryAcquire(12, 1, SECONDS)).isFalse();
        }
    }

    private int rehearse(BooleanSupplier wanted) throws Exception {
        return CompletableFuture.completedFuture(wanted)
                .thenComposeAsync(onLoop -> Rehearsal.play(runtime, onLoop), runtime)
                .get(120, SECONDS);
    }

    /** Returns an address. */
    private String serve(int servers) throws IOException {
        MadeUpCluster cluster = new MadeUpCluster(runtime, 1000);
        String address = "";
        for (int i = 0; i < servers; i++) {
            try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                address = "127.0.0.1:" + free.getLocalPort();
            }
            Link.Handler server = cluster.addServer(address);
            runtime.listen(address, new Link.Handler() {
                @Override
                public void opened(Link link) {
                    links.release();
                }

                @Override
                public void received(Link link, Message request) {
                    asked.add(request.getBodyCase());
                    server.received(link, request);
                }
            });
        }
        cluster.layOut(Stream.empty(), 1);
        return address;
    }
}
