package dev.meander.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.wire.MapReply;
import dev.meander.wire.MapRequest;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.Server;
import dev.meander.wire.WireKey;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one process has heard of the ranges and servers. Hints may come in any order: each key keeps the newest
 * descriptor that ever covered it. Every change gets a position, so others can ask for only what is new.
 *
 * <p>Any thread may use it. Looking up a route or a server takes no lock.
 */
public final class ClusterMap {
    /** A request's further wanted keys are ignored. */
    public static final int MAX_WANTED_KEYS = 32;

    /** About a millisecond of work at each end. */
    private static final int PAGE = 500;

    /** For a client that cannot begin before it has the page, and whose code is not compiled yet. */
    private static final int SHORT_PAGE = 16;

    /** A search that needs one range often needs the next few. */
    private static final int ROUTES_PER_WANTED_KEY = 8;

    /** The hints of all other routes are kept encoded, in a quarter of the memory. */
    private static final int MAX_DECODED = 2048;

    /** The part of a range's span that no newer descriptor is known to cover. Immutable. */
    public final class Route extends MapLog.Entry {
        private final Span span;
        private final long id;
        private final long generation;
        private final long leader;
        private final long term;
        private volatile @Nullable RangeHint decoded;
        /** Set before {@link #decoded} is first cleared. */
        private byte @Nullable [] encoded;

        private Route(Span span, RangeHint hint, long position) {
            super(position);
            this.span = span;
            this.id = hint.getRange().getId();
            this.generation = hint.getRange().getGeneration();
            this.leader = hint.getLeader();
            this.term = hint.getTerm();
            this.decoded = hint;
        }

        public Span span() {
            return span;
        }

        public long position() {
            return position;
        }

        /** Of the range. Like the next two, it never has to decode the hint. */
        public long id() {
            return id;
        }

        public long generation() {
            return generation;
        }

        public long leader() {
            return leader;
        }

        public RangeDescriptor range() {
            return hint().getRange();
        }

        public RangeHint hint() {
            RangeHint hint = decoded;
            if (hint == null) {
                hint = peek();
                decoded = hint;
                cache();
            }
            return hint;
        }

