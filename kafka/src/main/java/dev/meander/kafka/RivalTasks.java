package dev.meander.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Notices another task of the same slice, by the offsets that it saves. Without transactions Connect fences nobody, so a worker
 * that wakes from a pause sends old changes after its successor's. Neither task knows which of the two it is. Each keeps
 * still until the replaced one has been stopped, and whichever is left repeats what came after the other's last record.
 */
final class RivalTasks {
    /** In an offset. */
    static final String TASK = "task";

    private static final Duration LOOK = Duration.ofSeconds(1);
    private static final Duration STILL = Duration.ofSeconds(5);

    /** A worker's default session. A task that has stood for so long may have been replaced, and its own late offset may hide that. */
    private static final Duration SESSION = Duration.ofSeconds(10);

    final String self = UUID.randomUUID().toString();

    private @Nullable Map<String, Object> seen;
    private @Nullable Map<String, Object> unrepaired;
    private final LongSupplier clock;
    private long lookNanos;
    private long stillNanos;
    private long askedNanos;

    RivalTasks(LongSupplier clock) {
        this.clock = clock;
    }

    /** The task goes on from this offset, whoever has saved it. */
    void beginAt(@Nullable Map<String, Object> offset) {
        seen = offset;
        lookNanos = clock.getAsLong();
        stillNanos = lookNanos;
        askedNanos = lookNanos;
    }

    /** To be asked just before records are handed over. */
    boolean forbidSending(Supplier<@Nullable Map<String, Object>> saved) {
        if (clock.getAsLong() - lookNanos >= 0) {
            Map<String, Object> offset;
            try {
                offset = saved.get();
            } catch (ConnectException e) {
                throw new RetriableException(e.getMessage(), e);
            }
            lookNanos = clock.getAsLong() + LOOK.toNanos();
            if (offset != null && !self.equals(offset.get(TASK)) && !offset.equals(seen)) {
                seen = offset;
                unrepaired = offset;
                stillNanos = clock.getAsLong() + STILL.toNanos();
            }
        }
        long now = clock.getAsLong();
        if (now - askedNanos > SESSION.toNanos()) {
            stillNanos = now + STILL.toNanos();
        }
        askedNanos = now;
        return now - stillNanos < 0;
    }

    /** The offset to go back to, once. Only for a task that has caught up: to go forward would leave its own repeats last. */
    @Nullable
    Map<String, Object> takeOffset() {
        Map<String, Object> offset = unrepaired;
        unrepaired = null;
        return offset;
    }
}
