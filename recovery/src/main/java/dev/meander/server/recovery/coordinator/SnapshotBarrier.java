package dev.meander.server.recovery.coordinator;

import static com.google.common.base.Throwables.getRootCause;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.Wire;
import dev.meander.server.reconfig.Barriers;
import dev.meander.wire.BarrierReply;
import dev.meander.wire.BarrierRequest;
import dev.meander.wire.BarrierRequest.Step;
import dev.meander.wire.Copy;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.Server;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Begins and ends a barrier for disk snapshots: see {@link dev.meander.server.barrier}. It calls each server for all the
 * ranges that this leads, so its time does not grow with their number. Like a recovery, it needs no control range.
 */
public final class SnapshotBarrier {
    private static final Span ITEMS = new Span(Key.FIRST, Key.CONTROL);
    private static final long POLL_NANOS = Session.SECOND / 20;
    private static final long CALL_NANOS = 3 * Session.SECOND;

    /** For one step. Enough for a range to get a new leader, also after a start. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    /** A home stays paused through three steps. If the command dies, writes go on after that. */
    private static final Duration PAUSE = PATIENCE.multipliedBy(3);

    private final Session session;
    private final long cluster;
    private final long id;

    private SnapshotBarrier(Session session, long cluster, long id) {
        this.session = session;
        this.cluster = cluster;
        this.id = id;
    }

    /**
     * From any thread. Gives the barrier's id once every range has its mark, or fails with {@link RecoveryException} and
     * lets writes go on.
     *
     * @param cluster the one that the seeds must be of, or 0 for any
     * @param timeout after which the barrier lapses
     */
    public static CompletableFuture<Long> begin(
            Loop loop, Network network, List<String> seeds, long cluster, Duration timeout) {
        return run(loop, network, seeds, cluster, (session, census) -> {
            long last = ranges(census)
                    .mapToLong(range -> range.getBarrier().getId())
                    .max()
                    .orElse(0);
            // By the clock, so that a restored cluster does not give out an id again.
            return new SnapshotBarrier(session, census.cluster(), Math.max(last + 1, session.clock())).begin(timeout);
        });
    }

    /**
     * Likewise. Lets writes go on, and gives the barrier's id only if it has held until now.
     *
     * @param id 0 for the one that is in force
     */
    public static CompletableFuture<Long> end(Loop loop, Network network, List<String> seeds, long cluster, long id) {
        return run(loop, network, seeds, cluster, (session, census) -> {
            long ended = id != 0
                    ? id
                    : idsInForce(ranges(census))
                            .max(Long::compare)
                            .orElseThrow(() -> new RecoveryException(
                                    Failure.Code.CONFLICT,
                                    "no barrier is in force: it has lapsed, or has been ended. Do not use snapshots"
                                            + " that were taken after that"));
            return new SnapshotBarrier(session, census.cluster(), ended).end();
        });
    }

    /** For a recovery, which is about to change items. */
    static CompletableFuture<Void> releaseAll(Session session, long cluster) {
        List<Long> ids = idsInForce(session.map.routes(ITEMS).stream().map(ClusterMap.Route::range))
                .toList();
        return session.each(ids, id -> new SnapshotBarrier(session, cluster, id).release());
    }

    private static CompletableFuture<Long> run(
            Loop loop,
            Network network,
            List<String> seeds,
            long cluster,
            BiFunction<Session, Census, CompletableFuture<Long>> work) {
        Session session = new Session(loop, network);
        Census.Taker surveys = new Census.Taker(session, seeds, cluster);
        return completedFuture(null)
                .thenComposeAsync(_ -> surveys.resolveSeeds(), loop)
                .thenCompose(_ -> surveys.take(new SpanSet()))
                .thenCompose(census -> work.apply(session, census))
                .whenComplete((_, _) -> session.close());
    }

    /** Those of followers too, since a range may be between two leaders. */
    private static Stream<RangeDescriptor> ranges(Census census) {
        return census.copies().stream().map(Copy::getRange);
    }

