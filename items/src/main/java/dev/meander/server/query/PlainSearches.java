package dev.meander.server.query;

import static dev.meander.server.base.Counters.Event.QUERIES;

import com.google.protobuf.ByteString;
import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.index.Found;
import dev.meander.index.Search;
import dev.meander.index.Searcher;
import dev.meander.protocol.CausalClock;
import dev.meander.protocol.FlatReply;
import dev.meander.protocol.FlatRequest;
import dev.meander.protocol.Link;
import dev.meander.protocol.Order;
import dev.meander.protocol.WholeAnswer;
import dev.meander.server.base.ClusterTime;
import dev.meander.server.base.ServerStage;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.QueryRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the usual search: one whose ground is all here, in memory and leased, and whose rows fit one page. Such an answer
 * needs no notes, no hints and no wait, so its rows go from the blocks straight into the link's buffer. It takes its leases and
 * locks as {@link QueryService} does, and leaves every other case to that. For one thread.
 */
public final class PlainSearches {
    private static final Logger LOG = LoggerFactory.getLogger(PlainSearches.class);

    private final Services services;
    private final Replicas replicas;
    private final ReadQueue queue;
    private final ReadLog log;
    private final Searcher searcher;
    private final BooleanSupplier shedsCrowd;

    /** {@code shedsCrowd}: whether some range's reads are being refused as they arrive. */
    PlainSearches(
            Services services,
            Replicas replicas,
            ReadQueue queue,
            ReadLog log,
            Searcher searcher,
            BooleanSupplier shedsCrowd) {
        this.shedsCrowd = shedsCrowd;
        this.services = services;
        this.replicas = replicas;
        this.queue = queue;
        this.log = log;
        this.searcher = searcher;
    }

    /** Returns the bytes of the rows that it has sent. If that is negative, this is not the usual case, and it has done nothing. */
    public int answer(QueryRequest request, Link link, FlatReply.Header header, long arrivedNanos, long nowNanos) {
        if (!FlatRequest.isPlain(request) || !link.writable() || shedsCrowd.getAsBoolean()) {
            return -1;
        }
        try {
            return request.getContaining()
                    ? lookUp(request, link, header, arrivedNanos, nowNanos)
                    : search(request, link, header, arrivedNanos, nowNanos);
        } catch (IllegalArgumentException invalid) {
            // The general path finds the same fault, and words the refusal.
            return -1;
        } catch (RuntimeException | StackOverflowError bug) {
            // A read changes nothing, so the server is as sound as before.
            LOG.error("a plain search failed", bug);
            return -1;
        }
    }

    private int search(QueryRequest request, Link link, FlatReply.Header header, long arrivedNanos, long nowNanos) {
        Area area = QueryRules.checkedArea(request);
        // Made under the locks, it could keep the loop waiting.
        List<Span> covering = Order.isNearest(request) ? List.of() : area.quickCovering(this::spanOwning);
        CausalClock clock = services.calls().causalClock();
        ByteBuffer frame;
        int rowBytes;
        long copiedNanos;
        try (HeldRanges ranges = new HeldRanges(services.layout(), clock, arrivedNanos, false, nowNanos, 0)) {
            LeasedGround ground = new LeasedGround(replicas, request, area, false, ranges);
            Found found =
                    searcher.find(Search.of(QueryRules.affordable(request, queue, nowNanos), area), ground, covering);
            long searchedNanos = services.loop().nanos();
            if (found.pageFull()
                    || found.gaveUp()
                    || hasOutlines(request, found, ranges)
                    || ground.metGap()
                    || !ranges.awaited().isEmpty()
                    || !ranges.isOneInstant(searchedNanos)
                    || ranges.fenceAgainst(request.getLayersList()) != null) {
                return -1;
            }
            rowBytes = found.mostBytes();
            frame = describe(
                            header.afterSearch(
                                    clock.mostAt(searchedNanos), nowNanos - arrivedNanos, searchedNanos - nowNanos),
                            ranges,
                            found.mayRepeat())
                    .beginOn(link, rowBytes);
            found.copyTo(frame);
            copiedNanos = services.loop().nanos();
            log.add(ranges.held(), area, copiedNanos - nowNanos, rowBytes, false);
        }
        link.endFlat(frame);
        services.counters().count(QUERIES);
        services.counters().stages.record(ServerStage.READ_QUEUE, nowNanos - arrivedNanos);
        services.counters().stages.record(ServerStage.READ_SEARCH, copiedNanos - nowNanos);
        services.counters()
                .stages
                .record(ServerStage.READ_ENCODE, services.loop().nanos() - copiedNanos);
        return rowBytes;
    }

    private @Nullable Span spanOwning(Key key) {
        Replica owner = replicas.owning(key);
        return owner == null ? null : owner.span();
    }

    /** The general path takes them out. */
    private static boolean hasOutlines(QueryRequest request, Found found, HeldRanges ranges) {
        return ranges.mayHaveShapes()
                && !(request.getWithoutValues() && request.getWithoutAttributes())
                && found.hasAnyLayer(ranges::mayHaveShapesOf);
    }

    private int lookUp(QueryRequest request, Link link, FlatReply.Header header, long arrivedNanos, long nowNanos) {
        Area point = QueryRules.checkedArea(request);
        CausalClock clock = services.calls().causalClock();
        ByteBuffer frame;
        ByteString rows;
        try (HeldRanges ranges = new HeldRanges(services.layout(), clock, arrivedNanos, false, nowNanos, 0)) {
            rows = new ShapeLookup(request, replicas, ranges).rows;
            if (rows == null || rows.size() > Searcher.DEFAULT_PAGE_BYTES) {
                return -1;
            }
            long searchedNanos = services.loop().nanos();
            frame = describe(
                            header.afterSearch(
                                    clock.mostAt(searchedNanos), nowNanos - arrivedNanos, searchedNanos - nowNanos),
                            ranges,
                            false)
                    .beginOn(link, rows.size());
            log.add(ranges.held(), point, searchedNanos - nowNanos, rows.size(), false);
        }
        rows.copyTo(frame);
        link.endFlat(frame);
        services.counters().count(QUERIES);
        return rows.size();
    }

    private WholeAnswer describe(FlatReply.Header header, HeldRanges ranges, boolean mayRepeat) {
        ClusterTime.Told time = services.clusterTime().tell();
        return new WholeAnswer(
                header,
                queue.load(),
                time.millis(),
                time.isGuessed(),
                ranges.readAtNanos(),
                spansOf(ranges.held()),
                ranges.claim(services.tokens()),
                mayRepeat,
                ByteString.EMPTY);
    }

    /** A whole answer leaves out no match anywhere. So it names whole ranges, which show a grant nothing of their pages. */
    private static List<Span> spansOf(List<Replica> held) {
        List<Span> spans = new ArrayList<>(held.size());
        for (int i = 0; i < held.size(); i++) {
            spans.add(held.get(i).span());
        }
        spans.sort(Comparator.comparing(Span::start));
        return spans;
    }
}
