package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.meander.client.Item;
import dev.meander.launch.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** A gateway's process is stopped with SIGSTOP, while callers go on without it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PausedGatewayTest {
    private static final long PAUSE_MILLIS = 1100;

    /** A way to change the item {@code a} of a layer. */
    private record Change(int port, Function<String, String> request) {}

    private final Rig rig = new Rig(3, Map.of());
    private final int httpPort = URI.create(rig.cluster.http()).getPort();
    private final int respPort = HostAndPort.fromString(rig.cluster.resp()).getPort();

    @AfterAll
    void stop() throws IOException {
        rig.close();
    }

    @Test
    void noRequestThatWaitedUndoesALaterWrite() throws Exception {
        List<Change> changes = List.of(
                new Change(httpPort, layer -> http("PUT", Http.item(layer, "a"), "{'lat':1,'lon':1}")),
                new Change(httpPort, layer -> http("PATCH", Http.item(layer, "a"), "{'value':'old'}")),
                new Change(httpPort, layer -> http("DELETE", Http.item(layer, "a"), "")),
                new Change(httpPort, layer -> http("DELETE", "/v1/layers/" + layer, "")),
                new Change(
                        httpPort,
                        layer -> http(
                                "POST", "/v1/batch", "{'writes':[{'layer':'" + layer + "','id':'a','op':'delete'}]}")),
                new Change(httpPort, layer -> http("GET", "/healthz", "") + http("DELETE", Http.item(layer, "a"), "")),
                new Change(respPort, layer -> "GEOADD " + layer + " 1 1 a\r\n"),
                new Change(respPort, layer -> "ZREM " + layer + " a\r\n"),
                new Change(respPort, layer -> "DEL " + layer + "\r\n"),
                new Change(respPort, layer -> ("GEOPOS " + layer + " a\r\n").repeat(500) + "ZREM " + layer + " a\r\n"));
        // Each change on a connection that the gateway has, and on several that wait to be accepted.
        List<Socket> callers = new ArrayList<>();
        for (Change change : changes) {
            callers.add(greeted(change.port));
        }
        List<Item> later = new ArrayList<>();

        whilePaused(() -> {
            for (int i = 0; i < 8 * changes.size(); i++) {
                Change change = changes.get(i % changes.size());
                if (i == callers.size()) {
                    callers.add(Http.open(change.port, ""));
                }
                send(callers.get(i), change.request.apply("waited" + i));
                rig.client.put("waited" + i, "a", 2, 2, "new".getBytes(UTF_8));
                later.add(rig.client.get("waited" + i, "a").orElseThrow());
            }
        });

        for (Socket caller : callers) {
            try (caller) {
                caller.shutdownOutput();
                assertThat(new String(caller.getInputStream().readAllBytes(), UTF_8))
                        .containsPattern("the (write|drop) waited|the caller has closed its side");
            }
        }
        assertThat(later)
                .allSatisfy(
                        item -> assertThat(rig.client.get(item.layer(), "a")).contains(item));
    }

    /** The gateway reads them long after their fences, but the kernel knows that they came together. */
    @Test
    void writesOfOneItemThatWaitedTogetherAreAllMade() throws Exception {
        rig.client.put("together", "a", 1, 1, new byte[0]);
        List<Socket> callers = List.of(greeted(respPort), greeted(respPort), greeted(respPort));
        Thread.sleep(PAUSE_MILLIS);
        String pipeline = "GEOPOS together a\r\nGEOADD together 2 2 a\r\n".repeat(150) + "QUIT\r\n";
        for (Socket caller : callers) {
            send(caller, pipeline);
        }
        whilePaused(() -> {});

        for (Socket caller : callers) {
            try (caller) {
                assertThat(reader(caller).lines()).isNotEmpty().noneMatch(reply -> reply.startsWith("-"));
            }
        }
    }

    @Test
    void readsThatWaitedAreAnsweredAndQuietConnectionsGoOn() throws Exception {
        try (Socket idleHttp = greeted(httpPort);
                Socket idleResp = greeted(respPort);
                Socket reader = greeted(respPort)) {
            whilePaused(() -> send(reader, "ZCARD quiet\r\n"));
            assertThat(firstLine(reader)).isEqualTo(":0");
            Thread.sleep(3000);

            send(idleHttp, http("PUT", Http.item("quiet", "a"), "{'lat':1,'lon':1}"));
            send(idleResp, "GEOADD quiet 1 1 b\r\n");
            send(reader, "GEOADD quiet 1 1 c\r\n");

            assertThat(firstLine(idleHttp)).contains("200");
            assertThat(firstLine(idleResp)).isEqualTo(":1");
            assertThat(firstLine(reader)).isEqualTo(":1");
            assertThat(Http.raw(respPort, "GEOADD quiet 1 1 d\r\n")).startsWith(":1");
        }
    }

    @Test
    void aConnectionThatHasGoneOnReadingTakesWritesAgain() throws Exception {
        try (Socket reader = greeted(respPort)) {
            whilePaused(() -> send(reader, "ZCARD busy\r\n"));
            for (int i = 0; i < 10; i++) {
                assertThat(firstLine(reader)).isEqualTo(":0");
                Thread.sleep(300);
                send(reader, i < 9 ? "ZCARD busy\r\n" : "GEOADD busy 1 1 a\r\n");
            }
            assertThat(firstLine(reader)).isEqualTo(":1");
        }
    }

    private interface Steps {
        void run() throws IOException;
    }

    private void whilePaused(Steps steps) throws Exception {
        signal("-STOP");
        try {
            Thread.sleep(PAUSE_MILLIS);
            steps.run();
        } finally {
            signal("-CONT");
        }
    }

    private void signal(String signal) throws Exception {
        String kill = "kill " + signal + " " + rig.cluster.pid(LocalCluster.GATEWAY);
        assertThat(new ProcessBuilder("sh", "-c", kill).start().waitFor()).isZero();
    }

    /** A connection on which the gateway has answered. */
    private Socket greeted(int port) throws IOException {
        Socket socket = Http.open(port, port == respPort ? "PING\r\n" : http("HEAD", "/healthz", ""));
        BufferedReader reply = reader(socket);
        for (String line = reply.readLine(); !line.isEmpty() && !line.equals("+PONG"); ) {
            line = reply.readLine();
        }
        return socket;
    }

    private static String firstLine(Socket socket) throws IOException {
        return reader(socket).readLine();
    }

    private static BufferedReader reader(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }

    private static String http(String method, String path, String body) {
        return "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(method, path, body.length(), body.replace('\'', '"'));
    }
}
