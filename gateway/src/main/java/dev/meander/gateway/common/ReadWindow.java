package dev.meander.gateway.common;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Bounds the bytes that one loop has asked the servers for, though a read's size is known only once it has come. Like
 * TCP's window, the number of reads in flight starts small, grows while reads wait for it, and shrinks when unused; and
 * each result caps it at what would fit if all were that large. For the loop only.
 */
public final class ReadWindow {
    static final int MIN_READS = 16;

    private static final int MAX_READS = 16_384;

    /** For one grant, so that its flood has no other's reads refused. */
    private static final int MAX_WAITING = 16_384;

    private static final int BYTES_IN_FLIGHT = 16 << 20;

    private final RoundRobin waiting = new RoundRobin(true);
    private final int minReads;
    private final int bytesInFlight;
    private int window;
    private long ticks;
    /** In flight, by whether they began in an even or an odd tick. Older ones wait for a range that is down. */
    private final int[] running = new int[2];

    private int mostRunning;
    private boolean capped;
    private boolean starting;

    ReadWindow() {
        this(MIN_READS, BYTES_IN_FLIGHT);
    }

    ReadWindow(int minReads, int bytesInFlight) {
        this.minReads = minReads;
        this.bytesInFlight = bytesInFlight;
        this.window = minReads;
    }

    /** Starts the read when there is room for it, in its grant's turn. {@code bytes} gives the size of its result. */
    public <T> CompletableFuture<T> run(String grant, Supplier<CompletableFuture<T>> read, ToLongFunction<T> bytes) {
        if (waiting.isEmpty() && running() < window) {
            return start(read, bytes);
        }
        if (waiting.size(grant) == MAX_WAITING) {
            return CompletableFuture.failedFuture(
                    new MeanderException(ErrorCode.OVERLOADED, "too many reads are waiting in the gateway"));
        }
        CompletableFuture<Void> turn = new CompletableFuture<>();
        waiting.add(grant, () -> turn.complete(null));
        return turn.thenCompose(_ -> start(read, bytes));
    }

    /** To be called every {@link Pace#TICK}. Lets reads past those that hang, so that a range that is down stops no other. */
    public void tick() {
        if (waiting.isEmpty()) {
            window = Math.clamp(mostRunning, minReads, window);
        } else if (!capped) {
            window = Math.min(2 * window, MAX_READS);
        }
        capped = false;
        running[(int) (++ticks % 2)] = 0;
        mostRunning = running();
        startWaiting();
    }

    private <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> read, ToLongFunction<T> bytes) {
        CompletableFuture<T> result = read.get();
        long began = ticks;
        running[(int) (began % 2)]++;
        mostRunning = Math.max(mostRunning, running());
        return result.whenComplete((value, thrown) -> {
            if (ticks - began < 2) {
                running[(int) (began % 2)]--;
            }
            if (thrown == null) {
                int fitting = Math.clamp(bytesInFlight / (bytes.applyAsLong(value) + 1), minReads, MAX_READS);
                capped |= fitting <= window;
                window = Math.min(fitting, window + (waiting.isEmpty() ? 0 : 1));
            }
            startWaiting();
        });
    }

    private void startWaiting() {
        if (starting) {
            return;
        }
        starting = true;
        while (!waiting.isEmpty() && running() < window) {
            waiting.remove().run();
        }
        starting = false;
    }

    private int running() {
        return running[0] + running[1];
    }
}
