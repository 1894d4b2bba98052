package dev.meander.gateway.http;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Errors;
import dev.meander.protocol.Link.Access;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One call of the API.
 *
 * @param name what metrics call it
 * @param path its segments, where {@code {name}} matches any
 * @param access null if anyone may call it
 */
record Route(
        String name,
        HttpMethod method,
        List<String> path,
        @Nullable Access access,
        Consumer<Exchange> handler) {
    /** For any path. */
    static final Route PREFLIGHT = of("preflight", HttpMethod.OPTIONS, "", null, Cors::answerPreflight);

    private static final List<Route> ALL = all();
    private static final Set<String> MONITORING = Set.of("status", "activity", "metrics");

    static Route find(HttpMethod method, List<String> segments) {
        for (Route route : ALL) {
            if (route.matches(segments) && route.takes(method)) {
                return route;
            }
        }
        String allowed = ALL.stream()
                .filter(route -> route.matches(segments))
                .map(route -> route.takes(HttpMethod.HEAD) ? "GET, HEAD" : route.method.name())
                .collect(Collectors.joining(", "));
        if (allowed.isEmpty()) {
            throw new MeanderException(
                    ErrorCode.NOT_FOUND,
                    "no such path; /openapi.json lists them, and a slash inside a layer or id is written %2F. For the names . and .., which many clients take out of a path, write - and give ?id= or ?layer=");
        }
        throw new Refusal(
                HttpResponseStatus.METHOD_NOT_ALLOWED,
                ErrorCode.INVALID,
                "this path takes " + allowed + ", not " + Errors.quote(method.name()),
                Map.of("allow", allowed));
    }

    private static List<Route> all() {
        String item = "v1/layers/{layer}/items/{id}";
        List<Route> routes = new ArrayList<>(List.of(
                of("near", HttpMethod.GET, "v1/near", Access.READ, SearchCalls::near),
                of("put", HttpMethod.PUT, item, Access.WRITE, ItemCalls::put),
                of("patch", HttpMethod.PATCH, item, Access.WRITE, ItemCalls::patch),
                of("get", HttpMethod.GET, item, Access.READ, ItemCalls::get),
                of("delete", HttpMethod.DELETE, item, Access.WRITE, ItemCalls::delete),
                of("box", HttpMethod.GET, "v1/box", Access.READ, SearchCalls::box),
                of("containing", HttpMethod.GET, "v1/containing", Access.READ, ShapeCalls::containing),
                of("count", HttpMethod.GET, "v1/count", Access.READ, SearchCalls::count),
                of("within", HttpMethod.POST, "v1/within", Access.READ, SearchCalls::within),
                of("along", HttpMethod.POST, "v1/along", Access.READ, SearchCalls::along),
                of("count", HttpMethod.POST, "v1/count", Access.READ, SearchCalls::countWithin),
                of("grid", HttpMethod.GET, "v1/grid", Access.READ, TileCalls::grid),
                of("tile", HttpMethod.GET, "v1/tiles/{layer}/{z}/{x}/{y}.mvt", Access.READ, TileCalls::tile),
                of("layers", HttpMethod.GET, "v1/layers", Access.READ, LayerCalls::list),
                of("list", HttpMethod.GET, "v1/layers/{layer}/items", Access.READ, LayerCalls::items),
                of("drop", HttpMethod.DELETE, "v1/layers/{layer}", Access.WRITE, LayerCalls::drop),
                of("drop", HttpMethod.POST, "v1/layers/{layer}/drops", Access.WRITE, LayerCalls::nameDrop),
                of("policy", HttpMethod.GET, "v1/layers/{layer}/policy", Access.READ, LayerCalls::policy),
                of("policy", HttpMethod.PUT, "v1/layers/{layer}/policy", Access.WRITE, LayerCalls::setPolicy),
                of("indexes", HttpMethod.GET, "v1/layers/{layer}/indexes", Access.READ, IndexCalls::list),
                of("indexes", HttpMethod.PUT, "v1/layers/{layer}/indexes/{field}", Access.WRITE, IndexCalls::create),
                of("indexes", HttpMethod.DELETE, "v1/layers/{layer}/indexes/{field}", Access.WRITE, IndexCalls::drop),
                of("reads", HttpMethod.POST, "v1/reads", Access.READ, ManyReads::run),
                of("batch", HttpMethod.POST, "v1/batch", Access.WRITE, ItemCalls::batch),
                of("changes", HttpMethod.GET, "v1/changes", Access.READ, FeedCalls::changes),
                of("changes", HttpMethod.POST, "v1/changes", Access.READ, FeedCalls::changesWithBody),
                of("watch", HttpMethod.GET, "v1/watch", Access.READ, WatchCalls::watch),
                of("watch", HttpMethod.POST, "v1/watch", Access.READ, WatchCalls::watchWithin),
                of("fences", HttpMethod.POST, "v1/fences", Access.READ, WatchCalls::fences),
                of("status", HttpMethod.GET, "v1/status", Access.READ, OperatorCalls::status),
                of("activity", HttpMethod.GET, "v1/activity", Access.READ, OperatorCalls::activity),
                of("metrics", HttpMethod.GET, "metrics", Access.READ, OperatorCalls::metrics),
                of("health", HttpMethod.GET, "healthz", null, OperatorCalls::health),
                of("ready", HttpMethod.GET, "readyz", null, OperatorCalls::ready)));
        WebFile.ALL.forEach(file -> routes.add(of("file", HttpMethod.GET, file.path(), null, file::serve)));
        return List.copyOf(routes);
    }

    private static Route of(
            String name, HttpMethod method, String path, @Nullable Access access, Consumer<Exchange> handler) {
        return new Route(name, method, List.of(path.split("/", -1)), access, handler);
    }

    /** False for what monitors and the live map ask. */
    boolean isAboutItems() {
        return access != null && !MONITORING.contains(name);
    }

    boolean takesBody() {
        return !method.equals(HttpMethod.GET) && !method.equals(HttpMethod.OPTIONS);
    }

    private boolean takes(HttpMethod asked) {
        return asked.equals(method) || (asked.equals(HttpMethod.HEAD) && method.equals(HttpMethod.GET));
    }

    private boolean matches(List<String> segments) {
        if (segments.size() != path.size()) {
            return false;
        }
        for (int i = 0; i < path.size(); i++) {
            if (!path.get(i).equals(segments.get(i)) && !path.get(i).startsWith("{")) {
                return false;
            }
        }
        return true;
    }
}
