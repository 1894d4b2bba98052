package dev.meander.client.internal.call;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import java.time.Duration;

/** Makes the exceptions with which calls fail. */
public final class Errors {
    public static final String CLOSED = "the client is closed";
    public static final String ABANDONED =
            "the caller has closed its side, or the gateway was paused, so the request may have been given up";

    private Errors() {}

    /** Without a stack trace: the loop's would say nothing, and refusals must stay cheap under overload. */
    public static MeanderException onLoop(ErrorCode code, String message) {
        return new MeanderException(code, message, false);
    }

    /** For a failure that is known to have changed nothing. */
    public static MeanderException of(Failure failure) {
        if (failure.getCause().equals(Wire.GRANT_LIMIT)) {
            return MeanderException.overLimit(failure.getMessage(), Duration.ofMillis(failure.getRetryAfterMs()));
        }
        if (failure.getCause().equals(Wire.ZONES)) {
            return MeanderException.inZones(failure.getMessage(), failure.getZonesList());
        }
        ErrorCode code = switch (failure.getCode()) {
            case INVALID -> ErrorCode.INVALID;
            case UNAUTHORIZED -> ErrorCode.UNAUTHORIZED;
            case TOO_LARGE -> ErrorCode.TOO_LARGE;
            case OVERLOADED -> ErrorCode.OVERLOADED;
            case CONFLICT -> ErrorCode.CONFLICT;
            default -> ErrorCode.UNAVAILABLE;
        };
        return onLoop(code, failure.getMessage());
    }

    public static MeanderException closed() {
        return new MeanderException(ErrorCode.UNAVAILABLE, CLOSED);
    }
}
