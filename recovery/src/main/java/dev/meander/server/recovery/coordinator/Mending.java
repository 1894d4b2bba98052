package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Clocks;
import dev.meander.wire.HomeMend;
import dev.meander.wire.RecoveryRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The last steps of a run: it holds ranges, has homes and ground made to agree, and releases them.
 *
 * <p>If the ranges that still serve have lost nothing, only the items that touch the revived ones can be wrong, and
 * {@link NarrowComparison} mends those while all other writes go on. Otherwise every home is held, and every item compared.
 */
final class Mending {
    private final Session session;
    private final Reconciler reconciler;
    private final Report report;
    private final long cluster;
    private final Supplier<CompletableFuture<Void>> takeOver;
    private final Consumer<String> progress;

    /** Held ground has always been revived. */
    private final List<Span> ground;

    private final CompletableFuture<Void> leasesOver;

    /** @param takeOver fences every server for this run again */
    Mending(
            Session session,
            Reconciler reconciler,
            Report report,
            long cluster,
            Supplier<CompletableFuture<Void>> takeOver,
            Consumer<String> progress) {
        this.session = session;
        this.reconciler = reconciler;
        this.report = report;
        this.cluster = cluster;
        this.takeOver = takeOver;
        this.progress = progress;
        this.ground = within(session.held(), Span.GROUND);
        // A lease was asked for before the fence, and is timed by a clock that may be slower than this one.
        long leaseMs = requireNonNull(session.map.route(Key.FIRST)).range().getLeaseMs();
        this.leasesOver = session.sleep(ground.isEmpty() ? 0 : (long) (leaseMs * 1e6 * Clocks.DRIFT));
    }

    /** @param othersAreSound whether nothing suggests that a range which still serves has gone back in time, or disagrees */
    CompletableFuture<Void> run(boolean othersAreSound) {
        SpanSet held = session.held();
        // A narrow run holds sound homes only beside revived ground. Others are left from a comparison of everything.
        boolean narrow = othersAreSound
                && !held.covers(Span.HOMES)
                && (!ground.isEmpty() || held.spans().equals(session.revived().spans()));
        report.audited(0);
        return fenced(new IndexRenewal(session)::suspend)
                .thenCompose(_ -> narrow ? mendWhatWasLost(held) : completedFuture(false))
                .thenCompose(done -> done ? completedFuture(null) : mendEverything());
    }

    /** False if it has met a drop that is under way. Only a run that holds every home can finish that, or call it off. */
    private CompletableFuture<Boolean> mendWhatWasLost(SpanSet held) {
        List<Span> homes = within(held, Span.HOMES);
        NarrowComparison comparison = new NarrowComparison(session, reconciler, this, held, report);
        progress.accept("Holding writes of the items of the lost ranges");
        return hold(homes)
                .thenCompose(_ -> SnapshotBarrier.releaseAll(session, cluster))
                .thenCompose(_ -> comparison.mend())
                .thenCompose(done -> !done
                        ? completedFuture(false)
                        : finish(homes, comparison::finishPending).thenApply(_ -> true));
    }

    private CompletableFuture<Void> mendEverything() {
        List<Span> homes = List.of(Span.HOMES);
        progress.accept("Holding writes");
        return hold(homes)
                .thenCompose(_ -> SnapshotBarrier.releaseAll(session, cluster))
                .thenCompose(_ -> reconciler.mend(report))
                .thenCompose(_ -> finish(homes, () -> completedFuture(null)));
    }

    /** @param finishOthers takes to the ground the pending changes of the homes that are not among these */
    private CompletableFuture<Void> finish(List<Span> homes, Supplier<CompletableFuture<Void>> finishOthers) {
        return reconciler
                .listUntraced(report)
                .thenCompose(_ -> raiseMarks(homes))
                .thenCompose(_ -> leasesOver)
                .thenCompose(_ -> finishOthers.get())
                .thenCompose(_ -> reconciler.finishPending(homes))
                .thenCompose(_ -> rebuildShapes(homes))
                .thenCompose(held -> fenced(new IndexRenewal(session)::renew)
                        .thenCompose(_ -> release(ground))
                        .thenCompose(_ -> release(held)));
    }

    /** Gives the homes that are held afterwards. */
    private CompletableFuture<List<Span>> rebuildShapes(List<Span> held) {
        ShapeRebuild rebuild = reconciler.shapeRebuild();
        List<Span> all = List.of(Span.HOMES);
        return rebuild.isNeeded().thenCompose(needed -> {
            if (!needed) {
                return completedFuture(held);
            }
            progress.accept("Holding writes, and rebuilding the index of shapes");
            return hold(all)
                    .thenCompose(_ -> reconciler.finishPending(all))
                    .thenCompose(_ -> rebuild.run(Math.max(session.clock(), reconciler.highestVersion())))
                    .thenApply(_ -> all);
        });
    }

    /** The revived ground, and then these. */
    CompletableFuture<Void> hold(List<Span> homes) {
        return fenced(() -> setHeld(ground, true).thenCompose(_ -> setHeld(homes, true)));
    }

    /** For a step that a server takes only from the run that has fenced it last. One that has joined or restarted since has yet to be fenced. */
    private CompletableFuture<Void> fenced(Supplier<CompletableFuture<Void>> step) {
        return step.get().exceptionallyCompose(_ -> takeOver.get().thenCompose(_ -> step.get()));
    }

    CompletableFuture<Void> release(List<Span> spans) {
        return setHeld(spans, false);
    }

    /** Only when these held homes have been compared, since a verdict rests on the mark that its home had when it was lost. */
    CompletableFuture<Void> raiseMarks(List<Span> homes) {
        long mark = Math.max(session.clock(), reconciler.highestVersion());
        return toEachLeader(
                homes,
                RecoveryRequest.newBuilder().setMend(HomeMend.newBuilder().setMark(mark)));
    }

    private CompletableFuture<Void> setHeld(List<Span> spans, boolean held) {
        return toEachLeader(spans, RecoveryRequest.newBuilder().setHold(held));
    }

    private CompletableFuture<Void> toEachLeader(List<Span> spans, RecoveryRequest.Builder request) {
        return session.each(spans, span -> session.toEachLeader(span, request));
    }

    static List<Span> within(SpanSet keys, Span kind) {
        return keys.spans().stream().filter(kind::overlaps).map(kind::intersect).toList();
    }
}
