package dev.meander.client.internal.routing;

import dev.meander.protocol.Calls;
import dev.meander.protocol.Canvass;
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
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the map current, off the path of every call. It stays with one source, because only that server can say what is
 * new since the last time; a change of source costs the whole map. Every server that it has asked tells it at once of
 * changes among the servers.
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
     * @param current the one among the sources that answered last, or -1
     */
    public record Contacts(List<String> sources, int current) {}

    private final Loop loop;
    private final Calls calls;
    private final ClusterMap map;
    private final Peers peers;
    private final RestoreDetector restores;
    private final List<String> seeds;
    /** Shared by the client's threads. No call is made before it is known. */
    private final AtomicLong cluster;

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

    MapFeed(Loop loop, Calls calls, ClusterMap map, Peers peers, List<String> seeds, AtomicLong cluster) {
        this.loop = loop;
        this.calls = calls;
        this.map = map;
        this.peers = peers;
        this.restores = new RestoreDetector(loop, calls, map, () -> serversChanged(map.servers(), source()));
        this.seeds = seeds;
        this.sources = seeds;
        this.cluster = cluster;
        this.contacts = new Contacts(seeds, -1);
    }

    void start() {
        source = contacts.current < 0 ? loop.random().nextInt(seeds.size()) : contacts.current;
        newsNanos = loop.nanos();
        calls.onNews(this::heard);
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
        sources = known.sources;
    }

    /** Asks soon, because the map looks stale. */
    public void refresh() {
        wanted = true;
        if (!busy) {
            busy = true;
            loop.schedule(Math.max(0, askedNanos + MIN_GAP_NANOS - loop.nanos()), this::ask);
        }
    }

    /** Until then nothing may be asked of any server, as it may be another cluster's. */
    public boolean knowsCluster() {
        return calls.cluster() != 0;
    }

    /** The address of a server that answered lately, or of the next one to try. */
    public String source() {
        return sources.get(source % sources.size());
    }

    /** The first from {@link #source} on that is not among these, or that one if all are. */
    public String sourceBesides(Set<String> addresses) {
        return IntStream.range(source, source + sources.size())
                .mapToObj(index -> sources.get(index % sources.size()))
                .filter(address -> !addresses.contains(address))
                .findFirst()
                .orElseGet(this::source);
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
        return map.isWhole();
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
        calls.setCluster(cluster.get());
        if (!knowsCluster()) {
            Canvass.run(loop, calls, seeds, Canvass.SAMPLE, this::canvassed);
            return;
        }
        String address = source();
        calls.call(address, Message.newBuilder().setMap(next), TIMEOUT_NANOS, reply -> received(address, reply));
    }

    private void canvassed(Canvass.Result result) {
        if (result.cluster() != 0 && !result.doubtful()) {
            cluster.compareAndSet(0, result.cluster());
        }
        if (cluster.get() == 0) {
            busy = false;
            failure = result.failure();
            return;
        }
        if (result.cluster() == cluster.get()) {
            String member =
                    result.members().get(loop.random().nextInt(result.members().size()));
            sources = Stream.concat(seeds.stream(), result.members().stream())
                    .distinct()
                    .toList();
            source = sources.indexOf(member);
        }
        failure = null;
        ask();
    }

    private void received(String address, Message reply) {
        busy = false;
        if (!reply.hasMapReply()) {
            failure = Peers.failureOf(reply);
            if (map.servers().stream().noneMatch(server -> server.getAddress().equals(address))) {
                // A name may lead to a better server next time.
                calls.disconnect(address);
            }
            leave(address);
            if (++failures < Math.min(sources.size(), 4)) {
                ask();
            }
            return;
        }
        failure = null;
        failures = 0;
        learn(address, reply.getMapReply());
        restores.learn(reply);
        contacts = new Contacts(sources, source);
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
        if (reply.getFeed() != next.getFeed() && before != 0) {
            restores.sourceChanged();
        }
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
            serversChanged(reply.getServersList(), address);
        }
    }

    private void heard(Message news) {
        List<Server> changed = news.getMapReply().getServersList();
        if (!changed.isEmpty()) {
            changed.forEach(map::learn);
            serversChanged(changed, source());
            contacts = new Contacts(sources, source);
        }
    }

    private void serversChanged(List<Server> changed, String current) {
        changed.forEach(server -> peers.learn(Objects.requireNonNull(map.server(server.getId()))));
        listSources(current);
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
