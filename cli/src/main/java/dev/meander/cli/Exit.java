package dev.meander.cli;

import dev.meander.client.ErrorCode;

/** Exit codes, by which a script can tell what happened. */
final class Exit {
    static final int OK = 0;
    static final int FAILED = 1;
    static final int INVALID = 2;
    static final int NOT_FOUND = 3;
    static final int CONFLICT = 4;
    static final int UNAVAILABLE = 5;
    static final int OUTCOME_UNKNOWN = 6;
    static final int UNAUTHORIZED = 7;
    static final int BAD_ROWS = 8;
    static final int CURSOR_EXPIRED = 9;

    private Exit() {}

    static int of(ErrorCode code) {
        return switch (code) {
            case INVALID, TOO_LARGE -> INVALID;
            case NOT_FOUND -> NOT_FOUND;
            case CONFLICT -> CONFLICT;
            case CURSOR_EXPIRED -> CURSOR_EXPIRED;
            case OVERLOADED, UNAVAILABLE -> UNAVAILABLE;
            case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
            case UNAUTHORIZED -> UNAUTHORIZED;
        };
    }
}
