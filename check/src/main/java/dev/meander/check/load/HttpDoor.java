package dev.meander.check.load;

import com.google.common.collect.Lists;
import com.google.common.net.UrlEscapers;
import dev.meander.check.history.Cells;
import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Crossing;
import dev.meander.check.history.Event.Given;
import dev.meander.check.history.Event.Route;
import dev.meander.check.history.Place;
import dev.meander.check.history.Polygon;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Ranking;
import dev.meander.check.history.Subscription;
import dev.meander.check.history.Values;
import dev.meander.check.history.WatchTerms;
import dev.meander.check.history.Where;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    public Saved write(Change change, Runnable onEnd) {
        Extras extras = change.extras();
        List<String> parameters = conditions(extras.where());
        switch (change.condition()) {
            case NONE -> {}
            case ABSENT -> parameters.add("if_absent=true");
            case PRESENT -> parameters.add("if_present=true");
            case VERSION -> parameters.add("if_version=" + change.ifVersion());
        }
        parameters.add("fold=" + !change.unfolded());
        String path = target(path(change.item()), parameters);
        if (change.deletes()) {
            return new Saved(0, send("DELETE", path, null).required("deleted").asBoolean());
        }
        Map<String, Object> body = new HashMap<>();
        Place place = change.place();
        if (place != null) {
            body.putAll(Map.of("lat", place.lat(), "lon", place.lon()));
        }
        if (!extras.patch() || !change.value().isEmpty()) {
            body.put("value", Values.expand(change.value()));
        }
        if (!extras.sentFields().isEmpty()) {
            body.put("fields", extras.sentFields());
        }
        if (extras.outline() != null) {
            body.put("geometry", geometry(extras.outline()));
        }
        if (extras.ttl() > 0) {
            body.put("ttl_s", extras.ttl());
        }
        if (!extras.key().isEmpty()) {
            body.put("key", extras.key());
        }
        return new Saved(version(send(extras.patch() ? "PATCH" : "PUT", path, body)), null);
    }

    @Override
    public Rows read(Query query) {
        if (query.kind() == Kind.GET) {
            return new Rows(get(query.item()), 0, null);
        }
        List<JsonNode> pages = new ArrayList<>(List.of(page(query, null)));
        while (query.kind() == Kind.PAGED && pages.getLast().has("next") && pages.size() < MAX_PAGES) {
            pages.add(page(query, pages.getLast().required("next").asString()));
        }
        return new Rows(
                pages.stream()
                        .flatMap(page -> page.required("items").valueStream())
                        .map(HttpDoor::row)
                        .toList(),
                pages.size(),
                route(pages.getLast().required("explain")));
    }

    private JsonNode page(Query query, @Nullable String after) {
        List<String> parameters = scope(query);
        parameters.addAll(List.of("versions=true", "explain=true", "values=" + !query.bare()));
        if (query.limit() > 0) {
            parameters.add("limit=" + query.limit());
        }
        Ranking ranking = query.ranking();
        if (ranking != null && !ranking.order().isEmpty()) {
            parameters.add("order=" + ranking.order());
        }
        if (ranking != null && ranking.hasRoute()) {
            parameters.removeIf(parameter -> parameter.matches("(lat|lon|radius_m)=.*"));
            parameters.add("radius_m=" + ranking.meters());
            List<List<Double>> vertices = Lists.transform(ranking.route(), place -> List.of(place.lon(), place.lat()));
            return send("POST", target("/v1/along", parameters), Map.of("type", "LineString", "coordinates", vertices));
        }
        if (query.kind() == Kind.SORTED && ranking == null) {
            parameters.add("sort=distance");
        }
        if (after != null) {
            parameters.add("after=" + after);
        }
        Polygon polygon = query.polygon();
        return polygon == null
                ? send("GET", target("/v1/near", parameters), null)
                : send("POST", target("/v1/within", parameters), geometry(polygon));
    }

    private static Map<String, Object> geometry(Polygon polygon) {
        return Map.of("type", "Polygon", "coordinates", polygon.closed(place -> List.of(place.lon(), place.lat())));
    }

    @Override
    public List<Copy> containing(String layer, Place place) {
        List<String> parameters =
                List.of("layer=" + layer, "lat=" + place.lat(), "lon=" + place.lon(), "versions=true");
        return send("GET", target("/v1/containing", parameters), null)
                .required("items")
                .valueStream()
                .map(shape -> row(shape).copy())
                .toList();
    }

    @Override
    public List<Copy> lookUp(String layer, Where where, int limit) {
        List<Copy> copies = new ArrayList<>();
        String after = "";
        int pages = 0;
        do {
            List<String> parameters = List.of("where=" + where, "limit=" + limit, "after=" + after);
            JsonNode page = send("GET", target("/v1/layers/" + layer + "/items", parameters), null);
            page.required("items").forEach(item -> copies.add(row(item).copy()));
            after = page.path("next").asString("");
        } while (!after.isEmpty() && ++pages < MAX_PAGES);
        return copies;
    }

    @Override
    public long count(Query query) {
        return send("GET", target("/v1/count", scope(query)), null)
                .required("count")
                .asLong();
    }

    @Override
    public Map<String, Long> layers() {
        return send("GET", "/v1/layers", null)
                .required("layers")
                .valueStream()
                .collect(Collectors.toMap(
                        layer -> layer.required("layer").asString(),
                        layer -> layer.required("count").asLong()));
    }

    @Override
    public void drop(String layer) {
        var _ = send("DELETE", "/v1/layers/" + layer, null);
    }

    @Override
    public Page changes(Subscription feed, @Nullable String cursor, int limit, Duration wait) {
        List<String> parameters = new ArrayList<>(List.of(
                "slice=" + feed.slice() + "/" + feed.slices(), "limit=" + limit, "wait_s=" + wait.toMillis() / 1e3));
        feed.layers().forEach(layer -> parameters.add("layer=" + layer));
        Place centre = feed.centre();
        if (centre != null) {
            parameters.addAll(List.of("lat=" + centre.lat(), "lon=" + centre.lon(), "radius_m=" + feed.radius()));
        }
        if (cursor != null || feed.snapshot()) {
            parameters.add(cursor != null ? "cursor=" + cursor : "start=snapshot");
        }
        JsonNode page = send("GET", target("/v1/changes", parameters), null);
        return new Page(
                page.required("changes").valueStream().map(HttpDoor::given).toList(),
                page.required("cursor").asString(),
                page.required("more").asBoolean());
    }

    @Override
    public void watch(WatchTerms terms, @Nullable String cursor, Listener listener) {
        HttpResponse<Stream<String>> response = send(
                watchRequest(terms).header("Last-Event-ID", Objects.requireNonNullElse(cursor, "")),
                BodyHandlers.ofLines());
        try (Stream<String> body = response.body()) {
            Iterator<String> lines = body.iterator();
            if (response.statusCode() != 200) {
                throwAnyError(JSON.readTree(lines.next()));
            }
            for (boolean more = true; more; ) {
                Map<String, String> fields = new HashMap<>();
                for (String line = lines.next(); !line.isEmpty(); line = lines.next()) {
                    fields.put(line.substring(0, line.indexOf(':')), line.substring(line.indexOf(':') + 2));
                }
                JsonNode data = JSON.readTree(fields.getOrDefault("data", "{}"));
                throwAnyError(data);
                String type = fields.get("event");
                more = listener.told(
                        type == null ? null : crossing(type, data), Objects.requireNonNull(fields.get("id")));
            }
        } catch (UncheckedIOException e) {
            throw new MeanderException(ErrorCode.UNAVAILABLE, "the gateway broke off: " + e);
        }
    }

    private HttpRequest.Builder watchRequest(WatchTerms terms) {
        Query search = terms.search();
        if (terms.fences().isEmpty()) {
            String path = target("/v1/watch", scope(search));
            return search.polygon() == null
                    ? request("GET", path, null)
                    : request("POST", path, geometry(search.polygon()));
        }
        List<Map<String, Object>> features = new ArrayList<>();
        for (Query shape : terms.fences()) {
            Map<String, Object> geometry = shape.polygon() != null
                    ? geometry(shape.polygon())
                    : Map.of(
                            "type",
                            "Point",
                            "coordinates",
                            List.of(shape.centre().lon(), shape.centre().lat()));
            features.add(Map.of(
                    "type",
                    "Feature",
                    "id",
                    features.size(),
                    "geometry",
                    geometry,
                    "properties",
                    shape.polygon() != null ? Map.of() : Map.of("radius_m", shape.radius())));
        }
        return request(
                "POST",
                target("/v1/fences", Lists.transform(search.layers(), layer -> "layer=" + layer)),
                Map.of("type", "FeatureCollection", "features", features));
    }

    private static Crossing crossing(String type, JsonNode data) {
        if (type.equals("ready")) {
            return Crossing.READY;
        }
        String item =
                data.required("layer").asString() + "/" + data.required("id").asString();
        Copy copy = type.equals("leave") ? null : row(data).copy();
        return new Crossing(
                type,
                data.path("fence").asInt(0),
                new Given(data.path("op").asString("put"), item, version(data), copy));
    }

    private static Given given(JsonNode change) {
        String op = change.required("op").asString();
        String layer = change.required("layer").asString();
        return op.equals("drop")
                ? new Given(op, layer, 0, null)
                : new Given(
                        op,
                        layer + "/" + change.required("id").asString(),
                        version(change),
                        op.equals("put") ? row(change).copy() : null);
    }

    private static List<String> scope(Query query) {
        List<String> parameters = conditions(query.where());
        parameters.addAll(
                List.of("lat=" + query.centre().lat(), "lon=" + query.centre().lon()));
        if (query.polygon() == null) {
            parameters.add("radius_m=" + query.radius());
        }
        query.layers().forEach(layer -> parameters.add("layer=" + layer));
        return parameters;
    }

    private static List<String> conditions(List<Where> conditions) {
        return conditions.stream()
                .map(where -> "where=" + UrlEscapers.urlFormParameterEscaper().escape(where.toString()))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static String target(String path, List<String> parameters) {
        return parameters.isEmpty() ? path : path + "?" + String.join("&", parameters);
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
                fields(item.path("fields")),
                item.has("ttl_s"));
        return new Row(
                copy, item.path("distance_m").asDouble(0), item.path("along_m").asDouble(0));
    }

    private static Map<String, Object> fields(JsonNode fields) {
        Map<String, Object> values = new HashMap<>();
        fields.forEachEntry((name, value) -> values.put(
                name,
                value.isNumber()
                        ? (Object) value.asDouble()
                        : value.isBoolean() ? (Object) value.asBoolean() : value.asString()));
        return values;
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
        JsonNode reply = JSON.readTree(
                send(request(method, path, body), BodyHandlers.ofByteArray()).body());
        throwAnyError(reply);
        return reply;
    }

    private HttpRequest.Builder request(String method, String path, @Nullable Object body) {
        return HttpRequest.newBuilder(gateway.resolve(path))
                .timeout(TIMEOUT)
                .method(
                        method,
                        body == null
                                ? BodyPublishers.noBody()
                                : BodyPublishers.ofString(JSON.writeValueAsString(body)));
    }

    private <T> HttpResponse<T> send(HttpRequest.Builder request, HttpResponse.BodyHandler<T> reader) {
        try {
            return http.send(request.build(), reader);
        } catch (IOException e) {
            throw new MeanderException(ErrorCode.OUTCOME_UNKNOWN, "no whole reply from the gateway: " + e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new MeanderException(ErrorCode.OUTCOME_UNKNOWN, "interrupted");
        }
    }

    private static void throwAnyError(JsonNode reply) {
        JsonNode error = reply.get("error");
        if (error != null) {
            throw new MeanderException(
                    ErrorCode.valueOf(error.required("code").asString().toUpperCase(Locale.ROOT)),
                    error.required("message").asString());
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
