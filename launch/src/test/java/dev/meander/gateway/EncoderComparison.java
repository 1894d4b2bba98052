package dev.meander.gateway;

import com.google.common.base.Utf8;
import dev.meander.client.Answer;
import dev.meander.client.Cursor;
import dev.meander.client.Search;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.ItemsJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Times three ways to turn the same answer into JSON. */
final class EncoderComparison {
    private EncoderComparison() {}

    public static void main(String[] args) throws IOException {
        Answer answer;
        try (Rig rig = new Rig(1, Map.of())) {
            Rig.fill(rig.client, "t", 100, 0, 0, "battery=87;".repeat(12).substring(0, 128));
            answer = rig.client.search(Search.circle(0, 0, 1e6));
        }
        JsonMapper mapper = JsonMapper.builder()
                .enable(tools.jackson.core.StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
                .build();
        ByteArrayOutputStream sink = new ByteArrayOutputStream();
        Bytes bytes = new Bytes();
        Map<String, Runnable> ways = new LinkedHashMap<>();
        ways.put(
                "objects",
                () -> mapper.writeValue(
                        sink,
                        answer.hits().stream()
                                .map(hit -> new Row(
                                        hit.item().layer(),
                                        hit.item().id(),
                                        hit.item().lat(),
                                        hit.item().lon(),
                                        hit.distanceMeters(),
                                        hit.item().text()))
                                .toList()));
        ways.put("generator", () -> generate(mapper, sink, answer));
        ways.put("own", () -> {
            ItemsJson json = new ItemsJson(new ItemsJson.Style(false, true, false), bytes);
            json.begin();
            for (Cursor row = answer.cursor(); row.next(); ) {
                json.add(row);
            }
            json.end(null);
        });
        var clock = java.lang.management.ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 4; round++) {
            ways.forEach((name, way) -> {
                long start = clock.getCurrentThreadCpuTime();
                for (int i = 0; i < 20_000; i++) {
                    sink.reset();
                    bytes.setSize(0);
                    way.run();
                }
                System.out.printf(
                        "%s: %.1f us, %d bytes%n",
                        name, (clock.getCurrentThreadCpuTime() - start) / 2e7, sink.size() + bytes.size());
            });
        }
    }

    record Row(String layer, String id, double lat, double lon, double distance_m, String value) {}

    private static void generate(JsonMapper mapper, OutputStream sink, Answer answer) {
        try (JsonGenerator json = mapper.createGenerator(sink)) {
            json.writeStartArray();
            for (Cursor row = answer.cursor(); row.next(); ) {
                json.writeStartObject()
                        .writeStringProperty("layer", row.layer())
                        .writeName("id")
                        .writeUTF8String(row.bytes(), row.idOffset(), row.idLength())
                        .writeNumberProperty("lat", row.lat())
                        .writeNumberProperty("lon", row.lon())
                        .writeNumberProperty("distance_m", row.distanceMeters());
                if (Utf8.isWellFormed(row.bytes(), row.valueOffset(), row.valueLength())) {
                    json.writeName("value").writeUTF8String(row.bytes(), row.valueOffset(), row.valueLength());
                }
                json.writeEndObject();
            }
            json.writeEndArray();
        }
    }
}
