package dev.meander.client.internal.call;

import static java.util.Objects.requireNonNull;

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
    public static final int CAPACITY = 16;

    private static final long ABANDONED_NANOS = 600_000_000_000L;
    private static final long PATROL_NANOS = 5_000_000_000L;

    private final Executor toLoop;

    /** As the reader gets them, so that handing one over takes no memory. */
    private final ArrayDeque<Optional<T>> pages = new ArrayDeque<>(4);

    private @Nullable Scope scope;

    /** What the last call of {@link #next} gave. Its caller can complete it too, as by a timeout. */
    private @Nullable CompletableFuture<Optional<T>> reader;

    /** The page with which this tried to complete it, if any. */
    private Optional<T> offered = Optional.empty();

    private @Nullable MeanderException error;
    private Runnable onRoom = () -> {};
    private Runnable onAwaited = () -> {};
    private boolean finished;
    private boolean patrolling;
    private long readNanos;

    public PageQueue(Executor toLoop) {
        this.toLoop = toLoop;
    }

    public void fillFrom(Scope scope) {
        this.scope = scope;
        readNanos = loop().nanos();
        if (finished) {
            // It was closed while it waited to start.
            scope.end(() -> {});
        }
    }

    public void onRoom(Runnable onRoom) {
        this.onRoom = onRoom;
    }

    /** For a filler that makes each page only when it is asked for. The task runs within that call. */
    public void onAwaited(Runnable onAwaited) {
        this.onAwaited = onAwaited;
    }

    public boolean isAwaited() {
        return reader != null && !reader.isDone();
    }

    public int room() {
        return CAPACITY - pages.size();
    }

    public void add(T page) {
        if (!finished) {
            pages.add(Optional.of(page));
            if (room() <= 0 && !patrolling) {
                patrolling = true;
                patrol();
            }
            serve();
        }
    }

    public void finish(T lastPage) {
        if (!finished) {
            pages.add(Optional.of(lastPage));
            stop();
        }
    }

    /** The pages that are waiting are dropped: the reader cannot have a whole result, and should know at once. */
    public void fail(MeanderException error) {
        if (!finished) {
            this.error = error;
            pages.clear();
        }
        stop();
    }

    @Override
    public CompletableFuture<Optional<T>> next() {
        CompletableFuture<Optional<T>> future = new CompletableFuture<>();
        try {
            toLoop.execute(() -> ask(future));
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

    private void ask(CompletableFuture<Optional<T>> future) {
        if (reader != null && !reader.isDone()) {
            future.completeExceptionally(Checks.invalid("the last page asked for has not come yet"));
            return;
        }
        if (reader != null && offered.isPresent() && !holds(reader, offered)) {
            pages.addFirst(offered);
        }
        reader = future;
        offered = Optional.empty();
        serve();
        if (isAwaited()) {
            onAwaited.run();
        }
    }

    @SuppressWarnings({"OptionalEquality", "ReferenceEquality"}) // the very page
    private static <T> boolean holds(CompletableFuture<Optional<T>> done, Optional<T> page) {
        return !done.isCompletedExceptionally() && done.join() == page;
    }

    private void stop() {
        finished = true;
        onRoom = () -> {};
        onAwaited = onRoom;
        if (scope == null || scope.hasEnded()) {
            serve();
        } else {
            scope.end(this::serve);
        }
    }

    private void serve() {
        if (reader == null || reader.isDone() || (pages.isEmpty() && !finished)) {
            return;
        }
        if (error != null) {
            reader.completeExceptionally(error);
            return;
        }
        if (!finished && room() < CAPACITY - 1) {
            readNanos = loop().nanos();
            loop().execute(onRoom);
        }
        offered = pages.isEmpty() ? Optional.empty() : pages.remove();
        reader.complete(offered);
    }

    private Loop loop() {
        return requireNonNull(scope).cluster.loop;
    }

    /** A stream that is neither read nor closed would hold its pages, and its share of the client, for ever. */
    private void patrol() {
        if (room() > 0) {
            readNanos = loop().nanos();
        }
        if (loop().nanos() - readNanos > ABANDONED_NANOS) {
            fail(Errors.onLoop(ErrorCode.UNAVAILABLE, "the stream was not read for ten minutes"));
        } else if (!finished) {
            loop().schedule(PATROL_NANOS, this::patrol);
        }
    }
}
