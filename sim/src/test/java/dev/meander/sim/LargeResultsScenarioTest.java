package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeResultsScenarioTest {
    private static final byte[] NONE = {};

    @Test
    void theLargestValueLeavesRoomForTheLargestFilter() {
        Stage stage = new Stage(1, 3, Map.of());
        String owner = "o".repeat(60);
        stage.await(
                stage.client.client.write(Write.put("bikes", "b", 1, 1, NONE).fields(Map.of("owner", owner + 255))));
        String filter = IntStream.range(0, 256)
                .mapToObj(i -> "'" + owner + i + "'")
                .collect(Collectors.joining(", ", "owner IN (", ")"));

        Write write = Write.put("bikes", "b", 1, 1, new byte[1 << 20]).filter(filter);

        assertThat(stage.await(stage.client.client.write(write)).saved()).isTrue();
    }

    @Test
    void writesWhoseResultsFillSeveralRepliesEachGetTheirOwn() {
        Stage stage = new Stage(1, 3, Map.of());
        AsyncClient client = stage.client.client;
        Geometry zone =
                Geometry.polygon(List.of(List.of(new Position(48, 2), new Position(48, 3), new Position(49, 2.5))));
        stage.await(client.batch(IntStream.range(0, 100)
                .mapToObj(i -> Write.put("zones", "z".repeat(500) + i, zone, NONE))
                .toList()));
        // The client's windows open.
        stage.await(client.batch(IntStream.range(0, 5000)
                .mapToObj(i -> Write.put("cars", "c" + i, 1, 1, NONE))
                .toList()));

        List<Outcome> outcomes = stage.await(client.batch(IntStream.range(0, 1500)
                .mapToObj(i -> Write.put("bikes", "b" + i, i % 10 == 0 ? 10 : 48.3, 2.5, NONE)
                        .outside("zones"))
                .toList()));

        for (int i = 0; i < outcomes.size(); i++) {
            if (i % 10 == 0) {
                assertThat(outcomes.get(i).error()).isNull();
            } else {
                assertThat(outcomes.get(i).error().code()).isEqualTo(ErrorCode.CONFLICT);
                assertThat(outcomes.get(i).error().zones()).hasSize(100);
            }
        }
    }
}
