package dev.meander.protocol;

import static java.util.Objects.requireNonNull;

import dev.meander.wire.CallTally;
import dev.meander.wire.Refused;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts a process's calls by their durations, and its refusals by caller. From any thread, for one uncontended addition a call. */
public final class CallCounter {
    /** Four for each doubling, from 16 µs to 17 s. The first and the last take all beyond. */
    static final int BUCKETS = 80;

    /** Callers choose their addresses, so past this many kinds only the cause is kept. */
    static final int MAX_REFUSED = 32;

    private static final int FIRST_POWER = 14;

    record Who(String caller, String host, String cause) {
        /** Itself if the map has it or has room, and else what stands for all others. */
        Who within(Map<Who, ?> known) {
            return known.size() < MAX_REFUSED || known.containsKey(this) ? this : new Who("", "", cause);
        }

        Refused.Builder toWire() {
            return Refused.newBuilder().setCaller(caller).setHost(host).setCause(cause);
        }
    }

    private final LongAdder[] calls =
            Stream.generate(LongAdder::new).limit(BUCKETS).toArray(LongAdder[]::new);
    private final Map<Who, Long> refused = new ConcurrentHashMap<>();

    /** The middle of the bucket, which is within an eighth of any duration in it. */
    static double millisOf(int bucket) {
        return Math.scalb(1 + (bucket % 4 + 0.5) / 4, FIRST_POWER + bucket / 4) / 1e6;
    }

    public void ended(long nanos) {
        long least = Math.max(nanos, 1L << FIRST_POWER);
        int power = Long.SIZE - 1 - Long.numberOfLeadingZeros(least);
        int quarter = (int) (least >> (power - 2)) & 3;
        calls[Math.min(4 * (power - FIRST_POWER) + quarter, BUCKETS - 1)].increment();
    }

    /** {@code address} is a host and a port. {@code cause} must come from a fixed set. */
    public void refused(String caller, String address, String cause) {
        String host = address.substring(0, Math.max(0, address.lastIndexOf(':')));
        refused.merge(new Who(caller, host, cause).within(refused), 1L, Long::sum);
    }

    /** Takes out all that has been counted since the last time, which was so long ago. */
    public CallTally drain(long nanos) {
        CallTally.Builder tally = CallTally.newBuilder().setMillis((int) (nanos / 1_000_000));
        for (LongAdder bucket : calls) {
            tally.addCalls(bucket.sumThenReset());
        }
        for (Who who : List.copyOf(refused.keySet())) {
            tally.addRefused(who.toWire().setCount(requireNonNull(refused.remove(who))));
        }
        return tally.build();
    }
}
