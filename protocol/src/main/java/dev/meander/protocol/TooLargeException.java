package dev.meander.protocol;

/** Input that is well formed, but past a stated limit. */
public final class TooLargeException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public TooLargeException(String message) {
        super(message);
    }
}
