package dev.meander.client;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Areas;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.FetchReply;
import dev.meander.wire.Fetched;
import dev.meander.wire.LeaseClaim;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.Place;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.RangeHint;
import dev.meander.wire.ScanRequest;
import dev.meander.wire.Server;
import dev.meander.wire.WriteReply;
import dev.meander.wire.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Answers as a server would, from the cluster's true map and store, unless a script says otherwise. */
final class FakeServer {
    /** Gets a request and a way to serve it properly; gives the reply, or null for none. */
    interface Script extends BiFunction<Message, Supplier<Message.Builder>, Message.Builder> {}

    private record Scripted(Message.BodyCase kind, Script script) {}

    final int id;
    final List<Message> received = new ArrayList<>();
    long delayNanos;
    long replyDelayNanos;
    /** What its replies say of their wait. */
    int queuedMillis;

    int clusterVersion = Protocol.SERVERS.versions.newest();
    boolean frozen;
    boolean dead;
    boolean overloaded;
    boolean leased = true;

    private final FakeCluster cluster;
    private final ArrayDeque<Scripted> scripts = new ArrayDeque<>();

    FakeServer(FakeCluster cluster, int id) {
        this.cluster = cluster;
        this.id = id;
    }

    static WriteResult refusal(Failure.Code code) {
        return WriteResult.newBuilder()
                .setFailure(Wire.failure(code, "scripted " + code))
                .build();
    }

    /** Scripts the next request of this kind. */
    void once(Message.BodyCase kind, Script script) {
        scripts.add(new Scripted(kind, script));
    }

    void refuse(Message.BodyCase kind, Failure.Code code, int times) {
        for (int i = 0; i < times; i++) {
            once(kind, (request, serve) -> Wire.failed(code, "scripted " + code));
        }
    }

    List<Message> received(Message.BodyCase kind) {
        return received.stream()
                .filter(message -> message.getBodyCase() == kind)
                .toList();
    }

    Message handle(Message request) {
        received.add(request);
        if (frozen || request.hasCancel()) {
            return null;
        }
        Scripted scripted = scripts.peek();
        Message.Builder reply = scripted != null && scripted.kind == request.getBodyCase()
                ? scripts.remove().script.apply(request, () -> serve(request))
                : serve(request);
        long causalNanos = cluster.loop.nanos() + cluster.missedNanos;
        if (reply != null && reply.hasQueryReply()) {
            if (cluster.leaseEndNanos != 0 && !request.getNewLease()) {
                causalNanos -= cluster.searcherHasStoppedClock ? cluster.missedNanos : 0;
                reply.setLease(LeaseClaim.newBuilder()
                        .setEndNanos(cluster.leaseEndNanos)
                        .addAllGroups(membersRead(request.getQuery()))
                        .addAllTokens(cluster.published.servers().stream()
                                .map(Server::getId)
                                .toList()));
            }
            reply.getQueryReplyBuilder()
                    .setReadAtNanos(causalNanos)
                    .setNotesFromNanos(Math.max(
                            0, causalNanos - 1000 * reply.getQueryReply().getWindowMicros()));
        }
        return reply == null
                ? null
                : reply.setCall(request.getCall())
                        .setCluster(1)
                        .setQueuedMs(request.hasPing() || request.hasMap() ? 0 : queuedMillis)
                        .setClock(cluster.clockMicros())
                        .setCausalNanos(causalNanos)
                        .build();
    }

    private Message.Builder serve(Message request) {
        Message.Builder reply = Message.newBuilder();
        return switch (request.getBodyCase()) {
            case PING -> reply.setPing(Ping.newBuilder().setWitness(id).setToken(id));
            case MAP -> reply.setVersion(clusterVersion).setMapReply(cluster.published.changesSince(request.getMap()));
            case QUERY -> query(request.getQuery());
            case LOCATE -> locate(request.getLocate());
            case SCAN -> scan(request.getScan());
            case FETCH -> {
                FetchReply.Builder fetched = FetchReply.newBuilder();
                request.getFetch().getPlacesList().stream()
                        .limit(40)
                        .forEach(place -> fetched.addResults(fetch(place)));
                yield reply.setFetchReply(fetched);
            }
            case WRITE -> {
                WriteReply.Builder results = WriteReply.newBuilder();
                request.getWrite().getWritesList().forEach(write -> results.addResults(write(write)));
                yield reply.setWriteReply(results);
            }
            default -> Wire.failed(Failure.Code.INVALID, "not served here");
        };
    }

