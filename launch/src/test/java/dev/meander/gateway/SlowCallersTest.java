package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Callers that stop sending or reading hold bounded memory, and give it up to those that go on. */
@ExtendWith(Rig.Shared.class)
class SlowCallersTest {
    private static final int LIMIT = 8 << 20;
    private static final int CALLERS = 200;
    private static final String VALUE = "v".repeat(1 << 20);
    private static final String ITEM = Http.item("slow", "big");
    private static final String HEAD = " HTTP/1.1\r\nHost: localhost\r\n";
    private static final String HELD = "meander_gateway_held_bytes";

    private final List<Socket> callers = new ArrayList<>();
    private Gateway gateway;
    private Http http;

    record Stall(String name, boolean redis, String sent) {
        @Override
        public String toString() {
            return name;
        }
    }

    static Stream<Stall> stalls() {
        return Stream.of(
                new Stall("an unread item", false, "GET " + ITEM + HEAD + "\r\n"),
                new Stall(
                        "unread searches", false, ("GET /v1/near?lat=-7&lon=-7&radius_m=1" + HEAD + "\r\n").repeat(9)),
                new Stall("unread files", false, ("GET /map/leaflet.js" + HEAD + "\r\n").repeat(300)),
                new Stall("half a head", false, "GET /" + "a".repeat(30_000) + HEAD + "x: " + "y".repeat(30_000)),
                new Stall(
                        "half a body",
                        false,
                        "PUT " + ITEM + HEAD + "Content-Length: 99999\r\n\r\n" + " ".repeat(50_000)),
                new Stall("half a command", true, "*2\r\n$4\r\nECHO\r\n$999999\r\n" + "x".repeat(60_000)),
                new Stall("unread Redis replies", true, "INFO\r\n".repeat(10_000)));
    }

    @BeforeEach
    void start(Rig rig) {
        rig.client.put("slow", "big", -7, -7, VALUE.getBytes(UTF_8));
        gateway = rig.gateway(Duration.ofSeconds(10), LIMIT);
        http = new Http(gateway);
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket caller : callers) {
            caller.close();
        }
        Rig.await("vanished callers' memory is freed", () -> http.metric(HELD) == 0);
        gateway.close();
    }

    @ParameterizedTest
    @MethodSource("stalls")
    void stalledCallersMakeWay(Stall stall) throws IOException {
        for (int i = 0; i < CALLERS; i++) {
            Socket caller = Http.open(stall.redis ? gateway.respAddress().getPort() : http.port(), "");
            callers.add(caller);
            try {
                caller.getOutputStream().write(stall.sent.getBytes(UTF_8));
            } catch (IOException turnedAway) {
                caller.close();
            }
        }
        http.get("/healthz").ok();
        Rig.await("what they hold is counted", () -> held() > LIMIT / 2);
        Rig.await("a large request gets room", () -> {
            assertThat(held()).isLessThan(2.0 * LIMIT);
            return http.send("PUT", ITEM, "{'lat':-7,'lon':-7,'value':'" + VALUE + "'}")
                            .status()
                    == 200;
        });
        Rig.await("a large answer gets room", () -> http.get(ITEM).body().contains(VALUE));
    }

    @Test
    void aLengthThatIsOnlyAnnouncedTakesNoMemory() throws IOException {
        Socket caller = Http.open(gateway.respAddress().getPort(), "PING\r\n*2\r\n$4\r\nECHO\r\n$8000000\r\nx");
        callers.add(caller);
        assertThat(caller.getInputStream().readNBytes(5)).asString(UTF_8).isEqualTo("+PONG");
        assertThat(held()).isLessThan(10_000);
    }

    @Test
    void aHeadOfVeryManyFieldsIsRefused() throws IOException {
        assertThat(Http.raw(http.port(), ("GET /healthz" + HEAD + "a:b\r\n".repeat(90) + "\r\n").repeat(2)))
                .doesNotContain("too_large");
        assertThat(Http.raw(http.port(), "GET /healthz" + HEAD + "a:b\r\n".repeat(200) + "\r\n"))
                .contains("too_large", "100");
    }

    /** The metrics themselves can be refused for a moment. */
    private double held() {
        double[] held = new double[1];
        Rig.await(
                "the metrics are served",
                () -> http.get("/metrics")
                        .body()
                        .lines()
                        .filter(line -> line.startsWith(HELD + " "))
                        .peek(line -> held[0] = Double.parseDouble(line.substring(HELD.length())))
                        .findFirst()
                        .isPresent());
        return held[0];
    }
}
