package dev.meander.gateway.common;

import dev.meander.client.AsyncClient;
import dev.meander.client.Item;
import dev.meander.net.Security;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.BackgroundQueue;
import dev.meander.protocol.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One event loop's part of the gateway. A connection, the client that serves it and that client's own sockets share
 * the loop, so a read never changes thread. A write goes to the loop that has its item, and comes back.
 *
 * @param scratch never held across a wait
 * @param commandWeight of the Redis commands running on all its connections
 * @param parsing the turn to read a large body, for any thread
 */
public record Worker(
        Loop loop,
        Backend backend,
        Limits limits,
        Metrics metrics,
        Polls polls,
        Bytes scratch,
        Set<Connection> connections,
        AtomicInteger commandWeight,
        CallerLine line,
        ReadTurns reads,
        EncodingQueue encoding,
        BackgroundQueue polygons,
        Semaphore parsing) {
    public Worker(Loop loop, AsyncClient client, Security security, Limits limits, Metrics metrics) {
        this(loop, new Backend(loop, client, client, security, new AccessGrants()), limits, metrics);
    }

    /** From the loop. */
    public Worker(Loop loop, Backend backend, Limits limits, Metrics metrics) {
        this(
                loop,
                backend,
                limits,
                metrics,
                new Polls(loop),
                new Bytes(),
                new HashSet<>(),
                new AtomicInteger(),
                new CallerLine(loop),
                new ReadTurns(),
                new EncodingQueue(loop),
                new BackgroundQueue(loop),
                new Semaphore(1, true));
    }

    /** Emptied for each use, since a throw may have left part of another caller's reply in it. */
    @Override
    public Bytes scratch() {
        scratch.setSize(0);
        return scratch;
    }

    /** To be called every {@link Pace#TICK}. */
    public void tick() {
        List.copyOf(connections).forEach(Connection::tick);
        reads.tick();
    }

    /** Reads an item, in its turn. */
    public CompletableFuture<Optional<Item>> get(GuardedClient client, String layer, String id, boolean withValue) {
        return reads.run(
                client.grant(),
                () -> client.get(layer, id, withValue),
                found -> found.isPresent() ? found.get().contentBytes() : 0);
    }
}
