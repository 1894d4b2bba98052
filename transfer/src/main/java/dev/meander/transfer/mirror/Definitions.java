package dev.meander.transfer.mirror;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.meander.client.AsyncClient;
import dev.meander.client.FieldIndex;
import dev.meander.client.HomeSurvey;
import dev.meander.protocol.AccessGrants;
import dev.meander.transfer.backup.Source.Index;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessRequest;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Copies what the stream does not carry: grants, policies and the definitions of indexes. It compares the two clusters again and again. For one loop. */
final class Definitions {
    private static final long PAUSE_NANOS = 500_000_000;

    private record Found(AccessTable grants, Set<String> protectedLayers, Set<Index> indexes, long clock) {}

    private final PatientCalls calls;
    private final AsyncClient source;
    private final Standby standby;
    private final long number;
    private long asOfMillis;
    private long sourceClock;

    Definitions(PatientCalls calls, AsyncClient source, Standby standby, long number) {
        this.calls = calls;
        this.source = source;
        this.standby = standby;
        this.number = number;
    }

    /** The standby's are those that the source had at this time of the wall clock, or later. */
    long asOfMillis() {
        return asOfMillis;
    }

    long sourceClock() {
        return sourceClock;
    }

    /** Says when they are first found to be the same. */
    void start(Runnable same) {
        long beganMillis = calls.loop.wallMicros() / 1000;
        calls.call(
                () -> read(source).thenCombine(read(standby.client()), (wanted, had) -> List.of(wanted, had)), both -> {
                    sourceClock = both.getFirst().clock;
                    List<Supplier<CompletableFuture<?>>> changes = changes(both.getFirst(), both.getLast());
                    if (changes.isEmpty()) {
                        asOfMillis = beganMillis;
                        same.run();
                        calls.after(PAUSE_NANOS, () -> start(() -> {}));
                    } else {
                        make(changes.iterator(), () -> calls.after(PAUSE_NANOS / 5, () -> start(same)));
                    }
                });
    }

    private static CompletableFuture<Found> read(AsyncClient cluster) {
        CompletableFuture<AccessTable> grants = access(cluster, AccessRequest.newBuilder());
        CompletableFuture<HomeSurvey> homes = cluster.survey();
        CompletableFuture<List<FieldIndex>> indexes = cluster.indexes();
        return CompletableFuture.allOf(grants, homes, indexes)
                .thenApply(_ -> new Found(
                        grants.join(),
                        homes.join().protectedLayers(),
                        indexes.join().stream()
                                .map(index -> new Index(index.layer(), index.field()))
                                .collect(ImmutableSet.toImmutableSet()),
                        homes.join().clock()));
    }

    private List<Supplier<CompletableFuture<?>>> changes(Found wanted, Found had) {
        AsyncClient client = standby.client();
        List<Supplier<CompletableFuture<?>>> changes = new ArrayList<>();
        if (!grantsOf(wanted).equals(grantsOf(had))) {
            AccessTable table = wanted.grants.toBuilder()
                    .setId(calls.loop.random().nextLong() | 1)
                    .setReplaces(had.grants.getId())
                    .build();
            changes.add(() -> access(client, AccessRequest.newBuilder().setReplacement(table)));
        }
        for (String layer : Sets.symmetricDifference(wanted.protectedLayers, had.protectedLayers)) {
            changes.add(() -> client.setProtected(layer, wanted.protectedLayers.contains(layer)));
        }
        for (Index index : Sets.symmetricDifference(had.indexes, wanted.indexes)) {
            changes.add(() -> {
                // A build may take hours, and the servers finish it by themselves. The next look shows whether it has
                // begun.
                var _ = wanted.indexes.contains(index)
                        ? client.createIndex(index.layer(), index.field())
                        : client.dropIndex(index.layer(), index.field());
                return CompletableFuture.completedFuture(index);
            });
        }
        return changes;
    }

    /** Whether one has ended is for each cluster's own clock to say. */
    private static Set<AccessGrant> grantsOf(Found found) {
        return Set.copyOf(AccessGrants.all(found.grants));
    }

    /** No range refuses these to a mirror that has been replaced. So each attempt first asks whether it has been. */
    private void make(Iterator<Supplier<CompletableFuture<?>>> changes, Runnable then) {
        if (!changes.hasNext()) {
            then.run();
            return;
        }
        Supplier<CompletableFuture<?>> change = changes.next();
        calls.call(
                () -> standby.read().thenCompose(state -> {
                    Standby.requireNoLater(state, number);
                    return change.get().thenApply(_ -> state);
                }),
                _ -> make(changes, then));
    }

    private static CompletableFuture<AccessTable> access(AsyncClient cluster, AccessRequest.Builder request) {
        return cluster.control(ControlRequest.newBuilder().setAccess(request).build())
                .thenApply(reply -> reply.getAccess().getTable());
    }
}
