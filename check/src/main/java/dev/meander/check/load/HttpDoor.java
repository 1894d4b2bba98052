package dev.meander.check.load;

import com.google.common.net.UrlEscapers;
import dev.meander.check.history.Cells;
import dev.meander.check.history.Change;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Route;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Values;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls through a gateway. The run's layers need no percent-encoding. */
final class HttpDoor implements Door {
    private static final JsonMapper JSON = new JsonMapper();

    /** Well past the gateway's own timeout, so that it is the gateway that names the outcome. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI gateway;

    HttpDoor(URI gateway) {
        this.gateway = gateway;
    }

    @Override
    public Saved write(Change change) {
        String condition = switch (change.condition()) {
            case NONE -> "";
            case ABSENT -> "?if_absent=true";
            case PRESENT -> "?if_present=true";
            case VERSION -> "?if_version=" + change.ifVersion();
        };
        String path = path(change.item()) + condition;
        Place place = change.place();
        if (place == null) {
            return new Saved(0, send("DELETE", path, null).required("deleted").asBoolean());
        }
        JsonNode reply = send(
                "PUT", path, Map.of("lat", place.lat(), "lon", place.lon(), "value", Values.expand(change.value())));
        return new Saved(version(reply), null);
    }

    @Override
    public Rows read(Query query) {
        if (query.kind() == Kind.GET) {
            return new Rows(get(query.item()), 0, null);
        }
        StringBuilder path = new StringBuilder("/v1/near?versions=true&explain=true")
                .append("&lat=" + query.centre().lat() + "&lon="
                        + query.centre().lon())
                .append("&radius_m=" + query.radius())
                .append(query.limit() > 0 ? "&limit=" + query.limit() : "")
                .append(query.kind() == Kind.SORTED ? "&sort=distance" : "")
                .append(query.bare() ? "&values=false" : "");
        query.layers().forEach(layer -> path.append("&layer=").append(layer));
        JsonNode reply = send("GET", path.toString(), null);
        return new Rows(
                reply.required("items").valueStream().map(HttpDoor::row).toList(), 1, route(reply.required("explain")));
    }

    @Override
    public Duration timeout() {
        return Duration.ZERO;
    }

    private List<Row> get(String item) {
        try {
            return List.of(row(send("GET", path(item), null)));
        } catch (MeanderException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return List.of();
        }
    }

    static String path(String item) {
        return "/v1/layers/" + Query.layerOf(item) + "/items/"
                + UrlEscapers.urlPathSegmentEscaper().escape(Query.idOf(item));
    }

    private static long version(JsonNode node) {
        return Long.parseLong(node.required("version").asString());
    }

    private static Row row(JsonNode item) {
        Copy copy = new Copy(
                0,
                item.required("layer").asString() + "/" + item.required("id").asString(),
                new Place(item.required("lat").asDouble(), item.required("lon").asDouble()),
                Values.shorten(item.path("value").asString("")),
                version(item),
                Map.of(),
                false);
        return new Row(copy, item.path("distance_m").asDouble(0));
    }

    private static Route route(JsonNode explain) {
        return new Route(
                explain.required("servers")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList(),
                explain.required("covering")
                        .valueStream()
                        .map(span -> Cells.ofSpan(cell(span.required("start")), cell(span.required("end")), 0))
                        .toList(),
                explain.required("chases").asInt());
    }

    private static long cell(JsonNode hex) {
        return Long.parseLong(hex.asString(), 16);
    }

    private JsonNode send(String method, String path, @Nullable Object body) {
        HttpRequest request = HttpRequest.newBuilder(gateway.resolve(path))
                .timeout(TIMEOUT)
                .method(
                        method,
                        body == null ? BodyPublishers.noBody() : BodyPublishers.ofString(JSON.writeValueAsString(body)))
                .build();
        JsonNode reply;
        try {
            reply = JSON.readTree(http.send(request, BodyHandlers.ofByteArray()).body());
        } catch (IOException e) {
            throw new MeanderException(ErrorCode.OUTCOME_UNKNOWN, "no whole reply from the gateway: " + e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new MeanderException(ErrorCode.OUTCOME_UNKNOWN, "interrupted");
        }
        JsonNode error = reply.get("error");
        if (error != null) {
            throw new MeanderException(
                    ErrorCode.valueOf(error.required("code").asString().toUpperCase(Locale.ROOT)),
                    error.required("message").asString());
        }
        return reply;
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
