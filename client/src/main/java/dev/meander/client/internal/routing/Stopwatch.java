package dev.meander.client.internal.routing;

import static dev.meander.protocol.Clocks.DRIFT;
import static dev.meander.protocol.RemoteClock.UNKNOWN;

import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Loop;
import dev.meander.protocol.RemoteClock;
import dev.meander.wire.Message;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times one query by the clocks of servers, since this process's own may stand still in a pause of its machine.
 *
 * <p>A <em>witness</em> is a server on another machine of whose clock we know an <em>origin</em>: the least that it read
 * when the query began. Any server that had lately replied is one, and each of its replies then bounds the time that has
 * passed. Another server becomes one when a witness answers a request that was sent after that server's reply came.
 */
public final class Stopwatch {
    /** As an elapsed time: nobody can say. */
    public static final long UNWITNESSED = Long.MAX_VALUE;

    /** Asked at once, so that one that has just frozen holds nothing up. */
    private static final int WITNESSES_ASKED = 2;

    private final Loop loop;
    private final Peers peers;
    private final long beganNanos;
    private final Supplier<Stream<Route>> routes;
    private final List<Peer> called;
    private final Map<RemoteClock, Long> origins = new HashMap<>(4);

    /**
     * The first server to time a reply. It stays a witness if the map drops its node, as when the process at its address
     * turns out to have a new disk.
     */
    private @Nullable Peer first;

    /** When this process's clock read {@link #checkedNanos}, at most so much time had passed. */
    private long checkedElapsed;

    private long checkedNanos;

    /** It pings only replicas of the query's {@code routes}, and adds those to the servers that it has {@code called}. */
    public Stopwatch(Loop loop, Peers peers, long beganNanos, Supplier<Stream<Route>> routes, List<Peer> called) {
        this.routes = routes;
        this.called = called;
        this.loop = loop;
        this.peers = peers;
        this.beganNanos = beganNanos;
        this.checkedNanos = beganNanos;
    }

    /** Fixes the server's origin now, while the readings that give it are at hand. */
    public boolean isWitness(Peer peer) {
        RemoteClock clock = peer.clock;
        if (clock != null && !origins.containsKey(clock)) {
            long atStart = clock.leastAt(beganNanos);
            long atCheck = clock.leastAt(checkedNanos);
            if (atStart != UNKNOWN || atCheck != UNKNOWN) {
                origins.put(clock, Math.max(atStart, atCheck - (long) (checkedElapsed * DRIFT)));
            }
        }
        return origins.containsKey(clock);
    }

    public boolean hasWitness() {
        return !origins.isEmpty() || replicas().anyMatch(this::isWitness);
    }

    private Stream<Peer> replicas() {
        return routes.get()
                .flatMap(route -> route.range().getMembers().getVotersList().stream())
                .flatMap(voter -> Stream.ofNullable(peers.ofReplica(voter)));
    }

    /** Lets the query begin at the instant that this reply was read at, if its server's clock is of any use. */
    public void beginAt(Peer peer, Message reply) {
        if (peer.isTimeOf(reply)) {
            origins.put(peer.clock, reply.getNanos());
            first = peer;
        }
    }

    /** The most time that had passed when the reply was made, on its server's clock; or {@link #UNWITNESSED}. */
    public long elapsed(Peer peer, Message reply, long sentNanos) {
        if (!peer.isTimeOf(reply) || !isWitness(peer)) {
            return UNWITNESSED;
        }
        if (first == null) {
            first = peer;
        }
        long elapsed = reply.getNanos() - origins.getOrDefault(peer.clock, UNKNOWN);
        if (sentNanos > checkedNanos) {
            checkedNanos = sentNanos;
            checkedElapsed = elapsed;
        }
        return elapsed;
    }

    /** As {@link #elapsed}, with a round trip to another witness, whose origin may be the better or the only one. */
    public void vouchFor(Peer peer, Message reply, LongConsumer onElapsed) {
        ask(peer, elapsed -> {
            if (elapsed != UNWITNESSED && peer.isTimeOf(reply)) {
                origins.merge(peer.clock, reply.getNanos() - elapsed, Math::max);
            }
            onElapsed.accept(Math.min(elapsed, elapsed(peer, reply, checkedNanos)));
        });
    }

    /** Finds out, later, the most time that has passed until now on any clock; or {@link #UNWITNESSED}. {@code except} is asked only if it is the only witness. */
    public void ask(@Nullable Peer except, LongConsumer onElapsed) {
        long now = loop.nanos();
        List<Peer> all = Stream.concat(Stream.ofNullable(first), replicas())
                .distinct()
                .filter(this::isWitness)
                .toList();
        List<Peer> witnesses = all.stream()
                .filter(peer -> all.size() == 1 || !peer.equals(except))
                .sorted(Comparator.comparing((Peer peer) -> peer.isDown(now))
                        .thenComparingLong(peer -> now - peer.detector.heardNanos()))
                .limit(WITNESSES_ASKED)
                .toList();
        int[] awaited = {witnesses.size()};
        for (Peer witness : witnesses) {
            if (!called.contains(witness)) {
                called.add(witness);
            }
            peers.ping(witness, reply -> {
                long elapsed = elapsed(witness, reply, now);
                if (awaited[0] > 0 && (elapsed != UNWITNESSED || --awaited[0] == 0)) {
                    awaited[0] = 0;
                    onElapsed.accept(elapsed == UNWITNESSED ? elapsed : (long) (elapsed * DRIFT));
                }
            });
        }
        if (witnesses.isEmpty()) {
            loop.execute(() -> onElapsed.accept(UNWITNESSED));
        }
    }
}
