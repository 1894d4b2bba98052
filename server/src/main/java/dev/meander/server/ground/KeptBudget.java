package dev.meander.server.ground;

import dev.meander.server.range.Replica;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits how fast {@link KeptRows} grow in ranges that have a voter whose disk is below its reserve. Those ranges still
 * take writes, and a voter that ran out of space could not even save that the rows have expired.
 */
final class KeptBudget {
    /** For all such ranges of a server together, in each retention time. */
    private static final long BYTES = 8 << 20;

    /** What a range had kept when its present share began. */
    private record Start(long keptBytes, long nanos) {}

    private Map<Long, Start> starts = Map.of();

    /** For one range. Once all together have kept too much, only those that have kept little may go on. */
    private long mostBytes = Long.MAX_VALUE;

    /** Takes all of the server's ground. False if any of it may have to wait. */
    boolean survey(Collection<Replica> ground, long nowNanos) {
        List<Replica> limited = ground.stream().filter(Replica::hasFullVoter).toList();
        Map<Long, Start> next = new HashMap<>();
        for (Replica replica : limited) {
            Start start = starts.get(replica.id());
            boolean current = start != null && nowNanos - start.nanos < replica.retentionNanos();
            next.put(replica.id(), current ? start : new Start(replica.state().keptBytes(), nowNanos));
        }
        starts = next;
        boolean within = limited.stream().mapToLong(this::spent).sum() <= BYTES;
        mostBytes = within ? Long.MAX_VALUE : BYTES / 4 / limited.size();
        return within;
    }

    boolean isSpentBy(Replica replica) {
        return spent(replica) > mostBytes;
    }

    private long spent(Replica replica) {
        Start start = starts.get(replica.id());
        // A snapshot starts the count anew.
        return start == null ? 0 : Math.max(0, replica.state().keptBytes() - start.keptBytes);
    }
}
