package dev.meander.server.ground;

import static dev.meander.index.Searcher.DEFAULT_PAGE_BYTES;
import static dev.meander.index.Searcher.MAX_LIMIT;
import static dev.meander.protocol.Clocks.USABLE_RETENTION;
import static dev.meander.server.base.Counters.Event.FETCHES;
import static dev.meander.server.base.Counters.Event.NOTES_SENT;
import static dev.meander.server.base.Counters.Event.QUERIES;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.index.Searcher;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.RequestLimits;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Arrival;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replica;
import dev.meander.server.range.Replicas;
import dev.meander.wire.Failure;
import dev.meander.wire.FetchReply;
import dev.meander.wire.FetchRequest;
import dev.meander.wire.Fetched;
import dev.meander.wire.Message;
import dev.meander.wire.Note;
import dev.meander.wire.Place;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.WireBox;
import org.jspecify.annotations.Nullable;

/** Answers queries and fetches from the replicas here that hold a lease, all read at one instant. */
public final class QueryService {
    /** What receiving and answering a request costs, beyond its search. */
    private static final double REQUEST_MICROS = 15;
    /** What each further server adds to a search that needs several, the client's part included. */
    private static final double REPEATED_MICROS = 3 * REQUEST_MICROS;
    /** Sending an answer, on top of finding it. */
    private static final double MICROS_PER_BYTE = 0.001;
    /** A search that took longer was paused, and its range is no hotter for that. */
    private static final double MAX_SEARCH_MICROS = 2000;

    private static final int MAX_FETCH_BYTES = 1 << 20;
    /** The share of the retention that a window may use; the rest covers the difference between clocks' rates. */
    private static final double USABLE_RETENTION = 0.9;

    /** What a client asks for when it expects no other reply. */
    private static final long SOLE_WINDOW = 1;

    private final Services services;
    private final Replicas replicas;
    private final QueryQueue queue;
    private final Searcher searcher = new Searcher();

    public QueryService(Services services, Replicas replicas, QueryQueue queue) {
        this.services = services;
        this.replicas = replicas;
        this.queue = queue;
    }

    public void query(QueryRequest request, Caller reply) {
        Area area;
        try {
            area = areaOf(request);
        } catch (IllegalArgumentException e) {
            reply.accept(Wire.failed(Failure.Code.INVALID, String.valueOf(e.getMessage())));
            return;
        }
        QueryQueue.Read read = (now, waited, mayWait) -> search(request, area, reply.arrival(), now, waited, mayWait);
        if (request.getLaterPage()) {
            queue.submitPage(read, reply);
        } else if (queue.isPressed() && isAtCrowd(request, area)) {
            queue.submitForCrowd(read, reply);
        } else {
            queue.submit(read, reply);
        }
    }

    private boolean isAtCrowd(QueryRequest request, Area area) {
        Replica replica = request.getSpansCount() > 0
                ? replicas.ceiling(Wire.span(request.getSpans(0)).start())
                : area instanceof Circle circle ? replicas.owning(new Key(circle.cell(), 0)) : null;
        return replica != null && replicas.strain.isCrowded(replica);
    }

    public void fetch(FetchRequest request, Caller reply) {
        if (request.getPlacesList().stream().allMatch(place -> ItemName.isWellFormed(place.getName()))) {
            queue.submit((now, waited, mayWait) -> fetch(request, reply.arrival(), now, mayWait), reply);
        } else {
            reply.accept(Wire.failed(Failure.Code.INVALID, "malformed layer or id"));
        }
    }

    private static Area areaOf(QueryRequest request) {
        if (request.getLimit() < 0 || request.getLimit() > (request.hasBox() ? 0 : MAX_LIMIT)) {
            throw new IllegalArgumentException("a limit needs a circle, and may be at most " + MAX_LIMIT);
        }
        if (request.getWindowMicros() < 0 || request.getWindowMicros() > Long.MAX_VALUE / 2000) {
            throw new IllegalArgumentException("the window is out of range");
        }
        for (int i = 0; i < request.getReadUpToCount(); i++) {
            Place place = request.getReadUpTo(i);
            if (i == RequestLimits.MAX_PLACES
                    || !ItemName.isWellFormed(place.getName())
                    || !Span.GROUND.contains(new Key(place.getCell(), 0))) {
                throw new IllegalArgumentException("malformed or too many places to read on from");
            }
        }
        WireBox box = request.getBox();
        return request.hasBox()
                ? new Box(box.getSouth(), box.getWest(), box.getNorth(), box.getEast())
                : new Circle(request.getLat(), request.getLon(), request.getRadiusM());
    }

