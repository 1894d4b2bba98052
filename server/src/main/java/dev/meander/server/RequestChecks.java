package dev.meander.server;

import dev.meander.protocol.FlatReply;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.GrantMeter;
import dev.meander.protocol.Link;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Principal;
import dev.meander.protocol.RequestLimits;
import dev.meander.protocol.Wire;
import dev.meander.server.base.CallMonitor;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Services;
import dev.meander.server.base.Ticket;
import dev.meander.wire.Failure;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.Warmth;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The checks that every request passes first. Any thread may ask; only the loop says what has changed. */
final class RequestChecks {
    /** A tick that is later than this shows a stall, and not a collection. */
    private static final long STALL_NANOS = 30_000_000;

    private static final long NEVER = Long.MIN_VALUE;

    private final Services services;
    private final CallMonitor monitor;
    private final LargeReads largeReads;
    private final DropLog drops = new DropLog();
    private volatile long cluster;
    private volatile boolean closed;
    private volatile Warmth warmth = Warmth.WARM;
    private volatile @Nullable String whyNoReads;

    private long tickDueNanos = Long.MAX_VALUE;
    private long wokeNanos = NEVER;

    RequestChecks(Services services, CallMonitor monitor) {
        this.monitor = monitor;
        this.services = services;
        this.largeReads = new LargeReads(services.settings().heap().readsInProgress());
    }

    /** From the loop, which has just set its next tick for that time. */
    void tick(long nextNanos) {
        wokeNanos = wokeBy(services.loop().nanos());
        tickDueNanos = nextNanos;
    }

    /** When the loop last came out of a stall, as far as its ticks show. */
    private long wokeBy(long nowNanos) {
        return nowNanos - STALL_NANOS > tickDueNanos ? nowNanos : wokeNanos;
    }

    /**
     * A gateway's request is late whatever has held it up. Any other is only if this server has stood still since it was due. Where
     * the way is slow or the server busy, a second trip would take as long, and cost the main job its time.
     */
    private boolean isReadLate(Message request, long arrivedNanos) {
        if (services.clock().at(arrivedNanos) <= request.getLatestClock()) {
            return false;
        }
        boolean ofGateway = request.getWrite().getWritesList().stream().anyMatch(write -> write.getCaller() != 0);
        long woke = wokeBy(arrivedNanos);
        return ofGateway
                || !request.hasWrite()
                || (woke != NEVER && services.clock().at(woke) > request.getLatestClock());
    }

    /** Null if the request goes no further, in which case it has had any reply that it gets. */
    @Nullable
    Caller admit(Link link, Message request, Ticket ticket) {
        if (closed) {
            return null;
        }
        long own = cluster;
        long readBytes = LargeReads.bytesOf(request);
        boolean fits = largeReads.enter(readBytes);
        Caller caller = caller(link, request.getCall(), own, ticket, reply -> {
            largeReads.leave(readBytes);
            monitor.answered(link, request, reply, ticket.arrivedNanos());
        });
        Principal principal = link.principal();
        Message.Builder refusal = refusal(link, principal, request, own, ticket);
        if (refusal == null && ticket.meter() != null) {
            refusal = overLimit(ticket.meter(), request);
        }
        if (refusal == null && !fits) {
            services.counters().count(Counters.Event.QUERIES_OVERLOADED);
            refusal = Wire.failed(
                    Failure.Code.OVERLOADED, "the server has too many queries: large ones fill its memory for them");
        }
        if (refusal != null) {
            caller.accept(refusal);
        } else if (request.hasDrop()) {
            drops.admitted(request.getDrop(), principal.name(), DropLog.from(link, request));
        } else if (request.getPolicy().hasChange()) {
            drops.admitted(request.getPolicy(), principal.name(), DropLog.from(link, request));
        } else if (request.getIndex().hasChange()) {
            drops.admitted(request.getIndex(), principal.name(), DropLog.from(link, request));
        }
        return refusal == null ? caller : null;
    }

    /** The start of the reply, if the request passes every check. If not, it is to be given as a message, which gets the words. */
    FlatReply.@Nullable Header admit(Link link, FlatRequest request, long waitedNanos, long nowNanos) {
        long own = cluster;
        QueryRequest query = request.query();
        boolean passes = !closed
                && own != 0
                && request.cluster() == own
                && Authorization.mayRead(link.principal(), query)
                && (query == null || (whyNoReads == null && query.getLayersCount() <= RequestLimits.MAX_LAYERS));
        return passes
                ? new FlatReply.Header(
                        request.call(),
                        own,
                        services.version().current(),
                        warmth,
                        (int) (waitedNanos / 1_000_000),
                        services.clock().at(nowNanos),
                        services.calls().causalClock().mostAt(nowNanos))
                : null;
    }

