package dev.meander.client.internal.routing;

import dev.meander.client.internal.routing.SharedMap.Cursor;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Canvass;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.MapReply;
import dev.meander.wire.MapRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the map current, off the path of every call. It stays with one source, because only that server can say what is
 * new since the last time; a change of source costs the whole map. Every server that it has asked tells it at once of
 * changes among the servers.
 *
 * <p>Each of a client's threads has one, and asks from the cursor that they share. Of two that ask at once, the first to be
 * answered moves the cursor and asks for any further pages. So no thread depends on another.
 */
public final class MapFeed {
    private static final long POLL_NANOS = 2_000_000_000L;
    private static final long MIN_GAP_NANOS = 100_000_000;
    private static final long TIMEOUT_NANOS = 1_000_000_000;
    /** A source that has had no news for this long, while calls want some, may be cut off from the others. */
    private static final long BARREN_NANOS = 2_000_000_000L;
    /** In a larger cluster the few seeds would carry the polls of every client. */
    private static final int MAX_SERVERS_FOR_SEED = 32;

    private final Loop loop;
    private final Calls calls;
    private final ClusterMap map;
    private final SharedMap shared;
    private final RestoreDetector restores;
    private final List<String> seeds;

    private List<String> sources;
    private int source;
    /** As this thread last saw or set it. */
    private @Nullable Cursor cursor;

    private boolean busy;
    private boolean wanted;
    private boolean closed;
    private long askedNanos;
    private long newsNanos;
    private int failures;
    private @Nullable Failure failure;

    MapFeed(Loop loop, Calls calls, SharedMap shared, List<String> seeds) {
        this.loop = loop;
        this.calls = calls;
        this.shared = shared;
        this.map = shared.map;
        this.restores = new RestoreDetector(loop, calls, shared, this::serversChanged);
        this.seeds = seeds;
        this.sources = seeds;
    }

    void start() {
        source = loop.random().nextInt(seeds.size());
        newsNanos = loop.nanos();
        calls.onNews(this::heard);
        ask();
        schedulePoll();
    }

    void close() {
        closed = true;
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

    /** Its id, which is known once the map has a route, whichever thread has fetched that. */
    public long cluster() {
        return shared.cluster.get();
    }

    /** As the source last said, or 0. */
    public int clusterVersion() {
        Cursor latest = shared.cursor;
        return latest == null ? 0 : latest.version();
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

    /** The link to a server of another cluster is closed here, so that is the better reason for a call that is then lost. */
    public Failure explain(Failure lost) {
        return failure != null && failure.getCause().equals(Wire.OTHER_CLUSTER) ? failure : lost;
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
        calls.setCluster(shared.cluster.get());
        if (!knowsCluster()) {
            Canvass.run(loop, calls, seeds, Canvass.SAMPLE, this::canvassed);
            return;
        }
        Cursor seen = cursor;
        Cursor from = catchUp();
        if (from != null && from.more() && !from.equals(seen)) {
            // Another thread is fetching page after page.
            busy = false;
            return;
        }
        MapRequest.Builder request = from == null ? MapRequest.newBuilder() : from.next().toBuilder();
        if (from != null) {
            request.addAllWanted(shared.takeMissed());
        }
        String address = source();
        calls.call(
                address, Message.newBuilder().setMap(request), TIMEOUT_NANOS, reply -> received(address, from, reply));
    }

    /** Goes over to the source from which another thread has had news. */
    private @Nullable Cursor catchUp() {
        Cursor latest = shared.cursor;
        if (latest != null && !latest.equals(cursor)) {
            cursor = latest;
            sources = latest.sources();
            source = latest.source();
            newsNanos = loop.nanos();
        }
        return latest;
    }

    private void canvassed(Canvass.Result result) {
        AtomicLong cluster = shared.cluster;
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

    private void received(String address, @Nullable Cursor from, Message reply) {
        busy = false;
        if (!reply.hasMapReply()) {
            failure = explain(Peers.failureOf(reply));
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
        learn(reply.getMapReply());
        if (advance(address, from, reply) && reply.getMapReply().getMore()) {
            ask();
        } else if (wanted) {
            if (loop.nanos() - newsNanos > BARREN_NANOS) {
                leave(address);
            }
            refresh();
        }
    }

    private void learn(MapReply reply) {
        long before = map.position();
        map.learn(reply);
        map.setElectionMs(reply.getElectionMs());
        if (map.position() != before) {
            newsNanos = loop.nanos();
        }
    }

    /** Moves the cursor past this reply. False if another thread has moved it meanwhile. */
    private boolean advance(String address, @Nullable Cursor from, Message message) {
        MapReply reply = message.getMapReply();
        synchronized (shared) {
            Cursor latest = shared.cursor;
            if (latest != null && (from == null || !latest.next().equals(from.next()))) {
                return false;
            }
            if (from != null && reply.getFeed() != from.next().getFeed()) {
                restores.sourceChanged();
            }
            if (reply.getServersCount() > 0) {
                listSources(address);
            }
            // Another server may turn out to be down, so calls get their routes from this one first.
            if (sources.size() > MAX_SERVERS_FOR_SEED
                    && sources.size() > seeds.size()
                    && seeds.contains(address)
                    && !shared.hasMissed()) {
                source = loop.random().nextInt(seeds.size(), sources.size());
            }
            publish(
                    MapRequest.newBuilder()
                            .setFeed(reply.getFeed())
                            .setPosition(reply.getPosition())
                            .build(),
                    reply.getMore(),
                    message.getVersion());
            restores.learn(message);
            return true;
        }
    }

    private void publish(MapRequest next, boolean more, int version) {
        cursor = new Cursor(sources, source, next, more, version);
        shared.cursor = cursor;
    }

    private void heard(Message news) {
        List<Server> changed = news.getMapReply().getServersList();
        if (!changed.isEmpty()) {
            changed.forEach(map::learn);
            serversChanged();
        }
    }

    private void serversChanged() {
        synchronized (shared) {
            Cursor latest = catchUp();
            listSources(source());
            if (latest != null) {
                publish(latest.next(), latest.more(), latest.version());
            }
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
        source = all.contains(current) ? all.indexOf(current) : loop.random().nextInt(all.size());
    }
}
