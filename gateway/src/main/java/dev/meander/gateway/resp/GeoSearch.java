package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.meander.client.Answer;
import dev.meander.client.Cursor;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.geo.Geo;
import dev.meander.protocol.KeySort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link GeoQuery}: searches a circle that holds its shape, and keeps what Redis's geometry puts inside.
 * A reply starts with its length, so the matches are gathered before any is sent.
 */
final class GeoSearch {
    private static final int MAX_MATCHES = 1_000_000;
    /** Past this many, as in a long thin box, reading the whole shape is likely to be cheaper. */
    private static final int MAX_NEIGHBOURS = 100_000;
    /** Extra neighbours to ask for, since snapping may reorder those that are nearly tied. */
    private static final int SPARE_NEIGHBOURS = 4;
    /** Bounds the search for ties, which on a pile of items would otherwise read the pile. */
    private static final int MAX_SPARE_FOR_TIES = 64;

    @SuppressWarnings("ArrayRecordComponent")
    private record Match(byte[] id, Point point, double meters) {}

    /** Redis meets tied members in the order of its sorted set. */
    private static final Comparator<Match> TIES = Comparator.<Match>comparingLong(match -> match.point.score())
            .thenComparing(Match::id, Arrays::compareUnsigned);

    private static final Comparator<Match> NEAREST =
            (a, b) -> a.meters != b.meters ? Double.compare(a.meters, b.meters) : TIES.compare(a, b);
    private static final Comparator<Match> FARTHEST =
            (a, b) -> a.meters != b.meters ? Double.compare(b.meters, a.meters) : TIES.compare(a, b);

    private final RespConnection connection;
    private final GeoQuery query;
    private final Point centre;
    /** The member at the centre, as it was read. It stands in for what the search finds of it, since it may have moved. */
    private final @Nullable Match own;

    private final List<Match> matches = new ArrayList<>();
    private long heldBytes;

    private GeoSearch(RespConnection connection, GeoQuery query, Point centre) {
        this.connection = connection;
        this.query = query;
        this.centre = centre;
        this.own = query.member == null ? null : new Match(query.member.getBytes(UTF_8), centre, 0);
    }

    static CompletableFuture<Reply> run(RespConnection connection, Arguments arguments) {
        GeoQuery query = new GeoQuery(arguments);
        if (query.centre != null) {
            return new GeoSearch(connection, query, query.centre).run();
        }
        return aroundMember(connection, query, () -> withoutCentre(connection, query));
    }

    private static CompletableFuture<Reply> aroundMember(
            RespConnection connection, GeoQuery query, Supplier<CompletableFuture<Reply>> ifMissing) {
        return ReadCommands.locate(connection, query.layer, requireNonNull(query.member))
                .thenCompose(centre ->
                        centre.isPresent() ? new GeoSearch(connection, query, centre.get()).run() : ifMissing.get());
    }

    /** To Redis a missing member is an error, unless the whole key is missing. Both may have been added since the member was read. */
    private static CompletableFuture<Reply> withoutCentre(RespConnection connection, GeoQuery query) {
        return connection
                .client()
                .search(ReadCommands.everywhere(query.layer).nearest(1))
                .thenCompose(answer -> {
                    Cursor row = answer.cursor();
                    if (!row.next()) {
                        return completedFuture(Reply.array(List.of()));
                    }
                    if (row.id().equals(query.member)) {
                        return new GeoSearch(connection, query, Point.snapped(row.lat(), row.lon())).run();
                    }
                    return aroundMember(
                            connection, query, () -> failedFuture(invalid("could not decode requested zset member")));
                });
    }

    private CompletableFuture<Reply> run() {
        boolean nearest = query.count > 0
                && query.count <= MAX_NEIGHBOURS
                && (query.any || query.order == GeoQuery.Order.NEAREST_FIRST);
        return connection
                .worker
                .reads()
                .run(
                        connection.client().grant(),
                        () -> nearest ? gatherNearest(query.count + SPARE_NEIGHBOURS) : gatherAll(),
                        done -> heldBytes)
                .whenComplete((done, thrown) -> connection.release(heldBytes))
                .thenApply(done -> this::write);
    }

