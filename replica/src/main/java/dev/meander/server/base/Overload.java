package dev.meander.server.base;

import dev.meander.protocol.Wire;
import dev.meander.server.base.Counters.Event;
import dev.meander.wire.Failure;
import java.util.Locale;

/** Every rule by which a server refuses a write as overloaded has a counter, and the refusal ends with its name. */
public final class Overload {
    private Overload() {}

    /** Counts one refusal. */
    public static Failure refuse(Counters counters, Event rule, String why) {
        counters.count(rule);
        String cause = rule.name().toLowerCase(Locale.ROOT);
        return Wire.failure(Failure.Code.OVERLOADED, cause, why + " (" + cause + ")");
    }
}
