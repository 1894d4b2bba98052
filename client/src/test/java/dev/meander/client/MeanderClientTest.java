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
