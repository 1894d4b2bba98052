package dev.meander.client.internal.routing;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Loop;
import dev.meander.wire.Failure;
import dev.meander.wire.MapReply;
import dev.meander.wire.MapRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the map current, off the path of every call. It stays with one source, because only that server can say what is
 * new since the last time; a change of source costs the whole map.
 */
public final class MapFeed {
    private static final long POLL_NANOS = 2_000_000_000L;
    private static final long MIN_GAP_NANOS = 100_000_000;
    private static final long TIMEOUT_NANOS = 1_000_000_000;
    /** A source that has had no news for this long, while calls want some, may be cut off from the others. */
    private static final long BARREN_NANOS = 2_000_000_000L;
    /** In a larger cluster the few seeds would carry the polls of every client. */
    private static final int MAX_SERVERS_FOR_SEED = 32;

    /**
     * What another thread of the client needs to get a map of its own.
     *
     * @param current the one among the sources that answered last
     */
    public record Contacts(long cluster, List<String> sources, int current) {}

    private final Loop loop;
    private final Calls calls;
    private final ClusterMap map;
    private final Peers peers;
    private final List<String> seeds;
    private List<String> sources;
    private int source;
    private volatile Contacts contacts;
    private MapRequest next = MapRequest.getDefaultInstance();
    private boolean busy;
    private boolean wanted;
    private boolean closed;
    private long askedNanos;
    private long newsNanos;
    private int failures;
    private @Nullable Failure failure;

    MapFeed(Loop loop, Calls calls, ClusterMap map, Peers peers, List<String> seeds) {
        this.loop = loop;
        this.calls = calls;
        this.map = map;
        this.peers = peers;
        this.seeds = seeds;
        this.sources = seeds;
        this.contacts = new Contacts(0, seeds, 0);
    }

    void start() {
        if (contacts.cluster == 0) {
            source = loop.random().nextInt(seeds.size());
        }
        newsNanos = loop.nanos();
        ask();
        schedulePoll();
    }

    void close() {
        closed = true;
    }

    /** From any thread. */
    public Contacts contacts() {
        return contacts;
    }

    /** Before {@link #start}. */
    public void adopt(Contacts known) {
        contacts = known;
        calls.setCluster(known.cluster);
        sources = known.sources;
        source = known.current;
    }

    /** Asks soon, because the map looks stale. */
    public void refresh() {
        wanted = true;
        if (!busy) {
            busy = true;
            loop.schedule(Math.max(0, askedNanos + MIN_GAP_NANOS - loop.nanos()), this::ask);
        }
    }

    /** The address of a server that answered lately, or of the next one to try. */
    public String source() {
        return sources.get(source % sources.size());
    }

    /** Moves on from this source, unless that has already happened. */
    public void leave(String address) {
        if (address.equals(source())) {
            source = (source + 1) % sources.size();
            newsNanos = loop.nanos();
        }
    }

    /** Why the last request failed, or null if it did not. */
    public @Nullable Failure failure() {
        return failure;
    }

    /** Whether every ground and home key has a route. */
    public boolean isWhole() {
        Key reached = Key.FIRST;
        for (ClusterMap.Route route : map.routes(Span.ALL)) {
            if (route.span().start().equals(reached)) {
                reached = route.span().end();
            }
        }
        return !reached.isBefore(Key.CONTROL);
    }

    private void schedulePoll() {
        loop.schedule(POLL_NANOS + loop.random().nextLong(POLL_NANOS), () -> {
            if (!closed) {
                if (!busy) {
                    newsNanos = loop.nanos();
                    ask();
                }
                schedulePoll();
            }
        });
    }

    private void ask() {
        if (closed) {
            return;
        }
        busy = true;
        wanted = false;
        askedNanos = loop.nanos();
        String address = source();
        calls.call(address, Message.newBuilder().setMap(next), TIMEOUT_NANOS, reply -> received(address, reply));
    }

    private void received(String address, Message reply) {
        busy = false;
        if (!reply.hasMapReply()) {
            failure = Peers.failureOf(reply);
            leave(address);
            if (++failures < Math.min(sources.size(), 4)) {
                ask();
            }
            return;
        }
        failure = null;
        failures = 0;
        if (reply.getCluster() != 0) {
            calls.setCluster(reply.getCluster());
        }
        learn(address, reply.getMapReply());
        contacts = new Contacts(reply.getCluster() != 0 ? reply.getCluster() : contacts.cluster, sources, source);
        if (reply.getMapReply().getMore()) {
            ask();
        } else if (wanted) {
            if (loop.nanos() - newsNanos > BARREN_NANOS) {
                leave(address);
            }
            refresh();
        }
    }

    private void learn(String address, MapReply reply) {
        long before = map.position();
        map.learn(reply);
        next = MapRequest.newBuilder()
                .setFeed(reply.getFeed())
                .setPosition(reply.getPosition())
                .build();
        map.setElectionMs(reply.getElectionMs());
        if (map.position() != before) {
            newsNanos = loop.nanos();
        }
        if (reply.getServersCount() > 0) {
            reply.getServersList().forEach(server -> peers.learn(Objects.requireNonNull(map.server(server.getId()))));
            listSources(address);
        }
    }

    private void listSources(String current) {
        List<String> all = new ArrayList<>(seeds);
        for (Server server : map.servers()) {
            if (server.getState() != Server.State.GONE && !seeds.contains(server.getAddress())) {
                all.add(server.getAddress());
            }
        }
        sources = all;
        boolean spread = all.size() > MAX_SERVERS_FOR_SEED && seeds.contains(current);
        source = spread || !all.contains(current) ? loop.random().nextInt(all.size()) : all.indexOf(current);
    }
}
