package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(Rig.Shared.class)
class CrowdedWatchesTest {
    private static final String WATCH = "GET /v1/watch?layer=crowded&lat=1&lon=2&radius_m=9 HTTP/1.0\r\n\r\n";

    @Test
    void aValueReachesAllWatchesThoughItsCopiesDoNotFitAtOnce(Rig rig) throws Exception {
        try (Gateway gateway = rig.gateway(Duration.ofSeconds(60), 8 << 20);
                Closer sockets = Closer.create()) {
            List<CompletableFuture<String>> events = new ArrayList<>();
            for (int i = 0; i < 60; i++) {
                Socket socket = sockets.register(Http.open(gateway.httpAddress().getPort(), WATCH));
                BufferedReader stream = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                assertThat(nextData(stream)).isEqualTo("data: {}");
                events.add(CompletableFuture.supplyAsync(() -> nextData(stream), Thread::startVirtualThread));
            }
            String value = "v".repeat(1_000_000);

            rig.client.put("crowded", "large", 1, 2, value.getBytes(UTF_8));

            assertThat(events.stream().map(event -> event.join().replace(value, "whole")))
                    .allMatch(data -> data.contains("\"value\":\"whole\""));
        }
    }

    private static String nextData(BufferedReader stream) {
        return stream.lines()
                .filter(line -> line.startsWith("data: "))
                .findFirst()
                .orElseThrow();
    }
}
