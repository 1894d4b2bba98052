package dev.meander.server.recovery.coordinator;

import dev.meander.wire.Failure;

/** A recovery cannot go on. What it has done so far stands, and running it again is safe. */
public final class RecoveryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Failure.Code code;

    public RecoveryException(Failure.Code code, String message) {
        super(message);
        this.code = code;
    }

    public Failure.Code code() {
        return code;
    }
}