    /** Asks for more neighbours until those that it has not seen cannot be among the best. */
    private CompletableFuture<Void> gatherNearest(int limit) {
        if (limit > MAX_NEIGHBOURS) {
            return gatherAll();
        }
        startOver();
        return connection
                .client()
                .search(bare(query.circleAround(centre)).nearest(limit))
                .thenComposeAsync(
                        answer -> {
                            double farthest = gather(answer) * Point.EARTH_RADIUS_METERS / Geo.EARTH_RADIUS_METERS;
                            trim(NEAREST);
                            boolean settled = matches.size() == query.count
                                    && (query.any
                                            || limit - query.count >= MAX_SPARE_FOR_TIES
                                            || matches.getLast().meters < farthest - Point.SNAP_METERS);
                            if (settled || answer.size() < limit) {
                                return completedFuture(null);
                            }
                            return gatherNearest(Math.max(2 * limit, query.count + MAX_SPARE_FOR_TIES));
                        },
                        encoder());
    }

    private CompletableFuture<Void> gatherAll() {
        startOver();
        Pages<Answer> pages = connection.client().stream(bare(query.areaAround(centre)));
        return gatherRest(pages).whenComplete((done, thrown) -> pages.close());
    }

    private CompletableFuture<Void> gatherRest(Pages<Answer> pages) {
        return pages.next()
                .thenCompose(page -> page.isEmpty()
                        ? completedFuture(null)
                        : CompletableFuture.runAsync(() -> gatherPage(page.get()), encoder())
                                .thenCompose(_ -> gatherRest(pages)));
    }

    private void gatherPage(Answer page) {
        if (!connection.channel.isActive()) {
            throw new MeanderException(ErrorCode.UNAVAILABLE, "the caller has gone");
        }
        gather(page);
        if (query.count > 0 && matches.size() / 2 > query.count) {
            trim(order());
        }
    }

    private Executor encoder() {
        return connection.worker.encoding().forGrant(connection.client().grant());
    }

    private void startOver() {
        matches.clear();
        if (own != null) {
            matches.add(own);
        }
    }

    /** Returns the distance of the last row, as the cluster measures it. */
    private double gather(Answer answer) {
        double last = 0;
        long idBytes = 0;
        double centreCos = Math.cos(Math.toRadians(centre.lat()));
        for (Cursor row = answer.cursor(); row.next(); ) {
            Point point = Point.snapped(row.lat(), row.lon());
            double meters = centre.metersTo(point, centreCos);
            if (query.contains(centre, point, meters)) {
                byte[] id = new byte[row.idLength()];
                row.copyId(id);
                if (own == null || !Arrays.equals(id, own.id)) {
                    matches.add(new Match(id, point, meters));
                }
            }
            idBytes += row.idLength();
            last = query.count > 0 ? row.distanceMeters() : 0;
        }
        if (query.count > 0 && matches.size() > MAX_MATCHES) {
            trim(order());
        }
        if (matches.size() > MAX_MATCHES) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE,
                    "a reply is limited to " + MAX_MATCHES + " members; use COUNT, or HTTP, which streams");
        }
        long needed = matches.size() * (Reply.MEMBER_BYTES + 2 * idBytes / Math.max(1, answer.size()));
        if (needed > heldBytes) {
            connection.reserve(needed - heldBytes);
            heldBytes = needed;
        }
        return last;
    }

    private Search bare(Search area) {
        return area.layers(query.layer).withoutValues().withoutFields();
    }

    private Comparator<Match> order() {
        return query.order == GeoQuery.Order.FARTHEST_FIRST ? FARTHEST : NEAREST;
    }

    private void trim(Comparator<Match> order) {
        KeySort.sort(matches, order.equals(FARTHEST) ? match -> -match.meters : Match::meters, order);
        if (query.count > 0 && matches.size() > query.count) {
            matches.subList(query.count, matches.size()).clear();
        }
    }

    private void write(ReplyWriter out) {
        if (query.order != GeoQuery.Order.NONE || query.count > 0) {
            trim(order());
        }
        int extras = (query.withDistance ? 1 : 0) + (query.withHash ? 1 : 0) + (query.withPoint ? 1 : 0);
        out.array(matches.size());
        for (Match match : matches) {
            if (extras > 0) {
                out.array(1 + extras);
            }
            out.bulk(match.id);
            if (query.withDistance) {
                out.distance(match.meters / query.unit);
            }
            if (query.withHash) {
                out.integer(match.point.score());
            }
            if (query.withPoint) {
                out.point(match.point);
            }
        }
    }
}
