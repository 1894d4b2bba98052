package dev.meander.gateway.common;

import com.google.common.base.Ascii;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.protocol.LogText;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes and unwraps the failures that callers are told of. */
public final class Errors {
    private static final Logger LOG = LoggerFactory.getLogger(Errors.class);
    private static final int QUOTED_CHARS = 64;

    private Errors() {}

    public static MeanderException invalid(String message) {
        return new MeanderException(ErrorCode.INVALID, message);
    }

    /** The caller's own text, short enough for a message. */
    public static String quote(String text) {
        return "'" + Ascii.truncate(text, QUOTED_CHARS, "...") + "'";
    }

    /** The failure behind a future's exception. A bug is logged, and promises nothing about a write. */
    public static MeanderException of(Throwable thrown) {
        return of(thrown, "");
    }

    /** Likewise, with the id that the log is to name. */
    public static MeanderException of(Throwable thrown, String requestId) {
        if (thrown instanceof CompletionException && thrown.getCause() != null) {
            return of(thrown.getCause(), requestId);
        }
        if (thrown instanceof MeanderException known) {
            return known;
        }
        LOG.error("A request failed unexpectedly{}", LogText.ofRequest(requestId), thrown);
        return new MeanderException(ErrorCode.OUTCOME_UNKNOWN, "the gateway failed; its log has the cause");
    }
}
