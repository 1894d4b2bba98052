package dev.meander.client.internal.call;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Pages;
import dev.meander.protocol.Loop;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** The pages that have been fetched and not yet read. All but the methods of {@link Pages} is for the loop only. */
public final class PageQueue<T> implements Pages<T> {
    /** Pages held and pages on their way, together. */
    private static final int CAPACITY = 16;

    private static final long ABANDONED_NANOS = 600_000_000_000L;
    private static final long PATROL_NANOS = 5_000_000_000L;

    private final Loop loop;
    private final Executor toLoop;
    private final ArrayDeque<T> pages = new ArrayDeque<>(4);
    private @Nullable Scope scope;
    private @Nullable CompletableFuture<Optional<T>> reader;
    private @Nullable MeanderException error;
    private Runnable onRoom = () -> {};
    private boolean finished;
    private boolean patrolling;
    private long readNanos;

    public PageQueue(Loop loop, Executor toLoop) {
        this.loop = loop;
        this.toLoop = toLoop;
    }

    public void fillFrom(Scope scope) {
        this.scope = scope;
        readNanos = loop.nanos();
        if (finished) {
            // It was closed while it waited to start.
            scope.end();
        }
    }

    public void onRoom(Runnable onRoom) {
        this.onRoom = onRoom;
    }

    public int room() {
        return CAPACITY - pages.size();
    }

    public void add(T page) {
        if (!finished) {
            pages.add(page);
            if (room() <= 0 && !patrolling) {
                patrolling = true;
                patrol();
            }
            serve();
        }
    }

    public void finish(T lastPage) {
        if (!finished) {
            pages.add(lastPage);
            stop();
        }
    }

    /** The pages that are waiting are dropped: the reader cannot have a whole result, and should know at once. */
    public void fail(MeanderException error) {
        if (!finished) {
            this.error = error;
            pages.clear();
            stop();
        }
    }

    @Override
    public CompletableFuture<Optional<T>> next() {
        CompletableFuture<Optional<T>> future = new CompletableFuture<>();
        try {
            toLoop.execute(() -> {
                if (reader != null) {
                    future.completeExceptionally(Checks.invalid("the last page asked for has not come yet"));
                } else {
                    reader = future;
                    serve();
                }
            });
        } catch (RejectedExecutionException e) {
            future.completeExceptionally(Errors.closed());
        }
        return future;
    }

    @Override
    public void close() {
        try {
            toLoop.execute(() -> fail(Errors.onLoop(ErrorCode.INVALID, "the stream was closed")));
        } catch (RejectedExecutionException e) {
            // The client has closed, and the stream with it.
        }
    }

    private void stop() {
        finished = true;
        onRoom = () -> {};
        if (scope != null) {
            scope.end();
        }
        serve();
    }

    private void serve() {
        CompletableFuture<Optional<T>> waiting = reader;
        if (waiting == null || (pages.isEmpty() && !finished)) {
            return;
        }
        reader = null;
        if (error != null) {
            waiting.completeExceptionally(error);
            return;
        }
        if (!finished && room() < CAPACITY - 1) {
            readNanos = loop.nanos();
            loop.execute(onRoom);
        }
        waiting.complete(Optional.ofNullable(pages.poll()));
    }

    /** A stream that is neither read nor closed would hold its pages, and its share of the client, for ever. */
    private void patrol() {
        if (room() > 0) {
            readNanos = loop.nanos();
        }
        if (loop.nanos() - readNanos > ABANDONED_NANOS) {
            fail(Errors.onLoop(ErrorCode.UNAVAILABLE, "the stream was not read for ten minutes"));
        } else if (!finished) {
            loop.schedule(PATROL_NANOS, this::patrol);
        }
    }
}
