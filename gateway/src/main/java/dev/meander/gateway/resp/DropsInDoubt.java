package dev.meander.gateway.resp;

import com.google.common.collect.MapMaker;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Errors;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A drop that has ended in doubt may yet delete what is added after it, until a later drop of its layer succeeds. So long,
 * its connection adds nothing to that layer. A pool may repeat the DEL on any connection, so a gateway's connections share
 * this. It never repeats a drop by itself, which could delete what others have added since.
 */
public final class DropsInDoubt {
    /** Orders the starts and failures of drops. */
    private final AtomicLong events = new AtomicLong();

    /** For each layer that a connection doubts: when the latest drop began that has succeeded. */
    private final Map<String, AtomicLong> settled = new MapMaker().weakValues().makeMap();

    private record Doubt(long since, AtomicLong settled) {}

    /** One connection's part, for its thread alone. */
    final class OfConnection {
        private final Map<String, Doubt> doubts = new HashMap<>();

        CompletableFuture<Long> watch(String layer, Supplier<CompletableFuture<Long>> drop) {
            long began = events.incrementAndGet();
            return drop.get().whenComplete((_, thrown) -> {
                if (thrown == null) {
                    doubts.remove(layer);
                    AtomicLong latest = settled.get(layer);
                    if (latest != null) {
                        latest.accumulateAndGet(began, Math::max);
                    }
                } else if (Errors.of(thrown).code() == ErrorCode.OUTCOME_UNKNOWN) {
                    AtomicLong latest = settled.computeIfAbsent(layer, _ -> new AtomicLong());
                    doubts.put(layer, new Doubt(events.incrementAndGet(), latest));
                }
            });
        }

        /** Throws if a member that is added now could be deleted by an earlier DEL of this connection. */
        void requireSettled(String layer) {
            Doubt doubt = doubts.get(layer);
            if (doubt != null && doubt.settled.get() < doubt.since) {
                throw new MeanderException(
                        ErrorCode.UNAVAILABLE,
                        "this connection's DEL of the key may yet delete new members; repeat the DEL until it succeeds,"
                                + " or connect anew if it has through another gateway");
            }
        }
    }
}