    private Message.@Nullable Builder search(
            QueryRequest request, Area area, Arrival arrival, long nowNanos, long waitedNanos, boolean mayWait) {
        LeasedGround ground = new LeasedGround(replicas, request, nowNanos, arrival, queue::unpark);
        QueryReply.Builder reply = QueryReply.newBuilder();
        double radius = searcher.search(affordable(request, nowNanos), area, ground, reply);
        if (ground.metOldLease() && mayWait) {
            return null;
        }
        if (ground.metColdRange() && !ground.used().isEmpty()) {
            // Waiting for all of it could be waiting for more than memory holds.
            reply.setCold(true);
        } else if (ground.metColdRange() && mayWait) {
            return null;
        }
        if (reply.getPageFull() && request.getLimit() == 0 && !request.getLaterPage() && !queue.admitLargeAnswer()) {
            return Wire.failed(Failure.Code.OVERLOADED, "the server has too many large answers in progress");
        }
        Area searched =
                area instanceof Circle circle && radius < circle.radiusMeters() ? circle.withRadius(radius) : area;
        // No note leads out of a whole answer, and looking for one costs more the longer the query has waited.
        boolean whole = request.getWindowMicros() == SOLE_WINDOW && !ground.metGap() && !reply.getPageFull();
        if (request.getWindowMicros() > 0 && !whole) {
            // A sole reply needs only the notes that are not complete, however long it has waited.
            long windowNanos =
                    request.getWindowMicros() * 1000 + (request.getWindowMicros() == SOLE_WINDOW ? 0 : waitedNanos);
            for (Replica replica : ground.used()) {
                if (windowNanos > replica.retentionNanos() * USABLE_RETENTION) {
                    return Wire.failed(
                            Failure.Code.OUTLASTED,
                            "the query has run for longer than range " + replica.id() + " keeps its notes of moves");
                }
            }
            addNotes(request, searched, ground, nowNanos - windowNanos, reply);
            reply.setWindowMicros(windowNanos / 1000);
        }
        if (!reply.getPageFull() || request.getLimit() > 0) {
            ground.addHints(services.map(), searched, reply);
        }
        double micros = costMicros(reply, nowNanos);
        double repeated = request.getWindowMicros() > SOLE_WINDOW ? Math.min(micros, REPEATED_MICROS) : 0;
        int ranges = ground.used().size();
        ground.used().forEach(replica -> replica.recordRead(area, micros / ranges, repeated / ranges));
        reply.setGoodForNanos(ground.goodForNanos());
        services.counters().count(QUERIES);
        return Message.newBuilder().setNanos(nowNanos).setQueryReply(reply.setLoad(queue.load()));
    }

    /** A server that is behind refuses what outgrows a page, and should find that out cheaply. */
    private QueryRequest affordable(QueryRequest request, long nowNanos) {
        return request.getLimit() > 0
                        || request.getPageBytes() <= DEFAULT_PAGE_BYTES
                        || queue.hasRoomForLargeAnswer(nowNanos)
                ? request
                : request.toBuilder().setPageBytes(DEFAULT_PAGE_BYTES).build();
    }

    private double costMicros(QueryReply.Builder reply, long beganNanos) {
        double micros =
                REQUEST_MICROS + Math.min(MAX_SEARCH_MICROS, (services.loop().nanos() - beganNanos) / 1e3);
        for (int i = 0; i < reply.getLayersCount(); i++) {
            micros += reply.getLayers(i).getPacks().size() * MICROS_PER_BYTE;
        }
        return micros;
    }

    /** The recent moves from the answered ground to some other part of the area. */
    private void addNotes(
            QueryRequest request, Area area, LeasedGround ground, long sinceNanos, QueryReply.Builder reply) {
        SpanSet answered = new SpanSet();
        reply.getAnsweredList().forEach(span -> answered.add(Wire.span(span)));
        // A key that is read in several pages is a source of notes in each, and a safe destination in none.
        SpanSet origins = new SpanSet(answered.spans());
        if (reply.hasReadUpTo()) {
            origins.add(Wire.keySpan(reply.getReadUpTo()));
        }
        request.getReadUpToList().forEach(place -> answered.remove(Wire.keySpan(place)));
        long layerBits = request.getLayersCount() == 0 ? NotePage.ALL_LAYERS : 0;
        for (String layer : request.getLayersList()) {
            byte[] bytes = layer.getBytes(UTF_8);
            layerBits |= NotePage.layerBit(bytes, 0, bytes.length);
        }
        for (Replica replica : ground.used()) {
            // A crowd leaves thousands a second, and few concern this query, so the cheapest tests come first.
            ((GroundState) replica.state()).forEachNoteSince(sinceNanos, layerBits, (page, end) -> {
                if (!page.endsIn(end, area)
                        || !origins.contains(page.origin(end))
                        || answered.contains(page.destination(end))) {
                    return;
                }
                Note note = page.toWire(end);
                if (area.contains(note.getFromLat(), note.getFromLon())
                        && (request.getLayersCount() == 0
                                || request.getLayersList()
                                        .contains(ItemName.of(note.getName()).layer()))) {
                    reply.addNotes(note);
                    services.counters().count(NOTES_SENT);
                }
            });
        }
    }

    private Message.@Nullable Builder fetch(FetchRequest request, Arrival arrival, long nowNanos, boolean mayWait) {
        FetchReply.Builder reply = FetchReply.newBuilder();
        int bytes = 0;
        for (Place place : request.getPlacesList()) {
            ItemName name = ItemName.of(place.getName());
            Key key = name.groundKey(place.getCell());
            Replica replica = Span.GROUND.contains(key) ? replicas.owning(key) : null;
            boolean leased = replica != null && replica.kind() == RangeKind.GROUND && replica.mayAnswer(nowNanos);
            Fetched fetched;
            if (replica != null && leased && replica.use(nowNanos) && replica.covers(arrival, queue::unpark)) {
                fetched = ((GroundState) replica.state()).fetch(place.getCell(), name, place.getVersion());

            } else if (leased && mayWait) {
                if (reply.getResultsCount() == 0) {
                    return null;
                }
                break;
            } else {
                fetched = Fetched.newBuilder().setFailure(replicas.notHere(key)).build();
            }
            reply.addResults(fetched);
            bytes += fetched.getSerializedSize();
            if (bytes > MAX_FETCH_BYTES) {
                break;
            }
        }
        services.counters().count(FETCHES);
        return Message.newBuilder().setFetchReply(reply);
    }
}