        /** As {@link #hint}, for a pass over many routes, which must not push out those that are in use. */
        public RangeHint peek() {
            RangeHint hint = decoded;
            try {
                return hint != null ? hint : RangeHint.parseFrom(requireNonNull(encoded));
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void cache() {
            synchronized (cached) {
                cached.add(this);
                if (cached.size() > MAX_DECODED) {
                    cached.remove().encode();
                }
            }
        }

        private void encode() {
            if (!removed) {
                encoded = encoded != null ? encoded : peek().toByteArray();
                decoded = null;
            }
        }
    }

    private static final class Listed extends MapLog.Entry {
        final Server server;

        Listed(Server server, long position) {
            super(position);
            this.server = server;
        }
    }

    private final long feed;
    private final Consumer<Key> onMiss;
    private final Queue<Route> cached = new ArrayDeque<>();
    private final MapLog log = new MapLog();
    private final Map<Long, Listed> servers = new ConcurrentHashMap<>();
    /** In the order in which they were first heard of. */
    private final Set<Long> nodes = new LinkedHashSet<>();

    /** For each node that has been asked about. */
    private final Map<Long, Set<Route>> routesByNode = new HashMap<>();

    private @Nullable ReplicaCounts replicaCounts;
    private volatile RouteTree routes = RouteTree.EMPTY;
    private volatile @Nullable List<Server> serverList;
    /** Every key before this has a route. */
    private Key covered = Key.FIRST;

    private long position;
    private volatile int serverCount;
    private volatile Failover failover = Failover.UNKNOWN;

    /** {@code feed} is random: it tells this map's positions from any other's. */
    public ClusterMap(long feed) {
        this(feed, key -> {});
    }

    /** {@code onMiss} is given each key for which {@link #route} finds nothing, on the thread that asked. */
    public ClusterMap(long feed, Consumer<Key> onMiss) {
        this.feed = feed;
        this.onMiss = onMiss;
    }

    /** Rises with every change. */
    public synchronized long position() {
        return position;
    }

    public Failover failover() {
        return failover;
    }

    /** A server has this from its settings, and a client from a server. */
    public synchronized void setElectionMs(int electionMs) {
        failover = new Failover(electionMs, failover.leaseMs());
    }

    public @Nullable Route route(Key key) {
        Route route = routes.containing(key);
        if (route == null) {
            onMiss.accept(key);
        }
        return route;
    }

    /** The routes that overlap the span at one instant, in order; there may be gaps. */
    public List<Route> routes(Span span) {
        return routes(span, Integer.MAX_VALUE);
    }

    /** The first so many of them. */
    public List<Route> routes(Span span, int most) {
        return routes.overlapping(span, most);
    }

    /** Those of ranges with a replica on this node. Only the first call for a node scans the map. */
    public synchronized List<Route> routesOn(long node) {
        if (!routesByNode.containsKey(node)) {
            Set<Route> found = new LinkedHashSet<>(routes(Span.ALL));
            found.removeIf(route -> Wire.replicaOn(route.peek().getRange(), node) == 0);
            routesByNode.put(node, found);
        }
        return List.copyOf(routesByNode.get(node));
    }

    /** For the thread that changes the map. Only the first call scans it. */
    public synchronized ReplicaCounts replicaCounts() {
        if (replicaCounts == null) {
            ReplicaCounts counts = new ReplicaCounts();
            routes(Span.ALL).forEach(route -> counts.add(route.peek().getRange(), 1));
            replicaCounts = counts;
        }
        return replicaCounts;
    }

    public @Nullable Server server(long node) {
        Listed listed = servers.get(node);
        return listed == null ? null : listed.server;
    }

    /** Immutable, and the very same list until a server changes. */
    public List<Server> servers() {
        List<Server> list = serverList;
        return list != null ? list : listServers();
    }

    private synchronized List<Server> listServers() {
        List<Server> list =
                nodes.stream().map(this::server).filter(Objects::nonNull).toList();
        serverList = list;
        return list;
    }

    /** Those that have changed after this position. */
    public synchronized List<Server> serversSince(long since) {
        List<Server> changed = new ArrayList<>();
        Iterables.filter(log.after(since), Listed.class).forEach(listed -> changed.add(listed.server));
        return changed;
    }

    /** Likewise. */
    public synchronized List<Route> routesSince(long since) {
        return ImmutableList.copyOf(Iterables.filter(log.after(since), Route.class));
    }

    /** Without those that are gone. */
    public int serverCount() {
        return serverCount;
    }

    public synchronized void learn(Server server) {
        Listed old = servers.get(server.getId());
        if (old != null && old.server.getRevision() >= server.getRevision()) {
            return;
        }
        int count = serverCount + (server.getState() == Server.State.GONE ? 0 : 1);
        Listed listed = new Listed(server, ++position);
        log.add(listed);
        nodes.add(server.getId());
        servers.put(server.getId(), listed);
        serverList = null;
        if (old != null) {
            log.remove(old);
            count -= old.server.getState() == Server.State.GONE ? 0 : 1;
        }
        serverCount = count;
    }

    public void learn(RangeHint hint) {
        Span span = Wire.span(hint.getRange());
        if (!span.isEmpty() && !isKnown(span, hint.getRange().getGeneration(), hint.getLeader(), hint.getTerm())) {
            learn(span, hint);
        }
    }

    /** Takes a route of another map. */
    public void learn(Route route) {
        if (!isKnown(route.span, route.generation, route.leader, route.term)) {
            learn(route.peek());
        }
    }

    private synchronized void learn(Span span, RangeHint hint) {
        if (hint.getRange().getLeaseMs() > failover.leaseMs()) {
            failover = new Failover(failover.electionMs(), hint.getRange().getLeaseMs());
        }
        // Readers see the result, and no step towards it.
        RouteTree next = routes;
        Key from = span.start();
        RangeHint best = hint;
        List<Span> won = new ArrayList<>();
        for (Route old : routes(span)) {
            boolean sameRange = old.id == hint.getRange().getId();
            boolean newerLeader = sameRange && hint.getLeader() != 0 && (hint.getTerm() > old.term || old.leader == 0);
            if (hint.getRange().getGeneration() > old.generation) {
                if (sameRange && !newerLeader) {
                    best = withLeader(hint, old.leader, old.term);
                }
                RangeHint was = old.peek();
                next = remove(next, old, was);
                next = add(next, new Span(old.span.start(), span.start()), was);
                next = add(next, new Span(span.end(), old.span.end()), was);
            } else {
                if (newerLeader) {
                    RangeHint was = old.peek();
                    next = remove(next, old, was);
                    next = add(next, old.span, withLeader(was, hint.getLeader(), hint.getTerm()));
                }
                won.add(new Span(from, old.span.start()));
                from = old.span.end();
            }
        }
        won.add(new Span(from, span.end()));
        for (Span part : won) {
            next = add(next, part, best);
        }
        routes = next;
    }

    public void learn(MapReply reply) {
        reply.getServersList().forEach(this::learn);
        reply.getRangesList().forEach(this::learn);
    }

    /** Whether every ground and home key has a route. */
    public boolean isWhole() {
        return coversUpTo(Key.CONTROL);
    }

    /** Whether every key before this one has a route. A key never loses its route, so each is looked at once. */
    public synchronized boolean coversUpTo(Key end) {
        for (Route route; (route = routes.containing(covered)) != null; ) {
            covered = route.span.end();
        }
        return !covered.isBefore(end);
    }

    /** Its routes that have a newer descriptor than the other has for some of their keys. */
    public List<Route> routesAheadOf(ClusterMap other) {
        return routes(Span.ALL).stream()
                .filter(own -> other.routes(own.span).stream().anyMatch(theirs -> own.generation > theirs.generation))
                .toList();
    }

    /** Forgets all that it has heard, and takes the other's word. Positions go on rising. */
    public synchronized void replaceWith(ClusterMap other) {
        nodes.clear();
        servers.clear();
        serverList = null;
        serverCount = 0;
        log.clear();
        routesByNode.clear();
        replicaCounts = null;
        covered = Key.FIRST;
        other.servers().forEach(this::learn);
        RouteTree next = RouteTree.EMPTY;
        for (Route route : other.routes(Span.ALL)) {
            next = add(next, route.span, route.peek());
        }
        routes = next;
    }

    public synchronized MapReply changesSince(MapRequest request) {
        MapReply.Builder reply =
                MapReply.newBuilder().setFeed(feed).setPosition(position).setElectionMs(failover.electionMs());
        if (request.hasOnlyKey()) {
            Route route = route(Wire.key(request.getOnlyKey()));
            return (route == null ? reply : reply.addRanges(route.hint())).build();
        }
        long since = request.getFeed() == feed ? request.getPosition() : 0;
        boolean awaited = since == 0 ? log.size() > PAGE : request.getWantedCount() > 0;
        for (MapLog.Entry entry : log.after(since)) {
            if (entry instanceof Listed listed) {
                reply.addServers(listed.server);
            } else {
                reply.addRanges(((Route) entry).peek());
            }
            if (reply.getRangesCount() == (awaited ? SHORT_PAGE : PAGE)) {
                reply.setPosition(entry.position).setMore(true);
                break;
            }
        }
        if (reply.getMore()) {
            addAhead(request, since == 0, reply);
        }
        return reply.build();
    }

    /** What lets a client begin before it has all pages: the servers, and the routes that it waits for. */
    private void addAhead(MapRequest request, boolean firstPage, MapReply.Builder reply) {
        if (firstPage) {
            reply.clearServers().addAllServers(servers());
        }
        for (WireKey key : Iterables.limit(request.getWantedList(), MAX_WANTED_KEYS)) {
            routes(new Span(Wire.key(key), Key.END), ROUTES_PER_WANTED_KEY)
                    .forEach(route -> reply.addRanges(route.peek()));
        }
    }

    /** The usual case, since each change is heard from several peers. */
    private boolean isKnown(Span span, long generation, long leader, long term) {
        Route known = routes.containing(span.start());
        return known != null
                && known.span.equals(span)
                && known.generation >= generation
                && (leader == 0 || (known.leader != 0 && known.term >= term));
    }

    private static RangeHint withLeader(RangeHint hint, long leader, long term) {
        return hint.toBuilder().setLeader(leader).setTerm(term).build();
    }

    private RouteTree add(RouteTree tree, Span span, RangeHint hint) {
        if (span.isEmpty()) {
            return tree;
        }
        Route route = new Route(span, hint, ++position);
        route.cache();
        log.add(route);
        if (replicaCounts != null) {
            replicaCounts.add(hint.getRange(), 1);
        }
        routesByNode.forEach((node, held) -> {
            if (Wire.replicaOn(hint.getRange(), node) != 0) {
                held.add(route);
            }
        });
        return tree.with(route);
    }

    private RouteTree remove(RouteTree tree, Route route, RangeHint hint) {
        log.remove(route);
        if (replicaCounts != null) {
            replicaCounts.add(hint.getRange(), -1);
        }
        routesByNode.values().forEach(held -> held.remove(route));
        return tree.without(route);
    }

    /** The highest epoch of any range. */
    public long lastRecovery() {
        return routes(new Span(Key.FIRST, Key.END)).stream()
                .mapToLong(route -> Ids.epochOf(route.generation()))
                .max()
                .orElse(0);
    }
}
