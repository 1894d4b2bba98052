package dev.meander.gateway.http;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Errors;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;

/** A failure for which HTTP has a more exact status than its error code's. */
@SuppressWarnings("serial") // Never leaves the process.
final class Refusal extends RuntimeException {
    final MeanderException error;
    final HttpResponseStatus status;
    /** The header fields that go with the status. */
    final Map<String, String> fields;

    Refusal(HttpResponseStatus status, ErrorCode code, String message, Map<String, String> fields) {
        this(status, new MeanderException(code, message), fields);
    }

    Refusal(HttpResponseStatus status, MeanderException error, Map<String, String> fields) {
        super(error.getMessage(), null, false, false);
        this.error = error;
        this.status = status;
        this.fields = fields;
    }

    /** With the usual status of the failure's code. */
    static Refusal of(Throwable thrown, String requestId) {
        if (thrown instanceof Refusal exact) {
            return exact;
        }
        MeanderException error = Errors.of(thrown, requestId);
        Map<String, String> fields = switch (error.code()) {
            case UNAUTHORIZED -> Map.of("www-authenticate", "Bearer");
            case OVERLOADED, UNAVAILABLE ->
                Map.of(
                        "retry-after",
                        Long.toString(
                                Math.max(1, Math.ceilDiv(error.retryAfter().toMillis(), 1000))));
            default -> Map.of();
        };
        return new Refusal(statusOf(error.code()), error, fields);
    }

    private static HttpResponseStatus statusOf(ErrorCode code) {
        return switch (code) {
            case INVALID -> HttpResponseStatus.BAD_REQUEST;
            case UNAUTHORIZED -> HttpResponseStatus.UNAUTHORIZED;
            case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case CONFLICT -> HttpResponseStatus.CONFLICT;
            case CURSOR_EXPIRED -> HttpResponseStatus.GONE;
            case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
        };
    }
}
