package dev.meander.server.ground;

import dev.meander.server.base.Rate;
import dev.meander.wire.StepRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides how many bytes of steps each server's homes may have in flight to each range here. All of them together get
 * about what this server has lately finished in a quarter of a second, so steps never keep its peers' messages waiting
 * for long, however many servers send them. Each gets a share in proportion to the steps that it has.
 */
final class StepCredits {
    private static final double BUDGET_SECONDS = 0.25;
    private static final int LEAST_BUDGET_BYTES = 256 << 10;
    private static final long PERIOD_NANOS = 250_000_000;

    private record Stream(long sender, long range) {}

    private record Demand(long bytes, long nanos) {}

    private final Map<Stream, Demand> demands = new HashMap<>();
    private final Rate finishedBytes;
    private long demandedBytes;
    private long updatedNanos;

    StepCredits(long nowNanos) {
        finishedBytes = new Rate(nowNanos);
        updatedNanos = nowNanos;
    }

    void received(StepRequest request, long nowNanos) {
        Demand old = demands.put(
                new Stream(request.getSender(), request.getRange()), new Demand(request.getDemandBytes(), nowNanos));
        demandedBytes += request.getDemandBytes() - (old == null ? 0 : old.bytes);
        if (nowNanos - updatedNanos > PERIOD_NANOS) {
            updatedNanos = nowNanos;
            finishedBytes.update(nowNanos);
            demands.values().removeIf(demand -> nowNanos - demand.nanos > 4 * PERIOD_NANOS);
            demandedBytes = demands.values().stream().mapToLong(Demand::bytes).sum();
        }
    }

    /** The credit to send with the reply. */
    long finished(StepRequest request) {
        finishedBytes.add(request.getSerializedSize());
        double budget = LEAST_BUDGET_BYTES + finishedBytes.perSecond() * BUDGET_SECONDS;
        return (long)
                (budget * request.getDemandBytes() / Math.max(1, Math.max(demandedBytes, request.getDemandBytes())));
    }
}
