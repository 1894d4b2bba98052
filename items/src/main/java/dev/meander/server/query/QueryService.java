package dev.meander.server.query;

import static dev.meander.index.Searcher.DEFAULT_PAGE_BYTES;
import static dev.meander.protocol.Clocks.USABLE_RETENTION;
import static dev.meander.protocol.FlatRequest.SOLE_WINDOW;
import static dev.meander.server.base.Counters.Event.NOTES_SENT;
import static dev.meander.server.base.Counters.Event.QUERIES;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.Vicinity;
import dev.meander.index.Searcher;
import dev.meander.protocol.Areas;
import dev.meander.protocol.BackgroundQueue;
import dev.meander.protocol.Claim;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.GrantMeter;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Order;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Services;
import dev.meander.server.ground.GroundState;
import dev.meander.server.ground.NoteSelection;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.wire.Failure;
import dev.meander.wire.FetchRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.WireIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers one thread's queries and fetches from the replicas here that hold a lease, each at one instant. */
public final class QueryService {

    /** After so many waits for the disk a nearest search replies with what it has, since all that it needs may not fit in memory. */
    private static final int MAX_ROUNDS = 4;

    /** So it does after this long, since its client may have little patience. */
    private static final long MAX_GUESSING_NANOS = 50_000_000;

    /** The blocks that a circle meets hold about this many times the items that it does. */
    private static final double READ_PER_WANTED = 2.5;

    /** What only the loop can do for a read. */
    interface Help {
        /** The answer to a ping. */
        Ping testimony();

        /** Whether a share of some range's reads is being refused, for a full network. */
        boolean shedsCrowd();

        /** See {@link Queries#outageOf}. */
        @Nullable
        String whyUnleased(@Nullable Replica replica);

        /** Has leases asked for that are newer than this moment, and the queue unparked. */
        void renew(List<Replica> ranges, long afterNanos);

        /** Has the keys read from the disk, and the read resumed. */
        void fetch(List<HeldRanges.Wanted> wanted, Read read);
    }

    private final Services services;
    private final Replicas replicas;
    private final ReadQueue queue;
    private final BackgroundQueue polygons;
    private final ReadLog log;
    private final Help help;
    private final Searcher searcher = new Searcher();
    private final PlainSearches plain;
    private final Fetches fetches;

    QueryService(
            Services services, Replicas replicas, ReadQueue queue, BackgroundQueue polygons, ReadLog log, Help help) {
        this.services = services;
        this.replicas = replicas;
        this.queue = queue;
        this.polygons = polygons;
        this.log = log;
        this.help = help;
        this.fetches = new Fetches(services, replicas, this::notHere);
        this.plain = new PlainSearches(services, replicas, queue, log, searcher, help::shedsCrowd);
    }

    public PlainSearches plain() {
        return plain;
    }

    /** The answer to a ping. */
    public Ping testimony() {
        return help.testimony();
    }

    public ReadQueue queue() {
        return queue;
    }

    /** Takes a query, a fetch, a ping or a cancellation: all that a read link may carry. */
    public void handle(Message request, Caller reply) {
        guard(reply, () -> {
            switch (request.getBodyCase()) {
                case QUERY -> query(request.getQuery(), request.getNewLease(), reply);
                case FETCH -> fetch(request.getFetch(), request.getNewLease(), reply);
                case CANCEL -> queue.cancel(reply.link(), request.getCancel());
                case PING -> reply.accept(Message.newBuilder().setPing(help.testimony()));
                default ->
                    throw new IllegalArgumentException("not a request that this link takes: " + request.getBodyCase());
            }
        });
    }

    private static void guard(Caller reply, Runnable step) {
        try {
            step.run();
        } catch (IllegalArgumentException e) {
            reply.accept(Wire.failed(Failure.Code.INVALID, String.valueOf(e.getMessage())));
        } catch (RuntimeException | StackOverflowError e) {
            reply.accept(ReadQueue.failure(e));
        }
    }

    private void query(QueryRequest asked, boolean newLease, Caller reply) {
        QueryRequest request = asked.getIndex() == 0 ? asked : QueryRules.forEntries(asked);
        if (Areas.isQuickToRead(request)) {
            submit(request, QueryRules.preparedArea(request), newLease, reply);
        } else {
            polygons.submit(
                    reply.link(),
                    () -> QueryRules.preparedArea(request),
                    area -> guard(reply, () -> submit(request, area.get(), newLease, reply)),
                    () -> reply.accept(queue.refusal("this one waited too long behind other large polygons")));
        }
    }

