package dev.meander.net;

import com.google.common.util.concurrent.RateLimiter;
import dev.meander.protocol.LogText;
import dev.meander.protocol.Origin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Logs the calls that took too long, each as one line that ends in a JSON object. A stall makes every call slow, so
 * only a few lines a second are written, and each says how many were left out before it. Safe for any thread.
 */
public final class SlowCallLog {
    public static final int DEFAULT_MILLIS = 250;

    private static final int LINES_A_SECOND = 5;

    private final long thresholdNanos;
    private final Consumer<String> sink;
    private final RateLimiter lines = RateLimiter.create(LINES_A_SECOND);
    private final AtomicLong count = new AtomicLong();
    private final AtomicLong leftOut = new AtomicLong();

    public SlowCallLog(Duration threshold) {
        this(threshold, LoggerFactory.getLogger(SlowCallLog.class)::warn);
    }

    public SlowCallLog(Duration threshold, Consumer<String> sink) {
        if (threshold.isNegative()) {
            throw new IllegalArgumentException("the time past which a call is slow cannot be negative");
        }
        this.thresholdNanos = threshold.toNanos();
        this.sink = sink;
    }

    /** Takes any call that has ended. {@code details} runs only if a line is written. */
    public void record(String call, long nanos, Consumer<Line> details) {
        if (nanos < thresholdNanos) {
            return;
        }
        count.incrementAndGet();
        if (!lines.tryAcquire()) {
            leftOut.incrementAndGet();
            return;
        }
        Line line = new Line(nanos / 1_000_000).add("call", call);
        details.accept(line);
        sink.accept("slow call " + line.add("left_out", leftOut.getAndSet(0)).json + "}");
    }

    /** Slow calls so far, those without a line included. */
    public long count() {
        return count.get();
    }

    /** What is said of one call. Keys are constants; any value may be a caller's own text. */
    public static final class Line {
        private static final int MAX_LAYERS = 4;

        private final StringBuilder json;

        private Line(long millis) {
            json = new StringBuilder("{\"ms\":").append(millis);
        }

        public Line add(String key, long number) {
            return field(key, Long.toString(number));
        }

        /** Leaves out a text that is null or empty. */
        public Line add(String key, @Nullable String text) {
            return text == null || text.isEmpty() ? this : field(key, LogText.quote(text));
        }

        /** Names the first few that differ. */
        public Line layers(Stream<String> names) {
            return list("layers", names.distinct().limit(MAX_LAYERS));
        }

        /** Several calls may share a request. Leaves out a list that is empty. */
        public Line requestIds(List<String> ids) {
            return ids.isEmpty() ? this : list("request_ids", ids.stream().limit(Origin.MAX_IDS));
        }

        private Line list(String key, Stream<String> texts) {
            return field(key, texts.map(LogText::quote).collect(Collectors.joining(",", "[", "]")));
        }

        private Line field(String key, String value) {
            json.append(",\"").append(key).append("\":").append(value);
            return this;
        }
    }
}
