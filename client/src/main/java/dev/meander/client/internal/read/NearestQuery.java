package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.OpenGround.Division;
import dev.meander.client.internal.read.OpenGround.Piece;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;

/** The nearest N: starts at the centre, and asks further servers only while the shrunken circle meets their ground. */
final class NearestQuery extends Query {
    private static final double LEAF_SQUARE_METERS =
            4 * Math.PI * Geo.EARTH_RADIUS_METERS * Geo.EARTH_RADIUS_METERS / Key.FIRST_HOME.cell();
    /** A circle of this share of a range's width holds about 3% of its items, so usually N of even a rare layer. */
    private static final double FIRST_REACH = 0.1;

    private static final int REACH_GROWTH = 4;

    private final FirstRows nearest;
    private final Runnable onTooBig;

    /** Takes how far a server had come when it gave up. */
    private final DoubleConsumer onTooSparse;
    /** Until N are found, only ground this near is asked for: the circle itself may hold the whole cluster. */
    private double reachMeters;

    private boolean leftCentre;

    NearestQuery(
            Scope scope,
            Trace trace,
            SearchSpec search,
            FirstRows nearest,
            Runnable onEnd,
            Runnable onTooBig,
            DoubleConsumer onTooSparse) {

        super(scope, trace, search, nearest, onEnd);
        this.nearest = nearest;
        this.onTooBig = onTooBig;
        this.onTooSparse = onTooSparse;
    }

    @Override
    void askForOpenGround() {
        if (!leftCentre) {
            if (asks.stream().allMatch(ask -> ask.overdue)) {
                askAtCentre();
            }
        } else if (nearest.isFull()) {
            super.askForOpenGround();
        } else {
            askWithinReach();
        }
    }

    private void askAtCentre() {
        Route route = cluster.map.route(new Key(search.centre.cell(), 0));
        if (route == null) {
            stranded(null);
            return;
        }
        List<Piece> centre = firstPieces(route);
        if (nearest.area() instanceof ClippedCircle clipped
                && !clipped.meets(centre.get(0).spans().get(0))) {
            leftCentre = true;
            askWithinReach();
            return;
        }
        Peer peer =
                cluster.replicas.best(route, around(cluster, route, nearest.area()), this::isUsable, trace.servers());
        if (peer == null) {
            stranded(route);
        } else {
            send(peer, centre, false, true);
        }
    }

    @Override
    List<Piece> firstPieces(Route centre) {
        reachMeters = firstReachMeters(centre);
        long cell = search.centre.cell();
        return List.of(new Piece(
                centre, List.of(new Span(new Key(cell, 0), new Key(cell + 1, 0)).intersect(centre.span()))));
    }

    private static double firstReachMeters(Route centre) {
        double cells = centre.span().end().cell() - centre.span().start().cell();
        return Math.max(1, FIRST_REACH * Math.sqrt(cells * LEAF_SQUARE_METERS));
    }

    /** Whether every server holds this range, and so most likely all others. */
    static boolean isEverywhere(Cluster cluster, Route route) {
        return cluster.map.serverCount() <= route.range().getMembers().getVotersCount();
    }

    /** The ground that the search is likely to need. It cannot favour a server where all of them hold the centre's range. */
    static List<Piece> around(Cluster cluster, Route centre, Vicinity area) {
        if (isEverywhere(cluster, centre)) {
            return List.of();
        }
        Area near =
                area.withRadius(Math.min(firstReachMeters(centre), area.circle().radiusMeters()));
        return new OpenGround(near)
                .divide(near.covering(), cluster.map, span -> true, 16)
                .pieces();
    }

    /** Asks without spans: a server stops at its own Nth item, however much ground it holds. */
    private void askWithinReach() {
        Circle circle = nearest.area().circle();
        for (; ; reachMeters *= REACH_GROWTH) {
            Area reach = nearest.area().withRadius(Math.min(reachMeters, circle.radiusMeters()));
            if (!within(ground.spans(), reach).isEmpty()) {
                long timely = asks.stream().filter(ask -> !ask.overdue).count();
                Division division = divide(within(unclaimed(), reach), MAX_PIECES);
                if (timely > 0 || !division.pieces().isEmpty() || division.unmapped()) {
                    askUnlessBusy(division, timely);
                    return;
                }
            }
            if (reachMeters >= circle.radiusMeters()) {
                super.askForOpenGround();
                return;
            }
        }
    }

    /** A server that has been asked answers for more than it was chosen for, so it is not asked twice at once. */
    private void askUnlessBusy(Division division, long timely) {
        if (timely == 0 || asks.size() > timely) {
            askFewest(division, MAX_ASKS - (int) timely, false);
        }
    }

    private static List<Span> within(List<Span> spans, Area reach) {
        List<Span> near = new ArrayList<>();
        for (Span covered : reach.covering()) {
            for (Span span : spans) {
                if (span.overlaps(covered) && reach.meets(span.intersect(covered))) {
                    near.add(span.intersect(covered));
                }
            }
        }
        return near;
    }

    @Override
    QueryRequest.Builder request() {
        return super.request().setLimit(search.limit);
    }

    @Override
    void received(Ask ask, Message message) {
        if (message.getQueryReply().hasGaveUpAtM()) {
            end();
            onTooSparse.accept(message.getQueryReply().getGaveUpAtM());
        } else if ((search.values || search.attributes)
                && message.getQueryReply().getPageFull()) {
            end();
            onTooBig.run();
        } else {
            super.received(ask, message);
        }
    }

    @Override
    boolean merge(List<Chunk> chunks, boolean mayRepeat, boolean first, boolean onlyIfWhole) {
        nearest.add(chunks, mayRepeat, false);
        narrow();
        boolean whole = ground.closeMisses(nearest.area());
        if (onlyIfWhole && !whole) {
            nearest.clear();
            return false;
        }
        leftCentre = true;
        if (whole) {
            for (Span span : nearest.area().covering()) {
                cluster.map.routes(span).forEach(trace::visited);
            }
        }
        return true;
    }
}