    private void submit(QueryRequest request, Area area, boolean newLease, Caller reply) {
        GrantMeter meter = reply.ticket().meter();
        int mostRanges = meter == null ? 0 : meter.limits().getMaxRanges();
        if (mostRanges != 0
                && !Order.isNearest(request)
                && request.getIndex() == 0
                && meetsMoreRanges(area, mostRanges)) {
            reply.accept(Wire.failed(
                    Failure.Code.TOO_LARGE,
                    "the credentials \"" + reply.ticket().grant() + "\" may search at most " + mostRanges
                            + " ranges at once; search a smaller area, or ask for the nearest"));
            return;
        }
        boolean forGrant = request.getForGrant() || reply.isGrant();
        Read read = new Holding(
                reply.arrivedNanos(),
                newLease,
                (ranges, now, waited, mayWait) -> request.getContaining()
                        ? lookUp(request, area, ranges, now, mayWait)
                        : search(request, area, forGrant, ranges, now, waited, mayWait));
        if (request.getLaterPage()) {
            queue.submitPage(read, reply);
        } else {
            queue.submit(laneOf(request, area), read, reply);
        }
    }

    private long laneOf(QueryRequest request, Area area) {
        return rangeFrom(
                request.getSpansCount() > 0
                        ? Wire.span(request.getSpans(0)).start()
                        : area instanceof Vicinity near ? new Key(near.circle().cell(), 0) : Key.FIRST);
    }

    /** The lane at the gate of a small request that has yet to be checked. */
    public long laneOf(QueryRequest request) {
        try {
            return request.hasPolygon() || request.hasCorridor() ? 0 : laneOf(request, Areas.read(request));
        } catch (IllegalArgumentException invalid) {
            // It is refused at its turn.
            return 0;
        }
    }

    private boolean meetsMoreRanges(Area area, int most) {
        return area.covering().stream()
                .flatMap(span -> services.map().routes(span, Ints.saturatedCast(most + 1L)).stream())
                .map(ClusterMap.Route::id)
                .distinct()
                .skip(most)
                .findAny()
                .isPresent();
    }

    private void fetch(FetchRequest request, boolean newLease, Caller reply) {
        if (!request.getPlacesList().stream().allMatch(place -> ItemName.isWellFormed(place.getName()))) {
            throw new IllegalArgumentException("malformed layer or id");
        }
        Key start = request.getPlacesCount() == 0
                ? Key.FIRST
                : new Key(request.getPlaces(0).getCell(), 0);
        queue.submit(
                rangeFrom(start),
                new Holding(
                        reply.arrivedNanos(),
                        newLease,
                        (ranges, _, _, mayWait) -> fetches.read(request, ranges, mayWait)),
                reply);
    }

    /** It only chooses a lane of the queue, and so does without the lock. */
    private long rangeFrom(Key key) {
        Replica replica = replicas.ceiling(key);
        return replica == null ? 0 : replica.id();
    }

    /** As {@link Read}, with the ranges that it holds. */
    private interface GroundRead {
        Message.@Nullable Builder run(HeldRanges ranges, long nowNanos, long waitedNanos, boolean mayWait);
    }

    private final class Holding implements Read {
        private final long arrivedNanos;
        private final boolean newLease;
        private final GroundRead read;
        private int rounds;
        private boolean awaitsDisk;

        Holding(long arrivedNanos, boolean newLease, GroundRead read) {
            this.arrivedNanos = arrivedNanos;
            this.newLease = newLease;
            this.read = read;
        }

        @Override
        public Message.@Nullable Builder run(long nowNanos, long waitedNanos, boolean mayWait) {
            try (HeldRanges ranges = new HeldRanges(
                    services.layout(), services.calls().causalClock(), arrivedNanos, newLease, nowNanos, rounds)) {
                Message.Builder reply = read.run(ranges, nowNanos, waitedNanos, mayWait);
                Claim claim = ranges.claim(services.tokens());
                if (reply != null && !reply.hasFailure() && claim != null) {
                    reply.setLease(claim.toWire());
                }
                if (!ranges.awaited().isEmpty()) {
                    help.renew(ranges.awaited(), arrivedNanos);
                }
                awaitsDisk = reply == null && !ranges.wanted().isEmpty();
                if (awaitsDisk) {
                    rounds++;
                    help.fetch(ranges.wanted(), this);
                }
                return reply;
            }
        }

