package dev.meander.geo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.io.Resources;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Awkward inputs with known answers, taken the way a query goes: covering, then meets, then distance. */
class GeometryCasesTest {
    private record Item(String id, double lat, double lon) {
        Key key() {
            return new Key(Geo.cell(lat, lon), 1);
        }
    }

    @TestFactory
    Stream<DynamicTest> cases() throws IOException {
        return Resources.readLines(Resources.getResource("geometry.jsonl"), UTF_8).stream()
                .map(JsonMapper.shared()::readTree)
                .map(example -> dynamicTest(example.get("name").asString(), () -> check(example)));
    }

    /** The number is from 0.4.0. See {@link Area#covering}. */
    @Test
    void coveringsAreThoseOfTheLastRelease() {
        StringBuilder all = new StringBuilder();
        for (int i = 1; i <= 60; i++) {
            double size = 1e-4 * i * i * i;
            List<Position> ring = List.of(new Position(i, i), new Position(i + size, i), new Position(i, i + size));
            all.append(new Circle(i, i, size * 1e5).covering())
                    .append(new Box(i, i, i + size, i + size).covering())
                    .append(new Polygon(List.of(List.of(ring))).covering());
        }
        assertThat(all.toString().hashCode()).isEqualTo(1106381602);
    }

    private static void check(JsonNode example) {
        if (example.has("put")) {
            JsonNode put = example.get("put");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> Geo.checkPosition(number(put, "lat"), number(put, "lon")))
                    .withMessageMatching("(latitude|longitude) must be .*");
        } else if (example.get("expect").isString()) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> circle(example.get("query")))
                    .withMessageMatching("(latitude|radius) must be .*");
        } else {
            assertThat(search(example))
                    .isEqualTo(example.get("expect")
                            .valueStream()
                            .map(JsonNode::asString)
                            .toList());
        }
    }

    private static List<String> search(JsonNode example) {
        Circle circle = circle(example.get("query"));
        SpanSet covering = new SpanSet(circle.covering());
        return example.get("items")
                .valueStream()
                .map(item -> new Item(item.get("id").asString(), number(item, "lat"), number(item, "lon")))
                .filter(item -> covering.contains(item.key()))
                .filter(item ->
                        circle.meets(new Span(item.key(), new Key(item.key().cell(), 2))))
                .filter(item -> circle.contains(item.lat, item.lon))
                .sorted(Comparator.comparingDouble((Item item) -> circle.distanceMeters(item.lat, item.lon))
                        .thenComparing(Item::id))
                .limit(example.get("query").path("limit").asInt(Integer.MAX_VALUE))
                .map(Item::id)
                .toList();
    }

    private static Circle circle(JsonNode query) {
        return new Circle(number(query, "lat"), number(query, "lon"), number(query, "radius_m"));
    }

    /** Parsing belongs to the gateway. Here, whatever is missing or is no number arrives as NaN. */
    private static double number(JsonNode parent, String field) {
        JsonNode value = parent.path(field);
        return value.isNumber()
                ? value.doubleValue()
                : Objects.requireNonNullElse(Doubles.tryParse(value.asString("")), Double.NaN);
    }
}
