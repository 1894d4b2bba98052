package dev.meander.client;

import dev.meander.wire.Failure;

/** A failed call. */
public final class MeanderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public MeanderException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    private MeanderException(ErrorCode code, String message, boolean withStack) {
        super(message, null, false, withStack);
        this.code = code;
    }

    /** Without a stack trace: the loop's would say nothing, and refusals must stay cheap under overload. */
    static MeanderException onLoop(ErrorCode code, String message) {
        return new MeanderException(code, message, false);
    }

    /** For a failure that is known to have changed nothing. */
    static MeanderException of(Failure failure) {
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

    public ErrorCode code() {
        return code;
    }
}
