package dev.meander.server.query;

import static dev.meander.server.base.Counters.Event.SCANS;

import dev.meander.geo.Span;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.shape.ShapeLayers;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.ScanRequest;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Gives an export the ground's rows straight from the checkpoint, so it costs the loop next to nothing, and pushes nothing
 * out of memory. The checkpoint lags behind the log. So the first page of a range is asked under a lease, and the index
 * that the replica has applied then is one that any replica's checkpoint must reach to give that page or a later one.
 * A refusal names that index too: a slow checkpoint would never catch up with one that is taken anew at each attempt.
 */
public final class ScanService {
    /** Each holds a page in memory, and a thread of the disk. */
    private static final int MAX_SCANS = 16;

    /** A renewal that takes longer may never come. */
    private static final long RENEWAL_NANOS = 500_000_000;

    /** A full or failing disk may never give the page, and the client must have time to ask another. */
    private static final long PATIENCE_NANOS = 3_000_000_000L;

    private final Services services;
    private final Replicas replicas;
    private int scans;

    public ScanService(Services services, Replicas replicas) {
        this.services = services;
        this.replicas = replicas;
    }

    /** On the loop. */
    public void handle(ScanRequest request, long arrivedNanos, Consumer<Message.Builder> reply) {
        try {
            Filter.of(request.getWhere());
        } catch (IllegalArgumentException e) {
            reply.accept(Wire.failed(Failure.Code.INVALID, String.valueOf(e.getMessage())));
            return;
        }
        Span span = Wire.span(request.getSpan());
        if (span.isEmpty()
                || !Span.GROUND.contains(span.start())
                || (span.start().hash() | span.end().hash()) < 0) {
            reply.accept(Wire.failed(Failure.Code.INVALID, "a scan needs a span of the ground"));
        } else if (scans >= MAX_SCANS) {
            reply.accept(
                    Wire.failed(Failure.Code.OVERLOADED, "the server is reading " + MAX_SCANS + " pages for exports"));
        } else {
            scans++;
            AtomicBoolean answered = new AtomicBoolean();
            Consumer<Message.Builder> once = once(answered, answer -> {
                scans--;
                reply.accept(answer);
            });
            Failure.Builder late = Wire.failure(Failure.Code.MISROUTED, "the server's disk is behind").toBuilder();
            services.loop()
                    .schedule(
                            PATIENCE_NANOS,
                            () -> once.accept(Message.newBuilder().setFailure(late)));
            begin(request, arrivedNanos, true, late, answered::get, once);
        }
    }

    private void begin(
            ScanRequest request,
            long arrivedNanos,
            boolean mayWait,
            Failure.Builder late,
            BooleanSupplier answered,
            Consumer<Message.Builder> reply) {
        Span asked = Wire.span(request.getSpan());
        Runnable refuse = () -> reply.accept(Message.newBuilder().setFailure(replicas.notHere(asked.start())));
        Replica replica = replicas.owning(asked.start());
        if (replica == null || !replica.mayAnswer(services.loop().nanos())) {
            Failure.Builder failure = replicas.notHere(asked.start()).toBuilder();
            String why = replica == null ? null : Queries.outageOf(replica);
            reply.accept(Message.newBuilder().setFailure(why == null ? failure : failure.setMessage(why)));
            return;
        }
        boolean first = request.getRange() != replica.id();
        // One round trip for each range is little to an export, and spares it the witnesses.
        if (first && replica.leaseAskedNanos() <= arrivedNanos) {
            if (mayWait) {
                awaitLease(replica, arrivedNanos, () -> begin(request, arrivedNanos, false, late, answered, reply));
            } else {
                refuse.run();
            }
            return;
        }
        boolean passes =
                request.getForMirror() && replica.state().restoreFence().isMirror();
        if (first && !passes && replica.state().restoreFence().closesAny(request.getLayersList())) {
            reply.accept(Message.newBuilder()
                    .setFailure(replica.state().restoreFence().noReads()));
            return;
        }
        long index = first ? replica.applied() : request.getIndex();
        late.getAwaitedBuilder().setRange(replica.id()).setIndex(index);
        Span span = asked.intersect(replica.span());
        // Asking whether there are shapes reads next to nothing of a range that has had none.
        boolean hasNone = request.getWhere().equals(Filter.ANY_OUTLINE.toWire())
                && replica.applied() >= index
                && ShapeLayers.areNoneIn(replica.state().meta());
        replicas.persistence()
                .readSince(
                        replica,
                        index,
                        hasNone ? Span.of(span.start()) : span,
                        new ScanPage(request, span, services.loop().random(), answered),
                        page -> {
                            services.counters().count(SCANS);
                            reply.accept(services.clusterTime()
                                    .tell(Message.newBuilder())
                                    .setScanReply(page.reply()
                                            .setRange(replica.id())
                                            .setIndex(index)
                                            .setHistoryTime(
                                                    replica.state().history().lastTime())));
                        },
                        refuse);
    }

    private void awaitLease(Replica replica, long arrivedNanos, Runnable then) {
        Consumer<Runnable> resume = once(new AtomicBoolean(), services.loop()::execute);
        var _ = replica.ensureLeaseAfter(arrivedNanos, () -> resume.accept(then));
        services.loop().schedule(RENEWAL_NANOS, () -> resume.accept(then));
    }

    private static <T> Consumer<T> once(AtomicBoolean done, Consumer<T> action) {
        return argument -> {
            if (!done.getAndSet(true)) {
                action.accept(argument);
            }
        };
    }
}
