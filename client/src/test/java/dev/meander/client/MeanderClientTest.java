package dev.meander.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.meander.geo.Span;
import dev.meander.net.Credentials;
import dev.meander.net.NettyRuntime;
import dev.meander.net.Security;
import dev.meander.wire.Server;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The blocking client, over real sockets. */
class MeanderClientTest {
    private static final Search ALL = Search.circle(0, 0, 1e6);

    private String address;

    @Test
    void everyCallWorksAndAClosedClientSaysSo() throws IOException {
        try (NettyRuntime server = serve(Security.none())) {
            MeanderClient client = MeanderClient.connect(
                    ClientOptions.of(address).withMaxWrites(1000).withPageBytes(20_000));
            List<Write> writes = IntStream.range(0, 3000)
                    .mapToObj(i -> Write.put("a", "id" + i, i * 1e-3, 0, new byte[] {(byte) i}))
                    .toList();

            assertThat(client.batch(writes)).hasSize(3000).allMatch(Outcome::saved);
            assertThat(client.get("a", "id7").orElseThrow().value()).containsExactly(7);
            assertThat(client.delete("a", "id0").existed()).isTrue();
            assertThat(client.search(ALL.nearest(2)).items())
                    .extracting(Item::id)
                    .containsExactly("id1", "id2");
            assertThat(client.count(ALL)).isEqualTo(2999);
            List<Item> streamed = new ArrayList<>();
            client.stream(ALL, page -> streamed.addAll(page.items()));
            List<Item> exported = new ArrayList<>();
            client.export(List.of(), exported::addAll);
            assertThat(streamed).hasSize(2999).containsExactlyInAnyOrderElementsOf(exported);
            assertThatThrownBy(() -> client.readMap(map -> client.count(ALL)))
                    .hasCauseInstanceOf(IllegalStateException.class);

            client.close();
            client.close();
            assertThatThrownBy(() -> client.count(ALL)).hasMessage("the client is closed");
        }
    }

    @Test
    void writesOfOneItemKeepTheirOrderOnManyThreads() throws IOException {
        try (NettyRuntime server = serve(Security.none());
                MeanderClient client =
                        MeanderClient.connect(ClientOptions.of(address).withThreads(32))) {
            Set<String> threads = ConcurrentHashMap.newKeySet();
            List<CompletableFuture<?>> calls = new ArrayList<>();
            for (int round = 0; round < 50; round++) {
                byte[] value = {(byte) round};
                List<Write> writes = IntStream.range(0, 100)
                        .mapToObj(i -> Write.put("a", "id" + i, 0, 0, value))
                        .toList();
                if (round % 2 == 0) {
                    calls.add(client.async().batch(writes));
                } else {
                    writes.forEach(write -> calls.add(client.async()
                            .write(write)
                            .thenRun(() -> threads.add(Thread.currentThread().getName()))));
                }
            }
            calls.forEach(CompletableFuture::join);

            assertThat(client.search(ALL).items()).hasSize(100).allMatch(item -> item.value()[0] == 49);
            assertThat(threads).hasSizeGreaterThanOrEqualTo(4);
            List<Write> mixed = IntStream.range(0, 200)
                    .mapToObj(i -> Write.delete("a", "id" + i))
                    .toList();
            assertThat(client.batch(mixed))
                    .extracting(Outcome::existed)
                    .isEqualTo(IntStream.range(0, 200).mapToObj(i -> i < 100).toList());
        }
    }

    @Test
    void readsGoToAnotherThreadWhileTheFirstIsBehind() throws Exception {
        try (NettyRuntime server = serve(Security.none());
                MeanderClient client =
                        MeanderClient.connect(ClientOptions.of(address).withThreads(2))) {
            client.put("a", "b", 0, 0, new byte[0]);
            CountDownLatch held = new CountDownLatch(1);
            CompletableFuture<Boolean> go = new CompletableFuture<>();
            CompletableFuture<Boolean> holding = client.async().readMap(map -> {
                held.countDown();
                return go.join();
            });
            held.await();
            CompletableFuture<Long> stuck = client.async().count(ALL);
            Thread.sleep(5);

            assertThat(client.async().count(ALL).get(20, TimeUnit.SECONDS)).isEqualTo(1);
            assertThat(stuck).isNotDone();
            go.complete(true);
            assertThat(holding.join()).isTrue();
            assertThat(stuck.join()).isEqualTo(1);
        }
    }

    @Test
    void aWrongTokenIsUnauthorized(@TempDir Path folder) throws IOException {
        Credentials.create(folder);
        Files.writeString(folder.resolve("read/token"), "a".repeat(43));
        try (NettyRuntime server = serve(Security.load(folder.resolve("node")));
                MeanderClient good =
                        MeanderClient.connect(ClientOptions.of(address), Security.load(folder.resolve("write")));
                MeanderClient bad =
                        MeanderClient.connect(ClientOptions.of(address), Security.load(folder.resolve("read")))) {
            assertThat(good.count(ALL)).isZero();
            assertThat(List.<Runnable>of(() -> bad.count(ALL), () -> bad.delete("a", "b"), bad::status))
                    .allMatch(call -> catchThrowableOfType(MeanderException.class, call::run)
                                    .code()
                            == ErrorCode.UNAUTHORIZED);
        }
    }

    private NettyRuntime serve(Security security) throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        FakeCluster cluster = new FakeCluster(1, 1);
        cluster.place(Span.GROUND, 1);
        cluster.place(Span.HOMES, 1);
        cluster.published.learn(Server.newBuilder()
                .setId(1)
                .setName("n1")
                .setAddress(address)
                .setRevision(1)
                .build());
        NettyRuntime server = NettyRuntime.start("fake-server", security, Throwable::printStackTrace);
        server.listen(address, (link, request) -> link.send(cluster.server(1).handle(request)));
        return server;
    }
}
