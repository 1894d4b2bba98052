package dev.meander.gateway.common;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.net.RemoteAddress;
import dev.meander.protocol.CallCounter;
import dev.meander.protocol.CallHistory;
import dev.meander.wire.Activity;
import io.netty.channel.Channel;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The last minutes of this gateway's calls, for the live map. Safe for any thread. */
public final class RecentCalls {
    /** The rest are answers, or mistakes in the request. */
    private static final Set<ErrorCode> FAILURES = Set.of(
            ErrorCode.UNAUTHORIZED,
            ErrorCode.TOO_LARGE,
            ErrorCode.OVERLOADED,
            ErrorCode.UNAVAILABLE,
            ErrorCode.OUTCOME_UNKNOWN);

    private final CallCounter counter = new CallCounter();
    private long sampledNanos = System.nanoTime();
    private final CallHistory history = new CallHistory(sampledNanos, CallHistory.CHARTED_NANOS);

    /** {@code client} is null for a caller that has not been let in. */
    public void record(@Nullable GuardedClient client, Channel channel, @Nullable MeanderException error, long nanos) {
        counter.ended(nanos);
        if (error != null && FAILURES.contains(error.code())) {
            counter.refused(
                    client == null ? "" : client.grant(),
                    RemoteAddress.of(channel),
                    error.code().label());
        }
    }

    /** To be called at least once a second. */
    public synchronized void sample() {
        long now = System.nanoTime();
        history.add(counter.drain(now - sampledNanos), now);
        sampledNanos = now;
    }

    public synchronized Activity activity() {
        sample();
        return history.activity(sampledNanos, 0);
    }
}
