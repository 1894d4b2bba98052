package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Answer;
import dev.meander.client.ClientOptions;
import dev.meander.client.Search;
import dev.meander.gateway.json.GeoJson;
import dev.meander.geo.Position;
import dev.meander.net.Security;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** The polygons that take longest to check, on a server and a gateway with one thread each. Only order is judged. */
class LargePolygonsTest {
    private static final int BURST = 8;
    private static final Rig RIG = new Rig(1, Map.of("threads", "1"));

    @AfterAll
    static void stop() throws IOException {
        RIG.close();
    }

    @Test
    void aServerSavesWritesWhileItChecksThem() {
        RIG.client.put("l", "a", 25, 5, new byte[0]);
        RIG.client.search(Search.circle(25, 5, 1));
        List<Search> searches = IntStream.range(0, BURST)
                .mapToObj(i -> Search.polygon(thinHoles(30 + i * 0.01)))
                .toList();
        List<CompletableFuture<Answer>> answers =
                searches.stream().map(RIG.client.async()::search).toList();
        CompletableFuture.anyOf(answers.toArray(CompletableFuture[]::new)).join();

        RIG.client.put("l", "b", -25, 5, new byte[0]);

        assertThat(answers).anyMatch(answer -> !answer.isDone());
        assertThat(answers.getFirst().join().hits()).hasSize(1);
        CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .join();
    }

    /** These are refused at the end of the check, so that no server takes part. */
    @Test
    void aGatewayAnswersOthersWhileItChecksThem() throws IOException {
        List<List<Position>> rings = thinHoles(30);
        rings.add(ring(25, 2, 25, 8, 29, 5));
        rings.add(ring(26, 4, 26, 6, 27, 5));
        String body = Http.JSON.writeValueAsString(Map.of(
                "type",
                "Polygon",
                "coordinates",
                rings.stream()
                        .map(ring -> ring.stream()
                                .map(vertex -> List.of(vertex.lon(), vertex.lat()))
                                .toList())
                        .toList()));
        String request = "POST /v1/within HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body;
        ClientOptions options = ClientOptions.of(RIG.cluster.addresses());
        List<Socket> callers = new ArrayList<>();
        try (Gateway gateway =
                Gateway.start(new GatewayConfig(options, "127.0.0.1:0", "127.0.0.1:0", 1, Security.none(), 64 << 20))) {
            Http other = new Http(gateway);
            other.get("/v1/near?lat=0&lon=0&radius_m=1").ok();
            for (int i = 0; i < BURST; i++) {
                callers.add(Http.open(gateway.httpAddress().getPort(), request));
            }
            // The first answer would come too late on a slow machine, where all that waited for it are refused at once.
            List<String> check = new ArrayList<>();
            Rig.await("a check has begun", () -> check.addAll(classesOnTheStackOfACheck()));

            other.get("/v1/near?lat=0&lon=0&radius_m=1").ok();

            assertThat(callers).anyMatch(caller -> !isAnswered(caller));
            assertThat(check).noneMatch(name -> name.contains("EventExecutor"));
            assertThat(callers)
                    .anySatisfy(caller -> assertThat(
                                    new String(caller.getInputStream().readAllBytes(), UTF_8))
                            .contains("is inside another"));
        } finally {
            for (Socket caller : callers) {
                caller.close();
            }
        }
    }

    private static List<String> classesOnTheStackOfACheck() {
        return Thread.getAllStackTraces().values().stream()
                .map(stack -> Arrays.stream(stack)
                        .map(StackTraceElement::getClassName)
                        .toList())
                .filter(classes -> classes.contains(GeoJson.class.getName()))
                .findAny()
                .orElse(List.of());
    }

    private static boolean isAnswered(Socket caller) {
        try {
            return caller.getInputStream().available() > 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<List<Position>> thinHoles(double north) {
        List<List<Position>> rings = new ArrayList<>(List.of(ring(0, 0, 0, 30, north, 30, north, 0)));
        for (int i = 0; i < 660; i++) {
            rings.add(ring(1, 1 + i * 0.01, 1, 1.004 + i * 0.01, 20, 20 + i * 0.01));
        }
        return rings;
    }

    /** Closed, from latitudes and longitudes in turn. */
    private static List<Position> ring(double... degrees) {
        return IntStream.rangeClosed(0, degrees.length / 2)
                .map(i -> 2 * i % degrees.length)
                .mapToObj(i -> new Position(degrees[i], degrees[i + 1]))
                .toList();
    }
}
