package dev.meander.launch;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.gateway.common.UsageMetrics;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.CallCounter;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Link;
import dev.meander.protocol.Wire;
import dev.meander.server.base.CallMonitor;
import dev.meander.server.base.Ticket;
import dev.meander.wire.Failure;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Report;
import dev.meander.wire.WriteReply;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Times the calls that a server answers, counts its refusals by cause, and logs the slow calls. For any thread. */
final class CallMetrics {
    private enum Call {
        QUERY,
        /** The second or a later page of a large answer, which gives way to other reads. */
        PAGE,
        FETCH,
        LOCATE,
        WRITE,
        /** A home's changes to the ground, from another server. */
        STEP;

        final String label = Ascii.toLowerCase(name());

        /** Null for the upkeep of the cluster. */
        static @Nullable Call of(Message request) {
            return request.getQuery().getLaterPage() ? PAGE : of(request.getBodyCase());
        }

        static @Nullable Call of(Message.BodyCase request) {
            return switch (request) {
                case QUERY -> QUERY;
                case FETCH -> FETCH;
                case LOCATE -> LOCATE;
                case WRITE -> WRITE;
                case STEP -> STEP;
                default -> null;
            };
        }
    }

    /** Clients get over these by themselves, in any healthy cluster. */
    private static final Set<String> ROUTINE = Set.of("misrouted", "stale_stamp", Wire.LATE);

    private final SlowCallLog slowCalls;
    private final Counter refusals;
    private final UsageMetrics usage;
    private final CallCounter recent = new CallCounter();

    /** Looked up once, since a search by label would cost more than the observation. */
    private final Map<Call, DistributionDataPoint> latencies = new EnumMap<>(Call.class);

    CallMetrics(PrometheusRegistry registry, SlowCallLog slowCalls) {
        this.slowCalls = slowCalls;
        usage = new UsageMetrics("meander_server_", registry);
        Histogram latency = ServerMetrics.seconds("request", "Time from reading a request to sending its reply")
                .labelNames("call")
                .register(registry);
        refusals = Counter.builder()
                .name("meander_server_refusals")
                .help("Requests, or single writes of a request, that were refused")
                .labelNames("call", "cause")
                .withoutExemplars()
                .register(registry);
        for (Call call : Call.values()) {
            latencies.put(call, latency.labelValues(call.label));
            refusals.initLabelValues(call.label, "overloaded");
            refusals.initLabelValues(call.label, "misrouted");
        }
        CounterWithCallback.builder()
                .name("meander_server_slow_calls")
                .help("Calls that took longer than --slow-call-ms")
                .callback(callback -> callback.call((double) slowCalls.count()))
                .register(registry);
    }

    /** @param nanos the clock of the node's loop */
    CallMonitor monitor(LongSupplier nanos) {
        return new CallMonitor() {
            private long talliedNanos = nanos.getAsLong();

            @Override
            public void addTally(Report.Builder report) {
                long now = nanos.getAsLong();
                report.setCalls(recent.drain(now - talliedNanos));
                talliedNanos = now;
            }

            @Override
            public void answered(Link link, Message request, Message reply, long arrivedNanos) {
                Call call = Call.of(request);
                if (call != null) {
                    record(call, link, request, reply, nanos.getAsLong() - arrivedNanos);
                }
            }

            @Override
            public void answeredWhole(Link link, QueryRequest query, String requestId, int rowBytes, long tookNanos) {
                requireNonNull(latencies.get(Call.QUERY)).observe(tookNanos / 1e9);
                recent.ended(tookNanos);
                usage.record(link.principal().name(), query.getLayersList(), tookNanos);
                slowCalls.record(Call.QUERY.label, tookNanos, line -> {
                    describe(query, line.add("outcome", "ok").add("caller", link.remoteAddress()));
                    line.add("reply_bytes", rowBytes).requestIds(requestId.isEmpty() ? List.of() : List.of(requestId));
                });
            }

            @Override
            public void refused(Link link, Ticket ticket, Message.BodyCase request, Failure why) {
                Call call = Call.of(request);
                if (call != null) {
                    count(call, link, ticket.grant(), why);
                }
            }
        };
    }

