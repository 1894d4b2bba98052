package dev.meander.gateway.common;

import dev.meander.protocol.Origin;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The ids by which the logs of a gateway and of the servers name one call. */
public final class RequestIds {
    public static final String HEADER = "x-request-id";

    private RequestIds() {}

    /** One that is unfit is replaced. A proxy may have set it, so it is no reason to fail the call. */
    public static String orNew(@Nullable String given) {
        return given != null && Origin.isRequestId(given) ? given : make();
    }

    public static String make() {
        return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }
}