        @Override
        public boolean awaitsDisk() {
            return awaitsDisk;
        }
    }

    private Message.@Nullable Builder search(
            QueryRequest request,
            Area area,
            boolean forGrant,
            HeldRanges ranges,
            long nowNanos,
            long waitedNanos,
            boolean mayWait) {
        LeasedGround ground = new LeasedGround(replicas, request, area, forGrant, ranges);
        QueryReply.Builder reply = QueryReply.newBuilder();
        double radius = searcher.search(QueryRules.affordable(request, queue, nowNanos), area, ground, reply);
        if (hasOutlines(request, reply, ranges)) {
            // Only its attributes say how much of a row's value is an outline.
            if (request.getWithoutAttributes()) {
                QueryRequest whole =
                        request.toBuilder().setWithoutAttributes(false).build();
                ground = new LeasedGround(replicas, request, area, forGrant, ranges);
                radius = searcher.search(QueryRules.affordable(whole, queue, nowNanos), area, ground, reply.clear());
            }
            reply.setRowGroups(Outlines.asPoints(reply.getRowGroups(), !request.getWithoutAttributes()));
        }
        Area searched =
                area instanceof Vicinity near && radius < near.circle().radiusMeters() ? near.withRadius(radius) : area;
        ground.hidePages(reply, searched);
        long endNanos = services.loop().nanos();
        boolean oneInstant = ranges.isOneInstant(endNanos);
        if ((ranges.metOldLease() || !oneInstant) && mayWait) {
            return null;
        }
        if (!oneInstant) {
            return Wire.failed(Failure.Code.MISROUTED, "a lease ended during the search");
        }
        RestoreFence fence = ranges.fenceAgainst(request.getLayersList());
        // Who asks for no notes, as a watch and a count by cell do, goes on by the history. That hides no layer.
        boolean goesByHistory = request.getWindowMicros() == 0 || request.hasGridZoom();
        if (fence != null && (fence.onlyLayer().isEmpty() || request.getLayersCount() > 0 || goesByHistory)) {
            return Message.newBuilder().setFailure(fence.noReads());
        }
        Message.Builder refusal = request.getIndex() == 0 ? null : whyNoEntries(request.getIndex(), ranges);
        if (refusal != null) {
            return refusal;
        }
        boolean hasSome = reply.getAnsweredCount() > 0 || reply.hasGaveUpAtM();
        // A nearest search's rows may all be outdone by those on the disk, while any other's answer is final.
        int rounds = guessesItsReads(request) && waitedNanos < MAX_GUESSING_NANOS ? MAX_ROUNDS : 1;
        if (ground.needsDisk() && mayWait && (ranges.rounds() < rounds || !hasSome)) {
            ground.wantAbsent(Order.isNearest(request), allowance(request, ranges));
            return null;
        }
        for (int i = 0; i < reply.getGridCount(); i++) {
            Replica counted = requireNonNull(replicas.owning(
                    Wire.span(reply.getGridOrBuilder(i).getSpan()).start()));
            reply.getGridBuilder(i).setHistoryTime(counted.state().history().lastTime());
        }
        reply.setCold(ground.hasLeftSomeOut() && hasSome);
        reply.setLoading(ground.needsDisk() && queue.isWarming(nowNanos));
        reply.setWhyLeftOut(Strings.nullToEmpty(help.whyUnleased(ground.unleased())));

        if (reply.getPageFull()
                && request.getLimit() == 0
                && !request.getLaterPage()
                && !queue.hasRoomForLargeAnswer(nowNanos)) {
            return queue.refusal("no large answer is begun while others are behind");
        }
        // No note leads out of a whole answer, and looking for one costs more the longer the query has waited.
        boolean whole = request.getWindowMicros() == SOLE_WINDOW && !ground.metGap() && !reply.getPageFull();
        reply.setWhole(whole && request.getSpansCount() == 0 && !reply.hasGaveUpAtM());
        if (request.getWindowMicros() > 0 && !whole) {
            // A sole reply needs only the notes that are not complete, however long it has waited.
            long windowNanos =
                    request.getWindowMicros() * 1000 + (request.getWindowMicros() == SOLE_WINDOW ? 0 : waitedNanos);
            for (Replica replica : ranges.held()) {
                if (windowNanos > replica.retentionNanos() * USABLE_RETENTION) {
                    return Wire.failed(
                            Failure.Code.OUTLASTED,
                            "the query has run for longer than range " + replica.id() + " keeps its notes of moves");
                }
            }
            NoteSelection notes = new NoteSelection(request, searched, reply);
            ranges.held().forEach(replica -> notes.addFrom((GroundState) replica.state(), nowNanos - windowNanos));
            services.counters().add(NOTES_SENT, reply.getNotesCount());
            reply.setWindowMicros(windowNanos / 1000);
        }
        if (!reply.getPageFull() || Order.isNearest(request)) {
            ground.addHints(services.map(), searched, reply);
        }
        log.add(
                ranges.held(),
                area,
                endNanos - nowNanos,
                reply.getRowGroups().size(),
                request.getWindowMicros() > SOLE_WINDOW);
        services.counters().count(QUERIES);
        ranges.addTimes(reply);
        return services.clusterTime().tell(Message.newBuilder()).setQueryReply(reply.setLoad(queue.load()));
    }

