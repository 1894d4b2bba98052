package dev.meander.gateway.http;

import com.google.common.base.Ascii;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.RequestIds;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.regex.Pattern;

/** The other sites whose pages may call the gateway, each as a browser names it in {@code Origin}. */
public record Cors(List<String> origins) {
    private static final Pattern ORIGIN =
            Pattern.compile("[a-z][a-z0-9+.-]*://([a-z0-9._-]+|\\[[0-9a-f:]+])(:[0-9]+)?");
    private static final Pattern DEFAULT_PORT = Pattern.compile("^(http:.*):80$|^(https:.*):443$");
    private static final int PREFLIGHT_SECONDS = 600;

    public static final Cors NONE = new Cors(List.of());

    public Cors {
        origins = origins.stream().map(Cors::canonical).toList();
    }

    /** Whether the request is from a page of one of them. */
    boolean allows(HttpHeaders request) {
        return !origins.isEmpty() && origins.contains(request.get(HttpHeaderNames.ORIGIN, ""));
    }

    /** Whether a browser asks if such a page may make a call. It sends no token with the question. */
    boolean isPreflight(HttpRequest request) {
        return request.method().equals(HttpMethod.OPTIONS) && allows(request.headers());
    }

    /** Lets such a page read the response. No response may be cached, so none needs a {@code Vary}. */
    void share(HttpHeaders request, HttpHeaders response) {
        if (allows(request)) {
            response.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, request.get(HttpHeaderNames.ORIGIN))
                    .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, RequestIds.HEADER + ", retry-after");
        }
    }

    /** Allows every call, since {@link Guard} judges the call itself. */
    static void answerPreflight(Exchange exchange) {
        FullHttpResponse response = exchange.response(HttpResponseStatus.OK, "text/plain", Unpooled.EMPTY_BUFFER);
        response.headers()
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, POST, PUT, PATCH, DELETE")
                .set(
                        HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
                        "authorization, content-type, content-encoding, idempotency-key, last-event-id, x-request-id")
                .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_SECONDS);
        exchange.send(response, null);
    }

    private static String canonical(String origin) {
        String lower = Ascii.toLowerCase(origin);
        if (!ORIGIN.matcher(lower).matches()) {
            throw new IllegalArgumentException(
                    "an origin is a scheme, a host and perhaps a port, with no path or wildcard,"
                            + " such as https://maps.example.com; not " + Errors.quote(origin));
        }
        return DEFAULT_PORT.matcher(lower).replaceFirst("$1$2");
    }
}
