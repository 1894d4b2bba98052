package dev.meander.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.meander.client.Explain;
import dev.meander.client.FieldIndex;
import dev.meander.client.GridCell;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.SearchStages;
import dev.meander.gateway.common.Bytes;
import dev.meander.geo.Cells;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Footprint;
import dev.meander.wire.Slowness;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** Every reply that holds no items, as UTF-8. Versions are strings, since they may not fit a double. */
public final class Json {
    static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .build();

    private Json() {}

    public static byte[] saved(Outcome outcome) {
        return object(json -> saved(json, outcome));
    }

    private static void saved(JsonGenerator json, Outcome outcome) {
        json.writeStringProperty("version", Long.toString(outcome.version()));
        if (!outcome.fields().isEmpty()) {
            raw(
                    json,
                    "fields",
                    ItemsJson.addFields(new Bytes(), outcome.fields()).take());
        }
        replayed(json, outcome.replayed());
    }

    public static byte[] deleted(Outcome outcome) {
        return object(json -> deleted(json, outcome));
    }

    private static void deleted(JsonGenerator json, Outcome outcome) {
        json.writeBooleanProperty("deleted", outcome.existed());
        replayed(json, outcome.replayed());
    }

    private static void replayed(JsonGenerator json, boolean replayed) {
        if (replayed) {
            json.writeBooleanProperty("replayed", true);
        }
    }

    public static byte[] count(long count) {
        return object(json -> json.writeNumberProperty("count", count));
    }

    public static byte[] grid(List<GridCell> cells) {
        return object(json -> objects(
                json,
                "cells",
                cells,
                cell -> json.writeNumberProperty("x", cell.x())
                        .writeNumberProperty("y", cell.y())
                        .writeNumberProperty("count", cell.count())
                        .writeNumberProperty("lat", cell.lat())
                        .writeNumberProperty("lon", cell.lon())));
    }

    public static byte[] layers(Map<String, Long> counts) {
        return object(json -> objects(
                json,
                "layers",
                List.copyOf(counts.entrySet()),
                layer -> json.writeStringProperty("layer", layer.getKey())
                        .writeNumberProperty("count", layer.getValue().longValue())));
    }

    public static byte[] readers(ClusterStatus status) {
        return object(json -> objects(json, "readers", status.getReadersList(), reader -> reader(json, reader)));
    }

    public static byte[] indexes(List<FieldIndex> indexes) {
        return object(json -> objects(json, "indexes", indexes, index -> index(json, index)));
    }

    public static byte[] index(FieldIndex index) {
        return object(json -> index(json, index));
    }

    private static void index(JsonGenerator json, FieldIndex index) {
        json.writeStringProperty("layer", index.layer())
                .writeStringProperty("field", index.field())
                .writeBooleanProperty("ready", index.ready());
    }

    public static byte[] deleted(boolean existed) {
        return object(json -> json.writeBooleanProperty("deleted", existed));
    }

    public static byte[] policy(boolean protects) {
        return object(json -> json.writeBooleanProperty("protected", protects));
    }

    public static byte[] dropName(String name) {
        return object(json -> json.writeStringProperty("drop", name));
    }

    public static byte[] dropped(long count) {
        return object(json -> json.writeBooleanProperty("deleted", count > 0).writeNumberProperty("count", count));
    }

    public static byte[] error(MeanderException error) {
        return object(json -> {
            error(json, error);
            replayed(json, error.isReplayed());
            error.item()
                    .ifPresent(item -> raw(json, "item", ItemsJson.item(item, new ItemsJson.Style(false, true, true))));
        });
    }

