package dev.meander.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;

/** A file of the live map, or the API's description, from the class path. */
record WebFile(String path, String type, Supplier<byte[]> content) {
    private static final String OWN = "/dev/meander/gateway/web/";
    private static final String LEAFLET = "/META-INF/resources/webjars/leaflet/1.9.4/dist/";
    /** No inline script and nothing from elsewhere, as a second defence behind writing users' text only as text. */
    private static final String POLICY = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'";

    static final List<WebFile> ALL = List.of(
            of("", OWN + "index.html"),
            of("map", OWN + "index.html"),
            of("openapi.json", OWN + "openapi.json"),
            of("map/map.css", OWN + "map.css"),
            of("map/map.js", OWN + "map.js"),
            of("map/activity.js", OWN + "activity.js"),
            of("map/changes.js", OWN + "changes.js"),
            of("map/curve.js", OWN + "curve.js"),
            of("map/rings.js", OWN + "rings.js"),
            of("map/hot.js", OWN + "hot.js"),
            of("map/inspect.js", OWN + "inspect.js"),
            of("map/items.js", OWN + "items.js"),
            of("map/layers.js", OWN + "layers.js"),
            of("map/search.js", OWN + "search.js"),
            of("map/servers.js", OWN + "servers.js"),
            of("map/shapes.js", OWN + "shapes.js"),
            of("map/tiles.js", OWN + "tiles.js"),
            of("map/trouble.js", OWN + "trouble.js"),
            of("map/view.js", OWN + "view.js"),
            of("map/countries-110m.json", OWN + "countries-110m.json"),
            of("map/leaflet.css", LEAFLET + "leaflet.css"),
            of("map/leaflet.js", LEAFLET + "leaflet.js"));

    void serve(Exchange exchange) {
        FullHttpResponse response =
                exchange.response(HttpResponseStatus.OK, type, Unpooled.wrappedBuffer(content.get()));
        response.headers().set(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY);
        exchange.send(response, null);
    }

    private static WebFile of(String path, String resource) {
        String type = switch (resource.substring(resource.lastIndexOf('.'))) {
            case ".html" -> "text/html; charset=utf-8";
            case ".css" -> "text/css; charset=utf-8";
            case ".js" -> "text/javascript; charset=utf-8";
            default -> Exchange.JSON;
        };
        return new WebFile(path, type, Suppliers.memoize(() -> read(resource)));
    }

    private static byte[] read(String resource) {
        try (InputStream in = requireNonNull(WebFile.class.getResourceAsStream(resource), resource)) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