    private void record(Call call, Link link, Message request, Message reply, long nanos) {
        requireNonNull(latencies.get(call)).observe(nanos / 1e9);
        if (call != Call.STEP) {
            recent.ended(nanos);
            usage.record(link.principal().name(), layersOf(request), nanos);
        }
        String caller = !request.getGrant().isEmpty() && link.access() == Link.Access.PEER
                ? request.getGrant()
                : link.principal().name();
        String outcome = reply.hasFailure()
                ? count(call, link, caller, reply.getFailure())
                : count(link, caller, reply.getWriteReply());
        slowCalls.record(call.label, nanos, line -> {
            line.add("outcome", outcome).add("caller", link.remoteAddress());
            describe(request, line);
            line.add("reply_bytes", reply.getSerializedSize()).requestIds(request.getRequestIdsList());
        });
    }

    /** Returns the cause of the last write that failed, or "ok". */
    private String count(Link link, String caller, WriteReply reply) {
        String outcome = "ok";
        for (int i = 0; i < reply.getResultsCount(); i++) {
            if (reply.getResults(i).hasFailure()) {
                outcome = count(Call.WRITE, link, caller, reply.getResults(i).getFailure());
            }
        }
        return outcome;
    }

    /** Returns its cause. */
    private String count(Call call, Link link, String caller, Failure failure) {
        Failure.Code code = failure.getCode();
        String cause = failure.getCause().isEmpty() ? Ascii.toLowerCase(code.name()) : failure.getCause();
        // An unmet condition is an answer, and a cancelled read was answered by another replica.
        if (code != Failure.Code.CONFLICT && code != Failure.Code.CANCELLED) {
            refusals.labelValues(call.label, cause).inc();
            if (call != Call.STEP && code != Failure.Code.MISROUTED && !ROUTINE.contains(cause)) {
                recent.refused(caller, link.remoteAddress(), cause);
            }
        }
        return cause;
    }

    /** Never an id, a position or a value: logs are kept and read more freely than items. */
    private static void describe(Message request, SlowCallLog.Line line) {
        switch (request.getBodyCase()) {
            case QUERY -> describe(request.getQuery(), line);
            case FETCH ->
                line.layers(layersOf(request).stream().filter(layer -> !layer.isEmpty()))
                        .add("items", request.getFetch().getPlacesCount());
            case WRITE ->
                line.layers(layersOf(request).stream().filter(layer -> !layer.isEmpty()))
                        .add("items", request.getWrite().getWritesCount());
            case LOCATE -> line.layers(layersOf(request.getLocate()));
            default -> {}
        }
    }

    private static void describe(QueryRequest query, SlowCallLog.Line line) {
        line.layers(query.getLayersList().stream())
                .add(
                        "shape",
                        query.hasCorridor()
                                ? "route"
                                : query.hasPolygon() ? "polygon" : query.hasBox() ? "box" : "circle");
        if (query.hasRadiusM()) {
            line.add("radius_m", Math.round(query.getRadiusM()));
        }
        if (query.getLimit() != 0) {
            line.add("limit", Integer.toUnsignedLong(query.getLimit()));
        }
    }

    private static List<String> layersOf(Message request) {
        return switch (request.getBodyCase()) {
            case FETCH ->
                Lists.transform(request.getFetch().getPlacesList(), place -> ItemName.layerOf(place.getName()));
            case WRITE ->
                Lists.transform(request.getWrite().getWritesList(), write -> ItemName.layerOf(write.getName()));
            case LOCATE ->
                request.getLocate().getName().isEmpty()
                        ? layersOf(request.getLocate()).toList()
                        : List.of(ItemName.layerOf(request.getLocate().getName()));
            default -> request.getQuery().getLayersList();
        };
    }

    private static Stream<String> layersOf(LocateRequest request) {
        return Stream.concat(layersOf(Stream.of(request.getName())), Stream.of(request.getCountLayer()))
                .filter(layer -> !layer.isEmpty());
    }

    /** A request that was refused may hold any bytes. */
    private static Stream<String> layersOf(Stream<ByteString> names) {
        return names.filter(ItemName::isWellFormed)
                .map(name -> ItemName.of(name).layer());
    }
}
