package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.meander.protocol.RequestLimits;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The header {@code Idempotency-Key}. */
final class KeyHeader {
    private static final String NAME = "idempotency-key";
    private static final Pattern QUOTED = Pattern.compile("\"((?:[^\"\\\\]|\\\\[\"\\\\])*+)\"");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

    private KeyHeader() {}

    /** Null if there is none. It is read as UTF-8, so that it is the same key as in a body. */
    static @Nullable String of(HttpHeaders headers) {
        if (!headers.contains(NAME)) {
            return null;
        }
        List<String> all = headers.getAll(NAME);
        byte[] bytes = unquoted(all.getFirst()).getBytes(ISO_8859_1);
        if (all.size() > 1) {
            throw invalid("a request has one Idempotency-Key at most");
        }
        if (bytes.length == 0 || bytes.length > RequestLimits.MAX_KEY_BYTES || !Utf8.isWellFormed(bytes)) {
            throw invalid(RequestLimits.KEY_RULE + " of UTF-8");
        }
        return new String(bytes, UTF_8);
    }

    /** The IETF's draft has the key as a quoted string, in which a backslash goes before a quote or a backslash. */
    private static String unquoted(String value) {
        Matcher quoted = QUOTED.matcher(value);
        return quoted.matches() ? ESCAPE.matcher(quoted.group(1)).replaceAll("$1") : value;
    }
}