    /** Null if each range that has been read serves the index. */
    private static Message.@Nullable Builder whyNoEntries(long number, HeldRanges ranges) {
        for (Replica replica : ranges.held()) {
            GroundState state = (GroundState) replica.state();
            WireIndex index = state.openIndex(number);
            if (index == null) {
                return Message.newBuilder()
                        .setQueryReply(QueryReply.newBuilder().setIndexClosed(true));
            }
            if (state.restoreFence().closes(index.getLayer())) {
                return Message.newBuilder().setFailure(state.restoreFence().noReads());
            }
        }
        return null;
    }

    private static boolean hasOutlines(QueryRequest request, QueryReply.Builder reply, HeldRanges ranges) {
        return ranges.mayHaveShapes()
                && !(request.getWithoutValues() && request.getWithoutAttributes())
                && RowGroup.hasAnyLayer(reply.getRowGroups(), ranges::mayHaveShapesOf);
    }

    private Message.@Nullable Builder lookUp(
            QueryRequest request, Area point, HeldRanges ranges, long nowNanos, boolean mayWait) {
        ShapeLookup lookup = new ShapeLookup(request, replicas, ranges);
        if (lookup.failure != null) {
            return Message.newBuilder().setFailure(lookup.failure);
        }
        if (lookup.replica == null || lookup.rows == null) {
            boolean waits = mayWait && (ranges.metOldLease() || !ranges.wanted().isEmpty());
            return waits ? null : Message.newBuilder().setFailure(notHere(lookup.key));
        }
        QueryReply.Builder reply = QueryReply.newBuilder()
                .setRowGroups(lookup.rows)
                .addAnswered(Wire.of(lookup.replica.span()))
                .setWhole(true);
        log.add(ranges.held(), point, services.loop().nanos() - nowNanos, lookup.rows.size(), false);
        services.counters().count(QUERIES);
        ranges.addTimes(reply);
        return services.clusterTime().tell(Message.newBuilder()).setQueryReply(reply.setLoad(queue.load()));
    }

    /** A nearest search begins with small reads. One that names its ground is past that, and reads a page's worth like any other. */
    private static boolean guessesItsReads(QueryRequest request) {
        return Order.isNearest(request) && request.getSpansCount() == 0;
    }

    /** How much to read from the disk this time: enough for the answer if most rows count, and more in each round. */
    private long allowance(QueryRequest request, HeldRanges ranges) {
        Replica first = ranges.held().getFirst();
        double wanted = !guessesItsReads(request)
                ? READ_PER_WANTED * Math.max(DEFAULT_PAGE_BYTES, request.getPageBytes())
                : READ_PER_WANTED
                        * request.getLimit()
                        * replicas.guide().bytesIn(first.span())
                        / (first.state().items() + 1.0);
        return Math.min(ColdPlan.mostRoundBytes(services.settings()), (long)
                (Math.max(1, wanted) * Math.pow(4, ranges.rounds())));
    }

    private Failure notHere(Key key) {
        String why = requireNonNullElse(help.whyUnleased(replicas.owning(key)), "the range is not on this server");
        Failure.Builder failure = Wire.failure(Failure.Code.MISROUTED, why).toBuilder();
        services.map().routes(new Span(key, Key.END), 1).forEach(route -> failure.addHints(route.hint()));
        return failure.build();
    }
}
