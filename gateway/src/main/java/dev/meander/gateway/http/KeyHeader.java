package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import dev.meander.protocol.RequestLimits;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The header {@code Idempotency-Key}. */
final class KeyHeader {
    private static final String NAME = "idempotency-key";

    private KeyHeader() {}

    /** Null if there is none. It is read as UTF-8, so that it is the same key as in a body. */
    static @Nullable String of(HttpHeaders headers) {
        if (!headers.contains(NAME)) {
            return null;
        }
        List<String> all = headers.getAll(NAME);
        byte[] bytes = all.getFirst().getBytes(ISO_8859_1);
        if (all.size() > 1) {
            throw invalid("a request has one Idempotency-Key at most");
        }
        if (bytes.length == 0 || bytes.length > RequestLimits.MAX_KEY_BYTES || !Utf8.isWellFormed(bytes)) {
            throw invalid(RequestLimits.KEY_RULE + " of UTF-8");
        }
        return new String(bytes, UTF_8);
    }

    /** The key of each write of a batch that has this header, by its position. A batch may write one item twice. */
    static IntFunction<String> ofEachWrite(String key) {
        String prefix = Hashing.sha256().hashString(key, UTF_8) + "/";
        return position -> prefix + position;
    }
}