    private Message.Builder query(QueryRequest request) {
        if (overloaded) {
            return Wire.failed(Failure.Code.OVERLOADED, "too many queries are waiting");
        }
        if (request.getWindowMicros() > cluster.retentionMs * 1000L) {
            return Wire.failed(Failure.Code.UNAVAILABLE, "the window is past the retention");
        }
        List<Span> asked = request.getSpansCount() == 0
                ? List.of(Span.GROUND)
                : request.getSpansList().stream().map(Wire::span).toList();
        SpanSet answered = new SpanSet();
        List<RangeHint> hints = new ArrayList<>();
        for (Span span : asked) {
            for (Route route : cluster.truth.routes(span)) {
                if (holds(route) && leased) {
                    answered.add(span.intersect(route.span()));
                } else if (!holds(route) && request.getSpansCount() > 0) {
                    hints.add(route.hint());
                }
            }
        }
        QueryReply.Builder reply = cluster.store.query(request, answered).addAllHints(hints);
        boolean whole = request.getSpansCount() == 0 && answered.covers(Span.GROUND) && !reply.getPageFull();
        return Message.newBuilder().setQueryReply(reply.setWhole(whole && request.getWindowMicros() == 1));
    }

    private List<Members> membersRead(QueryRequest request) {
        return Areas.read(request).covering().stream()
                .flatMap(span -> cluster.truth.routes(span).stream())
                .filter(this::holds)
                .map(route -> route.range().getMembers())
                .distinct()
                .toList();
    }

    private Message.Builder scan(ScanRequest request) {
        Span span = Wire.span(request.getSpan());
        Route route = cluster.truth.route(span.start());
        return holds(route) && leased
                ? Message.newBuilder().setScanReply(cluster.store.scan(request, span.intersect(route.span()), 100))
                : Message.newBuilder().setFailure(misrouted(route));
    }

    private Fetched fetch(Place place) {
        Key key = ItemName.of(place.getName()).groundKey(place.getCell());
        Route route = cluster.truth.route(key);
        return holds(route) && leased
                ? cluster.store.fetch(key)
                : Fetched.newBuilder().setFailure(misrouted(route)).build();
    }

    private WriteResult write(dev.meander.wire.Write write) {
        Route home = cluster.truth.route(ItemName.of(write.getName()).homeKey());
        return home.hint().getLeader() == id
                ? cluster.store.write(write)
                : WriteResult.newBuilder().setFailure(misrouted(home)).build();
    }

    private Message.Builder locate(LocateRequest request) {
        boolean one = !request.getName().isEmpty();
        Key from = one ? ItemName.of(request.getName()).homeKey() : Wire.key(request.getFrom());
        Route home = cluster.truth.route(from);
        if (home.hint().getLeader() != id) {
            return Message.newBuilder().setFailure(misrouted(home));
        }
        Key to = one ? new Key(from.cell() + 1, 0) : home.span().end();
        return Message.newBuilder()
                .setLocateReply(
                        request.getCountItems()
                                ? cluster.store.count(new Span(from, to))
                                : cluster.store.locate(new Span(from, to), request.getSince(), 100));
    }

    private boolean holds(Route route) {
        return route.range().getMembers().getVotersList().contains(Ids.replica(id, 0));
    }

    private static Failure misrouted(Route route) {
        return Failure.newBuilder()
                .setCode(Failure.Code.MISROUTED)
                .addHints(route.hint())
                .build();
    }
}