    private static Stream<Long> idsInForce(Stream<RangeDescriptor> ranges) {
        return ranges.filter(Barriers::isInForce)
                .map(range -> range.getBarrier().getId())
                .distinct();
    }

    private CompletableFuture<Long> begin(Duration timeout) {
        return take(Step.PREPARE, ITEMS, Duration.ZERO)
                .thenCompose(_ -> releasedOnFailure(
                        take(Step.PAUSE, Span.HOMES, PAUSE)
                                .thenCompose(_ -> take(Step.MARK, Span.GROUND, timeout))
                                .thenCompose(_ -> take(Step.MARK, Span.HOMES, timeout)),
                        "No barrier has begun"))
                .thenApply(_ -> id);
    }

    private CompletableFuture<Long> end() {
        return releasedOnFailure(take(Step.CHECK, ITEMS, Duration.ZERO), "Do not use its snapshots")
                .thenCompose(_ -> release().exceptionally(failure -> {
                    throw amended(
                            failure, "The snapshots are good, but some writes stay paused until the barrier lapses");
                }))
                .thenApply(_ -> id);
    }

    private CompletableFuture<Void> releasedOnFailure(CompletableFuture<Void> work, String advice) {
        return work.exceptionallyCompose(failure -> release().handle((_, _) -> {
            throw amended(failure, advice);
        }));
    }

    private static RuntimeException amended(Throwable failure, String advice) {
        return getRootCause(failure) instanceof RecoveryException cause
                ? new RecoveryException(cause.code(), cause.getMessage() + ". " + advice)
                : new IllegalStateException(failure);
    }

    private CompletableFuture<Void> release() {
        return take(Step.RELEASE, ITEMS, Duration.ZERO);
    }

    private CompletableFuture<Void> take(Step step, Span span, Duration timeout) {
        Progress progress = new Progress(BarrierRequest.newBuilder()
                .setStep(step)
                .setId(id)
                .setCluster(cluster)
                .setSpan(Wire.of(span))
                .setTimeoutMs(timeout.toMillis())
                .build());
        session.map.servers().stream()
                .filter(server -> server.getState() != Server.State.GONE)
                .forEach(server -> progress.poll(server.getId()));
        session.loop.schedule(PATIENCE.toNanos(), progress::giveUp);
        return progress.result;
    }

    /** One step. Each server is asked again and again at its own pace, so a silent one holds up no other. */
    private final class Progress {
        final CompletableFuture<Void> result = new CompletableFuture<>();

        private final BarrierRequest request;
        private final SpanSet left;
        private final Map<Long, String> obstacles = new TreeMap<>();

        Progress(BarrierRequest request) {
            this.request = request;
            this.left = new SpanSet(List.of(Wire.span(request.getSpan())));
        }

        void poll(long node) {
            if (!result.isDone()) {
                Message.Builder message = Message.newBuilder()
                        .setRecovery(RecoveryRequest.newBuilder().setBarrier(request));
                var _ = session.call(node, message, CALL_NANOS).thenAccept(reply -> heard(node, reply));
            }
        }

        private void heard(long node, Message reply) {
            BarrierReply answer = reply.getRecoveryReply().getBarrier();
            answer.getDoneList().forEach(span -> left.remove(Wire.span(span)));
            obstacles.put(node, answer.getObstacle());
            if (Wire.failureOf(reply).getCode() == Failure.Code.CONFLICT) {
                result.completeExceptionally(new RecoveryException(
                        Failure.Code.CONFLICT, reply.getFailure().getMessage()));
            } else if (left.isEmpty()) {
                result.complete(null);
            } else {
                session.loop.schedule(POLL_NANOS, () -> poll(node));
            }
        }

        void giveUp() {
            String why = obstacles.values().stream()
                    .filter(obstacle -> !obstacle.isEmpty())
                    .findFirst()
                    .orElse("some range has no leader within reach; see `meander status`");
            result.completeExceptionally(new RecoveryException(Failure.Code.UNAVAILABLE, why));
        }
    }
}