    public static byte[] status(ClusterStatus status) {
        return object(json -> {
            objects(json, "nodes", status.getNodesList(), node -> node(json, node));
            objects(json, "ranges", status.getRangesList(), range -> range(json, range));
            json.writeObjectPropertyStart("totals")
                    .writeNumberProperty("splits", status.getSplits())
                    .writeNumberProperty("merges", status.getMerges())
                    .writeNumberProperty("moves", status.getMoves())
                    .writeEndObject()
                    .writeBooleanProperty("serving", status.getServing())
                    .writeBooleanProperty("settled", status.getSettled())
                    .writeBooleanProperty("current", status.getCurrent())
                    .writeBooleanProperty("partial", status.getPartial())
                    .writeStringProperty("cluster_id", Long.toHexString(status.getCluster()))
                    .writeNumberProperty("cluster_version", status.getClusterVersion());
            objects(json, "readers", status.getReadersList(), reader -> reader(json, reader));
            objects(
                    json,
                    "layers",
                    status.getLayersList(),
                    layer -> json.writeStringProperty("layer", layer.getLayer())
                            .writeNumberProperty("memory_bytes", layer.getMemory())
                            .writeNumberProperty("disk_bytes", layer.getDisk()));
            if (status.hasMirror()) {
                lag(json.writeObjectPropertyStart("mirror"), status.getMirror());
                json.writeEndObject();
            }
            objects(json, "problems", status.getProblemsList(), problem -> problem(json, problem));
            objects(json, "notices", status.getNoticesList(), notice -> problem(json, notice));
        });
    }

    /** {@code outcomes} has one element for each entry. */
    public static byte[] batch(List<WriteFields.Entry> entries, List<Outcome> outcomes) {
        return object(json -> {
            Iterator<Outcome> next = outcomes.iterator();
            objects(json, "results", entries, entry -> {
                Outcome outcome = next.next();
                if (outcome.error() != null) {
                    error(json, outcome.error());
                    replayed(json, outcome.replayed());
                } else if (entry.delete()) {
                    deleted(json, outcome);
                } else {
                    saved(json, outcome);
                }
            });
            json.writeNumberProperty(
                    "failed", outcomes.stream().filter(each -> !each.saved()).count());
        });
    }

    /** By their names in a reply, in order. */
    public static Map<String, Double> millisOf(SearchStages stages) {
        return Maps.transformValues(
                ImmutableMap.of(
                        "total", stages.total(),
                        "client_queue", stages.clientQueue(),
                        "server_queue", stages.serverQueue(),
                        "search", stages.search(),
                        "network", stages.network(),
                        "witness", stages.witness(),
                        "other_requests", stages.otherRequests()),
                time -> Math.round(time.toNanos() / 1e3) / 1e3);
    }

    static byte[] explain(Explain explain) {
        return object(json -> {
            json.writeArrayPropertyStart("ranges");
            explain.ranges().forEach(id -> json.writeNumber(id.longValue()));
            json.writeEndArray();
            strings(json, "servers", explain.servers());
            strings(json, "witnesses", explain.witnesses());
            objects(json, "covering", explain.covering(), span -> span(json, span));
            json.writeNumberProperty("requests", explain.requests())
                    .writeNumberProperty("hedges", explain.hedges())
                    .writeNumberProperty("chases", explain.chases());
            SearchStages stages = explain.stages();
            json.writeStringProperty("slowest_server", stages.server()).writeObjectPropertyStart("stages_ms");
            millisOf(stages).forEach((stage, millis) -> json.writeNumberProperty(stage, millis.doubleValue()));
            json.writeEndObject();
        });
    }

    private static void error(JsonGenerator json, MeanderException error) {
        // A message may quote an unpaired surrogate, which the round trip replaces.
        String message = new String(String.valueOf(error.getMessage()).getBytes(UTF_8), UTF_8);
        json.writeObjectPropertyStart("error")
                .writeStringProperty("code", error.code().label())
                .writeStringProperty("message", message)
                .writeEndObject();
        if (error.isAboutZones()) {
            strings(json, "zones", error.zones());
        }
    }

    private static void raw(JsonGenerator json, String name, byte[] encoded) {
        json.writeName(name).writeRawValue(new String(encoded, UTF_8));
    }

    private static void problem(JsonGenerator json, ClusterStatus.Problem problem) {
        json.writeStringProperty("what", problem.getWhat()).writeStringProperty("remedy", problem.getRemedy());
    }

