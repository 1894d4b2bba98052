package dev.meander.protocol;

import com.google.common.collect.Iterables;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.wire.MapReply;
import dev.meander.wire.MapRequest;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one process has heard of the ranges and servers. Hints may come in any order: each key keeps the newest
 * descriptor that ever covered it. Every change gets a position, so others can ask for only what is new.
 */
public final class ClusterMap {
    private static final int PAGE = 2000;

    /** The part of a range's span that no newer descriptor is known to cover. */
    public record Route(Span span, RangeHint hint, long position) {
        public RangeDescriptor range() {
            return hint.getRange();
        }
    }

    private record Listed(Server server, long position) {}

    private final long feed;
    private final TreeMap<Key, Route> routes = new TreeMap<>();
    private final Map<Long, Listed> servers = new LinkedHashMap<>();
    /** Each route's hint and each server, by the position of its last change. */
    private final TreeMap<Long, Object> changes = new TreeMap<>();

    private long position;
    private int serverCount;
    private Failover failover = Failover.UNKNOWN;

    /** {@code feed} is random: it tells this map's positions from any other's. */
    public ClusterMap(long feed) {
        this.feed = feed;
    }

    /** Rises with every change. */
    public long position() {
        return position;
    }

    public Failover failover() {
        return failover;
    }

    /** A server has this from its settings, and a client from a server. */
    public void setElectionMs(int electionMs) {
        failover = new Failover(electionMs, failover.leaseMs());
    }

    public @Nullable Route route(Key key) {
        Map.Entry<Key, Route> entry = routes.floorEntry(key);
        return entry != null && entry.getValue().span.contains(key) ? entry.getValue() : null;
    }

    /** The routes that overlap the span, in order; there may be gaps. A view, not to be kept or changed. */
    public Collection<Route> routes(Span span) {
        Route first = route(span.start());
        return routes.subMap(first == null ? span.start() : first.span.start(), span.end())
                .values();
    }

    /** The first so many of {@link #routes}. The only method that other threads than the map's own may call. */
    public synchronized List<Route> copyRoutes(Span span, int most) {
        List<Route> copy = new ArrayList<>();
        Iterables.limit(routes(span), most).forEach(copy::add);
        return copy;
    }

    public @Nullable Server server(long node) {
        Listed listed = servers.get(node);
        return listed == null ? null : listed.server;
    }

    public List<Server> servers() {
        return servers.values().stream().map(Listed::server).toList();
    }

    /** Those that have changed after this position. */
    public List<Server> serversSince(long since) {
        return changes.tailMap(since, false).values().stream()
                .filter(Server.class::isInstance)
                .map(Server.class::cast)
                .toList();
    }

    /** Without those that are gone. */
    public int serverCount() {
        return serverCount;
    }

    public void learn(Server server) {
        Listed old = servers.get(server.getId());
        if (old == null || old.server.getRevision() < server.getRevision()) {
            if (old != null) {
                changes.remove(old.position);
                serverCount -= old.server.getState() == Server.State.GONE ? 0 : 1;
            }
            serverCount += server.getState() == Server.State.GONE ? 0 : 1;
            servers.put(server.getId(), new Listed(server, ++position));
            changes.put(position, server);
        }
    }

    public void learn(RangeHint hint) {
        Span span = Wire.span(hint.getRange());
        if (!span.isEmpty() && !isKnown(span, hint)) {
            learn(span, hint);
        }
    }

    private synchronized void learn(Span span, RangeHint hint) {
        if (hint.getRange().getLeaseMs() > failover.leaseMs()) {
            failover = new Failover(failover.electionMs(), hint.getRange().getLeaseMs());
        }
        Key from = span.start();
        RangeHint best = hint;
        List<Span> won = new ArrayList<>();
        for (Route old : List.copyOf(routes(span))) {
            long ahead = hint.getRange().getGeneration() - old.range().getGeneration();
            boolean sameRange = old.range().getId() == hint.getRange().getId();
            boolean newerLeader = sameRange
                    && hint.getLeader() != 0
                    && (hint.getTerm() > old.hint.getTerm() || old.hint.getLeader() == 0);
            if (ahead > 0) {
                if (sameRange && !newerLeader) {
                    best = withLeaderOf(old.hint, hint);
                }
                remove(old);
                add(new Span(old.span.start(), span.start()), old.hint);
                add(new Span(span.end(), old.span.end()), old.hint);
            } else {
                if (newerLeader) {
                    remove(old);
                    add(old.span, withLeaderOf(hint, old.hint));
                }
                won.add(new Span(from, old.span.start()));
                from = old.span.end();
            }
        }
        won.add(new Span(from, span.end()));
        for (Span part : won) {
            add(part, best);
        }
    }

    public void learn(MapReply reply) {
        reply.getServersList().forEach(this::learn);
        reply.getRangesList().forEach(this::learn);
    }

    /** Whether every ground and home key has a route. */
    public boolean isWhole() {
        Key reached = Key.FIRST;
        for (Route route : routes.values()) {
            if (route.span.start().equals(reached)) {
                reached = route.span.end();
            }
        }
        return !reached.isBefore(Key.CONTROL);
    }

    /** Its routes that have a newer descriptor than the other has for some of their keys. */
    public List<Route> routesAheadOf(ClusterMap other) {
        return routes.values().stream()
                .filter(own -> other.routes(own.span).stream()
                        .anyMatch(theirs ->
                                own.range().getGeneration() > theirs.range().getGeneration()))
                .toList();
    }

    /** Forgets all that it has heard, and takes the other's word. Positions go on rising. */
    public synchronized void replaceWith(ClusterMap other) {
        routes.clear();
        servers.clear();
        changes.clear();
        serverCount = 0;
        other.servers().forEach(this::learn);
        other.routes.values().forEach(route -> add(route.span, route.hint));
    }

    public MapReply changesSince(MapRequest request) {
        MapReply.Builder reply =
                MapReply.newBuilder().setFeed(feed).setPosition(position).setElectionMs(failover.electionMs());
        if (request.hasOnlyKey()) {
            Route route = route(Wire.key(request.getOnlyKey()));
            return (route == null ? reply : reply.addRanges(route.hint)).build();
        }
        long since = request.getFeed() == feed ? request.getPosition() : 0;
        for (Map.Entry<Long, Object> change : changes.tailMap(since, false).entrySet()) {
            if (change.getValue() instanceof Server server) {
                reply.addServers(server);
            } else {
                reply.addRanges((RangeHint) change.getValue());
            }
            if (reply.getRangesCount() == PAGE) {
                return reply.setPosition(change.getKey()).setMore(true).build();
            }
        }
        return reply.build();
    }

    /** The usual case, since each change is heard from several peers. */
    private boolean isKnown(Span span, RangeHint hint) {
        Route known = routes.get(span.start());
        return known != null
                && known.span.equals(span)
                && known.range().getGeneration() >= hint.getRange().getGeneration()
                && (hint.getLeader() == 0 || (known.hint.getLeader() != 0 && known.hint.getTerm() >= hint.getTerm()));
    }

    private static RangeHint withLeaderOf(RangeHint source, RangeHint hint) {
        return hint.toBuilder()
                .setLeader(source.getLeader())
                .setTerm(source.getTerm())
                .build();
    }

    private void add(Span span, RangeHint hint) {
        if (!span.isEmpty()) {
            routes.put(span.start(), new Route(span, hint, ++position));
            changes.put(position, hint);
        }
    }

    private void remove(Route route) {
        routes.remove(route.span.start());
        changes.remove(route.position);
    }
}
