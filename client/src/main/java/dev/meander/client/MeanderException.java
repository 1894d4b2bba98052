package dev.meander.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A failed call. */
public final class MeanderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private boolean replayed;
    private boolean undone;
    private Duration retryAfter = Duration.ZERO;
    private transient @Nullable Item item;
    private transient @Nullable List<String> zones;

    public MeanderException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    /** Leaving out the stack trace makes a failure cheap. */
    public MeanderException(ErrorCode code, String message, boolean withStack) {
        super(message, null, false, withStack);
        this.code = code;
    }

    /** For a call whose grant is over its limit. */
    public static MeanderException overLimit(String message, Duration retryAfter) {
        MeanderException error = new MeanderException(ErrorCode.OVERLOADED, message, false);
        error.retryAfter = retryAfter;
        return error;
    }

    /** For the client itself: the conflict of a write that these shapes are in the way of, or none contains. */
    public static MeanderException inZones(String message, List<String> zones) {
        MeanderException error = new MeanderException(ErrorCode.CONFLICT, message, false);
        error.zones = List.copyOf(zones);
        return error;
    }

    /** For the client itself: the expiry of a cursor that a recovery or a restore of disks has ended. */
    public static MeanderException undone(String message) {
        MeanderException error = new MeanderException(ErrorCode.CURSOR_EXPIRED, message, false);
        error.undone = true;
        return error;
    }

    /** For Meander's own modules: whether the cluster may have lost changes that the expired cursor has passed. */
    public boolean isUndone() {
        return undone;
    }

    /** Whether it is the conflict of a write's {@link Write#inside} or {@link Write#outside}. False when it is replayed. */
    public boolean isAboutZones() {
        return zones != null;
    }

    /** For a conflict of {@link Write#outside}: the ids of the first 100 shapes that are in the way. Empty otherwise, and when it is replayed. */
    public List<String> zones() {
        return zones == null ? List.of() : zones;
    }

    /** How long a grant that is over its limit must wait. Zero for any other failure. */
    public Duration retryAfter() {
        return retryAfter;
    }

    public ErrorCode code() {
        return code;
    }

    /** For a conflict of {@link AsyncClient#writeOrRead}: the item, unless there is none or it could not be read. */
    public Optional<Item> item() {
        return Optional.ofNullable(item);
    }

    /** Whether this is the outcome of an earlier write with the same {@linkplain Write#key key}. */
    public boolean isReplayed() {
        return replayed;
    }

    /** For the client itself: this error as the outcome of a repeat. */
    public MeanderException asReplayed() {
        MeanderException copy = new MeanderException(code, String.valueOf(getMessage()), false);
        copy.replayed = true;
        return copy;
    }

    /** With the caller's stack. */
    MeanderException copy(Optional<Item> found) {
        MeanderException copy = new MeanderException(code, String.valueOf(getMessage()));
        copy.replayed = replayed;
        copy.undone = undone;
        copy.retryAfter = retryAfter;
        copy.zones = zones;
        copy.item = found.orElse(null);
        return copy;
    }
}