    private static void node(JsonGenerator json, ClusterStatus.Node node) {
        json.writeStringProperty("name", node.getName())
                .writeStringProperty("zone", node.getZone())
                .writeStringProperty("state", node.getState())
                .writeNumberProperty("items", node.getItems())
                .writeStringProperty("version", node.getVersion())
                .writeStringProperty("address", node.getAddress())
                .writeNumberProperty("bytes", node.getBytes())
                .writeNumberProperty("replicas", node.getReplicas())
                .writeNumberProperty("leaders", node.getLeaders())
                .writeNumberProperty("work_micros_per_s", node.getWork())
                .writeNumberProperty("stalled", node.getStalled())
                .writeNumberProperty("silent_s", node.getSilentMs() / 1e3);
        if (node.getSlow() != Slowness.NOT_SLOW) {
            json.writeStringProperty("slow", Ascii.toLowerCase(node.getSlow().name()));
        }
        if (node.hasCalls()) {
            ActivityJson.rates(json, node.getCalls());
        }
        if (node.hasFootprint()) {
            Footprint taken = node.getFootprint();
            json.writeNumberProperty("memory_bytes", taken.getMemory())
                    .writeNumberProperty("memory_needed_bytes", taken.getMemoryNeeded())
                    .writeNumberProperty("memory_limit_bytes", taken.getMemoryLimit())
                    .writeNumberProperty("process_bytes", taken.getProcess())
                    .writeNumberProperty("disk_bytes", taken.getDisk())
                    .writeNumberProperty("history_bytes", taken.getDiskHistory())
                    .writeNumberProperty("disk_free_bytes", taken.getDiskFree());
        }
    }

    private static void range(JsonGenerator json, ClusterStatus.Range range) {
        json.writeNumberProperty("id", range.getId())
                .writeStringProperty("kind", range.getKind())
                .writeNumberProperty("items", range.getItems())
                .writeStringProperty("leader", range.getLeader().isEmpty() ? null : range.getLeader());
        strings(json, "replicas", range.getReplicasList());
        strings(json, "learners", range.getLearnersList());
        strings(json, "old_disks", range.getOldDisksList());
        json.writeBooleanProperty("failing", range.getFailing())
                .writeNumberProperty("bytes", range.getBytes())
                .writeNumberProperty("writes_per_s", range.getWrites())
                .writeNumberProperty("read_micros_per_s", range.getReadMicros())
                .writeNumberProperty("heat", range.getHeat());
        Span span = Wire.span(range.getSpan());
        span(json, span);
        if (Span.GROUND.contains(span.start())) {
            long middle = (span.start().cell() + span.end().cell()) >>> 1;
            Position point = Cells.centre(range.hasFocus() ? range.getFocus() : middle);
            json.writeNumberProperty("lat", point.lat()).writeNumberProperty("lon", point.lon());
        }
    }

    private static void span(JsonGenerator json, Span span) {
        json.writeStringProperty("start", span.start().toString())
                .writeStringProperty("end", span.end().toString());
    }

    private static void strings(JsonGenerator json, String name, List<String> values) {
        json.writeArrayPropertyStart(name);
        values.forEach(json::writeString);
        json.writeEndArray();
    }

    private static void reader(JsonGenerator json, ClusterStatus.Reader reader) {
        lag(json.writeStringProperty("name", reader.getName()), reader);
        json.writeNumberProperty("silent_s", reader.getSilentMs() / 1e3);
    }

    private static void lag(JsonGenerator json, ClusterStatus.Reader reader) {
        if (reader.getCompleteUntilMs() == 0) {
            json.writeNullProperty("complete_until").writeNullProperty("lag_s");
        } else {
            json.writeStringProperty(
                            "complete_until",
                            Instant.ofEpochMilli(reader.getCompleteUntilMs()).toString())
                    .writeNumberProperty("lag_s", reader.getLagMs() / 1e3);
        }
    }

    static <T> void objects(JsonGenerator json, String name, List<T> values, Consumer<T> fields) {
        json.writeArrayPropertyStart(name);
        for (T value : values) {
            json.writeStartObject();
            fields.accept(value);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    static byte[] object(Consumer<JsonGenerator> fields) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), out)) {
            json.writeStartObject();
            fields.accept(json);
            json.writeEndObject();
        }
        return out.toByteArray();
    }
}
