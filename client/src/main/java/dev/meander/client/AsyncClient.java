package dev.meander.client;

import dev.meander.protocol.*;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.function.*;

/** Futures complete on the loop, and fail with {@link MeanderException}. */
public final class AsyncClient implements AutoCloseable {
    private AsyncClient() {}
    /** A client whose methods may be called only on this loop, and run at once. */
    public static AsyncClient on(Loop loop, Network network, ClientOptions options) {
        throw new UnsupportedOperationException();
    }
    /** A client for any thread; {@code onLoop} says whether the caller is on the loop, which saves a hop. */
    public static AsyncClient on(Loop loop, Network network, ClientOptions options, BooleanSupplier onLoop) {
        throw new UnsupportedOperationException();
    }
    /** Inserts or moves an item. */
    public CompletableFuture<Outcome> put(String layer, String id, double lat, double lon, byte[] value) {
        throw new UnsupportedOperationException();
    }
    /** The outcome says whether the item existed. */
    public CompletableFuture<Outcome> delete(String layer, String id) {
        throw new UnsupportedOperationException();
    }
    /** Fails unless the write was saved. */
    public CompletableFuture<Outcome> write(Write write) {
        throw new UnsupportedOperationException();
    }
    /** One outcome for each write, in order. Not atomic. Fails as a whole only if nothing was sent. */
    public CompletableFuture<List<Outcome>> batch(List<Write> writes) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Optional<Item>> get(String layer, String id) {
        throw new UnsupportedOperationException();
    }
    /** The whole answer. */
    public CompletableFuture<Answer> search(Search search) {
        throw new UnsupportedOperationException();
    }
    /** A sorted search comes as one page. */
    public Pages<Answer> stream(Search search) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Long> count(Search search) {
        throw new UnsupportedOperationException();
    }
    /** Every item of these layers (none means all). */
    public Pages<List<Item>> export(Collection<String> layers) {
        throw new UnsupportedOperationException();
    }
    /** Completes once the client has a map of the whole cluster. Calls need not wait for it. */
    public CompletableFuture<Void> ready() {
        throw new UnsupportedOperationException();
    }
    /** Runs the reader on the loop, with the client's cached map. */
    public <T> CompletableFuture<T> readMap(Function<ClusterMap, T> reader) {
        throw new UnsupportedOperationException();
    }
    /** Sends a control request to any server. status(), drain(name) and layOut(..) will wrap it. */
    public CompletableFuture<ControlReply> control(ControlRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
