package dev.meander.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Backend;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.protocol.Link.Access;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Decides who may call: by token, and by keeping other sites' pages in the operator's browser out. */
final class Guard {
    private static final String BEARER = "Bearer ";
    private static final CharMatcher HOST = CharMatcher.inRange('!', '~')
            .and(CharMatcher.noneOf("\"#/<>?@\\^`{|}"))
            .precomputed();

    private Guard() {}

    /** The host that the request is for. Throws if a proxy in front could have taken it for another (RFC 9112, 3.2). */
    static String host(HttpRequest request, Target target) {
        List<String> hosts = request.headers().getAll(HttpHeaderNames.HOST);
        if (hosts.size() > 1 || (hosts.isEmpty() && !request.protocolVersion().equals(HttpVersion.HTTP_1_0))) {
            throw Errors.invalid("a request needs exactly one Host header");
        }
        String field = hosts.isEmpty() ? "localhost" : hosts.getFirst();
        String host = Objects.requireNonNullElse(target.authority(), field);
        if (!HOST.matchesAllOf(field) || !HOST.matchesAllOf(host)) {
            throw Errors.invalid("the Host must be a name or an address, and perhaps a port");
        }
        return host;
    }

    /** The way to the cluster for a request that is not public. Throws if its caller is not let in. */
    static GuardedClient admit(
            HttpHeaders headers, String host, Access needed, HttpConnection connection, String requestId) {
        Backend backend = connection.worker.backend();
        if (backend.requiresToken()) {
            // A browser never attaches a bearer token by itself, so the token is defence enough.
            return logIn(headers.get(HttpHeaderNames.AUTHORIZATION, ""), needed, connection, requestId);
        }
        boolean overLoopback = connection.channel.localAddress() instanceof InetSocketAddress local
                && local.getAddress().isLoopbackAddress();
        checkSite(headers, host, needed, connection.cors, overLoopback);
        return requireNonNull(backend.logIn(null, connection.channel, requestId));
    }

    private static GuardedClient logIn(String header, Access needed, HttpConnection connection, String requestId) {
        if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw refusal("this gateway needs a token: send the header 'Authorization: Bearer TOKEN'");
        }
        GuardedClient client = connection
                .worker
                .backend()
                .logIn(header.substring(BEARER.length()).strip(), connection.channel, requestId);
        if (client == null) {
            throw refusal("the token is not one of this cluster's");
        }
        if (needed != Access.READ && client.caller().isReadOnly()) {
            throw new Refusal(HttpResponseStatus.FORBIDDEN, ErrorCode.UNAUTHORIZED, "the token is read-only", Map.of());
        }
        return client;
    }

    /** Browsers set these headers and pages cannot. Other programs send a fitting Host and neither of the rest. */
    private static void checkSite(HttpHeaders headers, String host, Access needed, Cors cors, boolean overLoopback) {
        if (overLoopback && !isBeyondDns(host)) {
            throw refusal("without tokens, the gateway answers on loopback only as localhost or an IP address, not as "
                    + Errors.quote(host));
        }
        if (cors.allows(headers)) {
            if (needed != Access.READ) {
                throw refusal("without tokens, another site's web page may only read");
            }
            return;
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        String site = headers.get("sec-fetch-site", "none");
        if ((origin != null && !origin.equalsIgnoreCase("http://" + host))
                || !(site.equals("none") || site.equals("same-origin"))) {
            throw refusal("the gateway takes no requests from another site's web page, unless --cors-origin names it");
        }
    }

    /** Whether no outsider can make this name point here. */
    private static boolean isBeyondDns(String host) {
        int colon = host.lastIndexOf(':');
        String name = colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
        return NetUtil.isValidIpV4Address(name)
                || name.equalsIgnoreCase("localhost")
                || NetUtil.isValidIpV6Address(name);
    }

    private static MeanderException refusal(String message) {
        return new MeanderException(ErrorCode.UNAUTHORIZED, message);
    }
}