    /** A request that is passed on counts where it is served if it reads, and here if it writes. */
    private Message.@Nullable Builder overLimit(GrantMeter meter, Message request) {
        long now = services.loop().nanos();
        Failure refusal = switch (request.getBodyCase()) {
            case QUERY, FETCH, LOCATE -> meter.admitRead(now);
            case WRITE -> meter.admitWrites(request.getWrite().getWritesCount(), now);
            case INSERT -> meter.admitWrites(countItems(request.getInsert()), now);
            default -> null;
        };
        if (refusal == null) {
            return null;
        }
        services.counters().count(Counters.Event.REQUESTS_OVER_LIMIT);
        return Message.newBuilder().setFailure(refusal);
    }

    /** Its grant's rights have been checked, so it is well formed. */
    private static int countItems(InsertRequest insert) {
        int count = 0;
        for (PackedItems item = new PackedItems(insert.getItems()); item.next(); ) {
            count++;
        }
        return count;
    }

    /** Of a request that has not been parsed. */
    void refuse(Link link, long call, Message.BodyCase body, Ticket ticket, Failure why) {
        if (!closed) {
            caller(link, call, cluster, ticket, _ -> monitor.refused(link, ticket, body, why))
                    .accept(Message.newBuilder().setFailure(why));
        }
    }

    private Caller caller(Link link, long call, long own, Ticket ticket, Consumer<Message> onSent) {
        return new Caller(
                link,
                call,
                own,
                services.version().current(),
                warmth,
                services.clock(),
                services.calls().causalClock(),
                ticket,
                onSent);
    }

    /** The command decides what a recovery deletes, so it must know all that the servers may have saved. */
    private int leastVersionFor(RecoveryRequest request) {
        boolean recovers = request.hasFence() || request.getSurvey().getSpansCount() > 0;
        if (!recovers && (request.hasSurvey() || request.hasBarrier() || request.hasVouch())) {
            // All that `snapshot` and `vouch` send.
            return 0;
        }
        return services.version().current();
    }

    private Message.@Nullable Builder refusal(
            Link link, Principal principal, Message request, long own, Ticket ticket) {
        Message.Builder denied = Authorization.refusal(principal, request);
        if (denied != null) {
            return denied;
        }
        if (request.getCluster() != own && request.getCluster() != 0 && own != 0) {
            return Wire.failed(Failure.Code.UNAUTHORIZED, "this server belongs to another cluster");
        }
        if (own == 0 && !request.hasControl() && !request.hasRecovery()) {
            return Wire.failed(Failure.Code.MISROUTED, "this server has yet to join its cluster");
        }
        if (PeerAddressCheck.isFromOne(services, link, request)) {
            return Wire.failed(Failure.Code.UNAVAILABLE, "this server knows the sender at another address");
        }
        if (request.hasRecovery() && link.version() < leastVersionFor(request.getRecovery())) {
            return Wire.failed(Failure.Code.INVALID, "run `meander recover` of the release that the servers run");
        }
        if (request.getLatestClock() != 0 && isReadLate(request, ticket.arrivedNanos())) {
            Failure late = Wire.failure(Failure.Code.NOT_SENT, "the request took too long to reach the server");
            return Message.newBuilder().setFailure(late.toBuilder().setCause(Wire.LATE));
        }
        String reason = request.hasQuery() || request.hasFetch() || request.hasScan() ? whyNoReads : null;
        if (reason != null) {
            return Wire.failed(Failure.Code.MISROUTED, reason);
        }
        String excess = RequestLimits.excess(request);
        return excess == null ? null : Wire.failed(Failure.Code.TOO_LARGE, excess);
    }

    void setCluster(long cluster) {
        if (this.cluster != cluster) {
            this.cluster = cluster;
        }
    }

    void setWarmth(Warmth warmth) {
        this.warmth = warmth;
    }

    /** Null if reads are welcome. Otherwise they would find no lease, and this says why. */
    void setWhyNoReads(@Nullable String reason) {
        whyNoReads = reason;
    }

    /** From now on requests get no reply. False if it was closed already. */
    boolean close() {
        boolean wasOpen = !closed;
        closed = true;
        return wasOpen;
    }

    boolean isClosed() {
        return closed;
    }
}
