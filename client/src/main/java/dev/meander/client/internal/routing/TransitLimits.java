package dev.meander.client.internal.routing;

import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.wire.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Tells a server how soon a gateway's write or drop must reach it. A gateway sends none that is older than a pause, but it
 * can be paused between that check and its socket. The server then turns the request back, and it meets the check again.
 */
public final class TransitLimits {
    /** In place of a count of pauses, for a client whose callers are paused with it. Its requests have no limit. */
    public static final int UNWATCHED = -1;

    /** As long as the shortest pause that a gateway counts. */
    private static final long LIMIT_NANOS = 1_000_000_000;

    private static final long SLACK_LASTS_NANOS = 10_000_000_000L;

    /** More time for a server whose link has proved too slow for the limit. */
    private record Slack(long nanos, long untilNanos) {}

    private final Loop loop;
    private final Map<Peer, Slack> slacks = new HashMap<>();
    private IntSupplier pauses = () -> UNWATCHED;

    /** How many pauses had ended before the task that now runs began, or fewer. */
    private int pausesBefore;

    TransitLimits(Loop loop) {
        this.loop = loop;
    }

    public void watch(IntSupplier pauses) {
        this.pauses = pauses;
    }

    /** Puts a limit in a request that needs one. Returns what must be given the reply. */
    Consumer<Message> limit(Peer peer, Message.Builder request, Consumer<Message> onReply) {
        if (!(request.hasWrite() || request.hasDrop()) || !peer.hasReplied()) {
            return onReply;
        }
        // In this order, so that a pause which the count lacks comes after the reading.
        long sentNanos = loop.nanos();
        int count = pauses.getAsInt();
        if (count == UNWATCHED) {
            return onReply;
        }
        if (count == pausesBefore) {
            request.setLatestClock(peer.clockAheadMicros + (sentNanos + LIMIT_NANOS + slack(peer, sentNanos)) / 1000);
        } else {
            // The pause may have come since the check, so the request is late already.
            request.setLatestClock(1);
            loop.execute(() -> pausesBefore = count);
        }
        return reply -> {
            if (reply.getFailure().getCause().equals(Wire.LATE) && pauses.getAsInt() == count) {
                long now = loop.nanos();
                slacks.put(peer, new Slack(Math.max(slack(peer, now), 2 * (now - sentNanos)), now + SLACK_LASTS_NANOS));
            }
            onReply.accept(reply);
        };
    }

    private long slack(Peer peer, long now) {
        Slack slack = slacks.computeIfPresent(peer, (same, given) -> given.untilNanos > now ? given : null);
        return slack == null ? 0 : slack.nanos;
    }
}
