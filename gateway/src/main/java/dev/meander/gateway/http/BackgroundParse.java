package dev.meander.gateway.http;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Reads a large body beside its worker's loop. The bodies of one worker take short turns. Between two turns, what has been
 * built is counted, and the work ends if there is no room for it or its caller has gone.
 */
final class BackgroundParse {
    /** A few milliseconds of work at most, which the loop does itself. */
    private static final int SMALL_BYTES = 16 << 10;

    private static final long TURN_NANOS = 10_000_000;
    private static final int TURN_BYTES = 1 << 20;

    private final Exchange exchange;
    private final Semaphore turn;
    private long turnEndNanos;
    private long uncounted;

    private BackgroundParse(Exchange exchange) {
        this.exchange = exchange;
        this.turn = exchange.worker().parsing();
    }

    /**
     * @param parse must tell its argument after each small step how much memory that has added, and let its throws pass
     * @param then runs on the loop
     */
    static <T> void run(Exchange exchange, byte[] body, Function<LongConsumer, T> parse, Consumer<T> then) {
        if (isSmall(body)) {
            then.accept(parse.apply(exchange::reserve));
        } else {
            start(exchange, parse, then);
        }
    }

    static boolean isSmall(byte[] body) {
        return body.length <= SMALL_BYTES;
    }

    /** As {@link #run}, but never on the loop. */
    static <T> void start(Exchange exchange, Function<LongConsumer, T> parse, Consumer<T> then) {
        BackgroundParse job = new BackgroundParse(exchange);
        var _ = CompletableFuture.supplyAsync(() -> job.inTurns(parse), Thread::startVirtualThread)
                .thenAcceptAsync(
                        parsed -> {
                            job.count();
                            then.accept(parsed);
                        },
                        exchange.worker().loop())
                .exceptionallyAsync(
                        thrown -> {
                            exchange.fail(thrown);
                            return null;
                        },
                        exchange.worker().loop());
    }

    private <T> T inTurns(Function<LongConsumer, T> parse) {
        beginTurn();
        try {
            return parse.apply(this::built);
        } finally {
            turn.release();
        }
    }

    private void beginTurn() {
        turn.acquireUninterruptibly();
        turnEndNanos = System.nanoTime() + TURN_NANOS;
    }

    private void built(long bytes) {
        uncounted += bytes;
        if (uncounted >= TURN_BYTES || System.nanoTime() - turnEndNanos > 0) {
            CompletableFuture.runAsync(this::count, exchange.worker().loop()).join();
            turn.release();
            beginTurn();
        }
    }

    private void count() {
        if (exchange.hasHungUp()) {
            throw new MeanderException(ErrorCode.UNAVAILABLE, "the caller has gone");
        }
        if (uncounted > 0) {
            exchange.reserve(uncounted);
            uncounted = 0;
        }
    }
}
