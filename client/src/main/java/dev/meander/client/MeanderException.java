package dev.meander.client;

/** A failed call. */
public final class MeanderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public MeanderException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    /** Leaving out the stack trace makes a failure cheap. */
    public MeanderException(ErrorCode code, String message, boolean withStack) {
        super(message, null, false, withStack);
        this.code = code;
    }

    public ErrorCode code() {
        return code;
    }
}
