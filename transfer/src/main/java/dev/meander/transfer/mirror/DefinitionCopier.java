package dev.meander.transfer.mirror;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.meander.client.AsyncClient;
import dev.meander.client.HomeSurvey;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Protocol;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.Definitions.Index;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.wire.AccessTable;
import dev.meander.wire.MirrorProgress;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Copies the {@link Definitions}, which the stream does not carry, by comparing the two clusters again and again. For one loop.
 *
 * <p>Grants are compared by themselves, so that a revocation needs only the control ranges. */
final class DefinitionCopier {
    private static final long PAUSE_NANOS = 500_000_000;

    private record Comparison(List<Supplier<CompletableFuture<?>>> changes, long sourceClock) {}

    private final PatientCalls calls;
    private final MirrorSource source;
    private final Standby standby;
    private final long number;

    /** As in {@link PageApplier}. */
    private final Runnable refused;

    /** As last saved. */
    private final Supplier<MirrorProgress> progress;

    /** Of the source's table that was last copied. A later one has come from that by changes alone. */
    private long grantsRevision = Long.MAX_VALUE;

    private long grantsMillis;
    private long layersMillis;
    private long sourceClock;

    DefinitionCopier(
            PatientCalls calls,
            MirrorSource source,
            Standby standby,
            long number,
            Supplier<MirrorProgress> progress,
            Runnable refused) {
        this.progress = progress;
        this.refused = refused;
        this.calls = calls;
        this.source = source;
        this.standby = standby;
        this.number = number;
    }

    /** The standby's are those that the source had at this time of the wall clock, or later. */
    long asOfMillis() {
        return Math.min(grantsMillis, layersMillis);
    }

    long sourceClock() {
        return sourceClock;
    }

    /** Says when they are first found to be the same. */
    void start(Runnable same) {
        copyGrants(() -> copyLayers(same));
    }

    private void copyGrants(Runnable same) {
        long beganMillis = calls.loop.wallMicros() / 1000;
        calls.call(() -> Definitions.readGrants(source.client()), wanted -> {
            source.requireNotRecovered(AccessGrants.epochOf(wanted));
            Runnable copied = () -> {
                grantsRevision = wanted.getRevision();
                grantsMillis = beganMillis;
                same.run();
                calls.after(PAUSE_NANOS, () -> copyGrants(() -> {}));
            };
            calls.call(() -> Definitions.readGrants(standby.client()), had -> {
                if (areAlike(wanted, had)) {
                    copied.run();
                    return;
                }
                // By the reply, and not by the next comparison: a standby whose clock is ahead ends a grant again at
                // once.
                Runnable replace = () -> replaceGrants(
                        had, wanted, now -> (areAlike(wanted, now) ? copied : (Runnable) () -> copyGrants(same)).run());
                if (wanted.getRevision() >= grantsRevision) {
                    replace.run();
                } else {
                    source.requireNotPutBack(calls, progress.get(), replace);
                }
            });
        });
    }

    private void replaceGrants(AccessTable had, AccessTable wanted, Consumer<AccessTable> then) {
        long random = calls.loop.random().nextLong();
        make(
                () -> standby.client()
                        .clusterVersion()
                        .thenCompose(version -> Definitions.replaceGrants(
                                standby.client(),
                                had,
                                wanted.toBuilder()
                                        .setMirror(version < Protocol.SINCE_0_8 ? 0 : number)
                                        .build(),
                                random)),
                then);
    }

    /** Also in which of them have ended, since the standby's clock may be wrong. */
    private static boolean areAlike(AccessTable one, AccessTable other) {
        return difference(one.getGrantsList(), other.getGrantsList()).isEmpty()
                && difference(one.getEndedList(), other.getEndedList()).isEmpty();
    }

    private void copyLayers(Runnable same) {
        long beganMillis = calls.loop.wallMicros() / 1000;
        calls.call(this::compare, found -> {
            sourceClock = found.sourceClock;
            if (found.changes.isEmpty()) {
                layersMillis = beganMillis;
                same.run();
                calls.after(PAUSE_NANOS, () -> copyLayers(() -> {}));
            } else {
                Runnable compareAgain = () -> calls.after(PAUSE_NANOS / 5, () -> copyLayers(same));
                source.requireNotPutBack(calls, progress.get(), () -> makeAll(found.changes.iterator(), compareAgain));
            }
        });
    }

    private CompletableFuture<Comparison> compare() {
        AsyncClient client = standby.client();
        CompletableFuture<HomeSurvey> homes = source.client().survey();
        return Definitions.readLayers(source.client(), homes)
                .thenCombine(Definitions.readLayers(client, client.survey()), (wanted, had) -> {
                    source.requireSound(homes.join());
                    return new Comparison(changes(wanted, had), homes.join().clock());
                });
    }

    private List<Supplier<CompletableFuture<?>>> changes(Definitions wanted, Definitions had) {
        AsyncClient client = standby.client();
        List<Supplier<CompletableFuture<?>>> changes = new ArrayList<>();
        for (String layer : difference(wanted.protectedLayers(), had.protectedLayers())) {
            changes.add(() -> client.setProtectedAs(
                    number, layer, wanted.protectedLayers().contains(layer)));
        }
        for (Index index : difference(had.indexes(), wanted.indexes())) {
            changes.add(() -> {
                // The servers finish a build by themselves, and the next comparison shows whether it has begun.
                var _ = client.changeIndexAs(
                        number, index.layer(), index.field(), !wanted.indexes().contains(index));
                return CompletableFuture.completedFuture(index);
            });
        }
        return changes;
    }

    private static <T> Set<T> difference(List<T> one, List<T> other) {
        return Sets.symmetricDifference(ImmutableSet.copyOf(one), ImmutableSet.copyOf(other));
    }

    private void makeAll(Iterator<Supplier<CompletableFuture<?>>> changes, Runnable then) {
        if (changes.hasNext()) {
            Supplier<CompletableFuture<?>> change = changes.next();
            make(
                    () -> Standby.isTaken(change.get()),
                    taken -> (taken ? (Runnable) () -> makeAll(changes, then) : refused).run());
        } else {
            then.run();
        }
    }

    /** Before cluster version 6, no range refuses these to a mirror that has been replaced. So each attempt first asks whether it has been. */
    private <T> void make(Supplier<CompletableFuture<T>> change, Consumer<T> then) {
        calls.call(
                () -> standby.read().thenCompose(state -> {
                    Standby.requireNoLater(state, number);
                    return change.get();
                }),
                then);
    }
}
