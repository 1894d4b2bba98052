package dev.meander.gateway.http;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Errors;
import dev.meander.net.Security;
import dev.meander.protocol.Link.Access;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import org.jspecify.annotations.Nullable;

/** Decides who may call: by token, and by keeping other sites' pages in the operator's browser out. */
final class Guard {
    private static final String BEARER = "Bearer ";

    private Guard() {}

    /** {@code needed} is null for what is public. */
    static void check(HttpHeaders headers, @Nullable Access needed, Security security, boolean overLoopback) {
        if (needed == null) {
            return;
        }
        if (security.requiresToken()) {
            // A browser never attaches a bearer token by itself, so the token is defence enough.
            checkToken(headers.get(HttpHeaderNames.AUTHORIZATION, ""), needed, security);
        } else {
            checkSite(headers, overLoopback);
        }
    }

    private static void checkToken(String header, Access needed, Security security) {
        if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw refusal("this gateway needs a token: send the header 'Authorization: Bearer TOKEN'");
        }
        Access access = security.access(header.substring(BEARER.length()).strip());
        if (access == null) {
            throw refusal("the token is not one of this cluster's");
        }
        if (access.compareTo(needed) < 0) {
            throw refusal("the token is read-only");
        }
    }

    /** Browsers set these headers and pages cannot. Other programs send a fitting Host and neither of the rest. */
    private static void checkSite(HttpHeaders headers, boolean overLoopback) {
        String host = headers.get(HttpHeaderNames.HOST, "localhost");
        if (overLoopback && !isBeyondDns(host)) {
            throw refusal("without tokens, the gateway answers on loopback only as localhost or an IP address, not as "
                    + Errors.quote(host));
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        String site = headers.get("sec-fetch-site", "none");
        if ((origin != null && !origin.equalsIgnoreCase("http://" + host))
                || !(site.equals("none") || site.equals("same-origin"))) {
            throw refusal("the gateway takes no requests from another site's web page");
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
