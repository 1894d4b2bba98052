package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.wire.LocateReply;
import java.util.function.LongSupplier;

/** The time from which an export counts its items' time left. A restore makes deadlines of that, so it comes from their home. */
public final class ExportTime {
    private ExportTime() {}

    /** Runs on from a reply that has just come. Without a time in that, it is the one that all other reads use. */
    public static LongSupplier of(Scope scope, LocateReply reply) {
        if (reply.getTimeMs() == 0) {
            return scope.cluster.peers::timeMillis;
        }
        long ahead = reply.getTimeMs() - scope.cluster.loop.nanos() / 1_000_000;
        return () -> ahead + scope.cluster.loop.nanos() / 1_000_000;
    }
}
