package dev.meander.client;

import java.util.Locale;

/** Why a call failed. Only {@link #OUTCOME_UNKNOWN} leaves a write in doubt. */
public enum ErrorCode {
    INVALID,
    UNAUTHORIZED,
    NOT_FOUND,
    /** The write's condition did not hold. */
    CONFLICT,
    TOO_LARGE,
    OVERLOADED,
    UNAVAILABLE,
    /** The wait ran out. The write happens wholly or not at all. */
    OUTCOME_UNKNOWN,
    /** A feed cannot go on from its cursor without a gap. */
    CURSOR_EXPIRED;

    /** The name in HTTP replies, such as {@code too_large}. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
