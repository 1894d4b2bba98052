package dev.meander.transfer.mirror;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.meander.client.AsyncClient;
import dev.meander.client.HomeSurvey;
import dev.meander.protocol.AccessGrants;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.Definitions.Index;
import dev.meander.transfer.stream.PatientCalls;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Copies the {@link Definitions}, which the stream does not carry, by comparing the two clusters again and again. For one loop. */
final class DefinitionCopier {
    private static final long PAUSE_NANOS = 500_000_000;

    private record Comparison(List<Supplier<CompletableFuture<?>>> changes, long sourceClock) {}

    private final PatientCalls calls;
    private final AsyncClient source;
    private final Standby standby;
    private final long number;
    private long asOfMillis;
    private long sourceClock;

    DefinitionCopier(PatientCalls calls, AsyncClient source, Standby standby, long number) {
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
        calls.call(this::compare, found -> {
            sourceClock = found.sourceClock;
            if (found.changes.isEmpty()) {
                asOfMillis = beganMillis;
                same.run();
                calls.after(PAUSE_NANOS, () -> start(() -> {}));
            } else {
                make(found.changes.iterator(), () -> calls.after(PAUSE_NANOS / 5, () -> start(same)));
            }
        });
    }

    private CompletableFuture<Comparison> compare() {
        AsyncClient client = standby.client();
        CompletableFuture<HomeSurvey> homes = source.survey();
        long random = calls.loop.random().nextLong();
        return Definitions.read(source, homes, true)
                .thenCombine(
                        Definitions.read(client, client.survey(), true),
                        (wanted, had) -> new Comparison(
                                changes(wanted, had, random), homes.join().clock()));
    }

    private List<Supplier<CompletableFuture<?>>> changes(Definitions wanted, Definitions had, long random) {
        AsyncClient client = standby.client();
        List<Supplier<CompletableFuture<?>>> changes = new ArrayList<>();
        // Whether a grant has ended is for each cluster's own clock to say.
        if (!difference(AccessGrants.all(wanted.grantTable()), AccessGrants.all(had.grantTable()))
                .isEmpty()) {
            changes.add(() -> Definitions.replaceGrants(client, had.grantTable(), wanted.grantTable(), random));
        }
        for (String layer : difference(wanted.protectedLayers(), had.protectedLayers())) {
            changes.add(
                    () -> client.setProtected(layer, wanted.protectedLayers().contains(layer)));
        }
        for (Index index : difference(had.indexes(), wanted.indexes())) {
            changes.add(() -> {
                // The servers finish a build by themselves, and the next comparison shows whether it has begun.
                var _ = wanted.indexes().contains(index)
                        ? client.createIndex(index.layer(), index.field())
                        : client.dropIndex(index.layer(), index.field());
                return CompletableFuture.completedFuture(index);
            });
        }
        return changes;
    }

    private static <T> Set<T> difference(List<T> one, List<T> other) {
        return Sets.symmetricDifference(ImmutableSet.copyOf(one), ImmutableSet.copyOf(other));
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
}
