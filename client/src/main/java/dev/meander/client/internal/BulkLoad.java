package dev.meander.client.internal;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.Locate;
import dev.meander.client.internal.routing.LeaderSearch;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.write.WriteSpec;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Fingerprints;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A batch of an import. Its plain puts go to their homes packed, as {@link Insert}s. Those that the homes skip, and all
 * other writes, follow as an ordinary batch. Only the first write of a name may be inserted, so they keep their order.
 */
public final class BulkLoad {
    private final List<WriteSpec> writes;
    private final @Nullable Outcome[] outcomes;

    /** The positions of the writes to insert, along the curve, so that those of one ground range are neighbours. */
    private final int[] order;

    private final List<Insert> inserts = new ArrayList<>();
    private int unanswered;
    private long deadlineNanos;

    /** On the caller's thread, which spares the client's the sorting. */
    public BulkLoad(List<WriteSpec> writes) {
        this.writes = List.copyOf(writes);
        this.outcomes = new Outcome[writes.size()];
        long positionMask = 2L * Integer.highestOneBit(writes.size() | 1) - 1;
        LongStream.Builder sortKeys = LongStream.builder();
        Fingerprints names = new Fingerprints(writes.size());
        for (int i = 0; i < outcomes.length; i++) {
            WriteSpec write = this.writes.get(i);
            if (names.add(write.name.hash()) && Insert.mayHold(write) && write.version == this.writes.get(0).version) {
                sortKeys.add((Geo.cell(write.lat, write.lon) & ~positionMask) | i);
            }
        }
        this.order = sortKeys.build()
                .sorted()
                .mapToInt(key -> (int) (key & positionMask))
                .toArray();
    }

    /** The first half. It needs a server's clock and version, and asks for them unless they are known. */
    public void insert(Scope scope, Runnable done) {
        deadlineNanos = scope.cluster.loop.nanos() + scope.nanosLeft();
        if (order.length == 0) {
            done.run();
            return;
        }
        Key key = writes.get(order[0]).name.homeKey();
        Route route = scope.cluster.map.route(key);
        Peer peer =
                route == null ? null : new LeaderSearch(scope.cluster.peers).next(route, scope.cluster.loop.nanos());
        if (peer != null && peer.hasReplied()) {
            send(scope, scope.cluster.peers.stamps.clockOf(peer), done);
            return;
        }
        Message ping = Message.newBuilder().setPing(Ping.getDefaultInstance()).build();
        new Locate(scope, key, ping, reply -> {
                    if (!reply.hasFailure()) {
                        send(scope, reply.getClock(), done);
                    } else {
                        done.run();
                    }
                })
                .resume();
    }

    private void send(Scope scope, long stamp, Runnable done) {
        IdentityHashMap<@Nullable Route, Insert> filling = new IdentityHashMap<>();
        Route home = null;
        for (int position : order) {
            WriteSpec write = writes.get(position);
            Key key = write.name.homeKey();
            home = home != null && home.span().contains(key) ? home : scope.cluster.map.route(key);
            Insert insert = filling.get(home);
            if (insert == null || insert.isFull()) {
                insert = new Insert(scope, outcomes);
                filling.put(home, insert);
                inserts.add(insert);
            }
            insert.add(write, position);
        }
        scope.bePatient();
        scope.reword(error -> {
            if (inserts.stream().noneMatch(Insert::mayHaveTakenEffect)) {
                return error;
            }
            scope.cluster.peers.stamps.doubted(stamp);
            return Errors.onLoop(ErrorCode.OUTCOME_UNKNOWN, "the writes may or may not happen: " + error.getMessage());
        });
        unanswered = inserts.size();
        inserts.forEach(insert -> insert.send(stamp, () -> {
            if (--unanswered == 0) {
                done.run();
            }
        }));
    }

    /** After the first half has failed. What other homes have saved stays saved, or the caller would write all of it again, unpacked. */
    public CompletableFuture<List<Outcome>> failRest(Throwable failure) {
        if (!(failure instanceof MeanderException error)
                || Arrays.stream(outcomes).allMatch(Objects::isNull)) {
            return CompletableFuture.failedFuture(failure);
        }
        Outcome failed = new Outcome(0, false, error);
        return CompletableFuture.completedFuture(Arrays.stream(outcomes)
                .map(outcome -> outcome == null ? failed : outcome)
                .toList());
    }

    /** The second half, in the time that the first has left. Gives the outcomes of all the writes. */
    public CompletableFuture<List<Outcome>> writeRest(ClientLoops loops) {
        int[] rest = IntStream.concat(Arrays.stream(order), IntStream.range(0, outcomes.length))
                .filter(i -> outcomes[i] == null)
                .distinct()
                .toArray();
        if (rest.length == 0) {
            return CompletableFuture.completedFuture(List.of(outcomes));
        }
        return SplitBatch.submit(Arrays.stream(rest).mapToObj(writes::get).toList(), loops, null, "", deadlineNanos)
                .handle((written, failure) -> {
                    for (int i = 0; i < rest.length; i++) {
                        outcomes[rest[i]] =
                                failure == null ? written.get(i) : new Outcome(0, false, (MeanderException) failure);
                    }
                    return List.of(outcomes);
                });
    }
}
