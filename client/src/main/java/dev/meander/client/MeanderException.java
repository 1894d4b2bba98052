package dev.meander.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A failed call. */
public final class MeanderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private transient @Nullable Item item;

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

    /** For a conflict of {@link AsyncClient#writeOrRead}: the item, unless there is none or it could not be read. */
    public Optional<Item> item() {
        return Optional.ofNullable(item);
    }

    /** With the caller's stack. */
    MeanderException copy(Optional<Item> found) {
        MeanderException copy = new MeanderException(code, String.valueOf(getMessage()));
        copy.item = found.orElse(null);
        return copy;
    }
}
