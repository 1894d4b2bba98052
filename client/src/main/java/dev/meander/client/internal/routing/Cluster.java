package dev.meander.client.internal.routing;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeHint;
import dev.meander.wire.Warmth;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster as one thread of a client sees it: everything that its calls share. */
public final class Cluster {
    public final Loop loop;
    public final Calls calls;
    /** Other threads of the client change it too. */
    public final ClusterMap map;

    public final Alarms alarms;
    public final Peers peers;
    public final Witnesses witnesses;
    public final Replicas replicas;
    public final MapFeed feed;
    public final Outages outages;
    public final Crowds crowds = new Crowds();
    public final OverloadDetector overload = new OverloadDetector();
    public final Backlog backlog;
    public final HedgeDelay hedgeDelay;
    public final HedgeBudget hedges = new HedgeBudget();

    /** By layer: its indexes that were open when they were last asked for. */
    public final Cache<String, List<KnownIndex>> indexes = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(IndexEntries.MAX_INDEXES)
            .build();

    public Cluster(Loop loop, Network network, List<String> seeds, SharedMap shared, Stamps stamps) {
        this.loop = loop;
        map = shared.map;
        calls = new Calls(loop, network);
        alarms = new Alarms(loop);
        hedgeDelay = new HedgeDelay(loop);
        outages = new Outages(loop, map);
        backlog = new Backlog(loop, crowds, overload);
        peers = new Peers(loop, calls, new Calls(loop, network.forReads()), map, hedgeDelay, stamps, backlog, overload);
        witnesses = new Witnesses(loop, peers, alarms);
        replicas = new Replicas(loop, peers);
        feed = new MapFeed(loop, calls, shared, seeds);
    }

    public void start() {
        feed.start();
    }

    public void close() {
        feed.close();
        calls.close();
        peers.close();
    }

    /** Whether the windows let a read of this route go to that server now. */
    public boolean mayAsk(Route route, Peer peer, long now) {
        return peer.reads.hasRoom(now) && crowds.hasRoom(route, now);
    }

    /** Takes in what a server said in place of an answer. */
    public void misrouted(List<RangeHint> hints) {
        hints.forEach(map::learn);
        feed.refresh();
    }

    /** Why nothing could be done for this route, or for a key that has none. {@code last} is a server's last word. */
    public Failure unavailable(@Nullable Route route, String last) {
        if (route == null) {
            Failure failure = feed.failure();
            if (failure == null) {
                return Wire.failure(Failure.Code.UNAVAILABLE, "no range is known for this key yet: is the cluster up?");
            }
            return failure.getCode() == Failure.Code.UNAUTHORIZED
                    ? failure
                    : Wire.failure(Failure.Code.UNAVAILABLE, "cannot reach the cluster: " + failure.getMessage());
        }
        StringJoiner replicas = new StringJoiner(", ");
        for (long replica : route.range().getMembers().getVotersList()) {
            Peer peer = peers.ofReplica(replica);
            if (peer != null) {
                replicas.add(describe(peer));
            }
        }
        String kind = RangeKind.of(route.range()).name().toLowerCase(Locale.ROOT);
        // The client knows only who answers it. The servers may reach each other when it cannot, or the reverse.
        String known = reachesMajority(route)
                ? "most of its replicas answer, but none has served this call"
                : "it needs a majority of its replicas, and this client reaches too few";
        return Wire.failure(
                Failure.Code.UNAVAILABLE,
                kind + " range " + route.range().getId() + " is unavailable; " + known + " (" + replicas + ")"
                        + (last.isEmpty() ? "" : ": " + last));
    }

    private String describe(Peer peer) {
        if (peer.displaced) {
            return "the address of " + peer.name() + " belongs to another cluster";
        }
        return peer.isReplaced()
                ? "the old disk of " + peer.name()
                : peer.name() + (peers.seemsAway(peer) ? " is not answering" : "");
    }

    /** Pings the voters that have not been heard lately, so that {@link #reachesMajority} soon knows. */
    public void watchVoters(Route route) {
        voters(route).forEach(peers::watch);
    }

    private Stream<Peer> voters(Route route) {
        return route.range().getMembers().getVotersList().stream()
                .map(peers::ofReplica)
                .filter(Objects::nonNull);
    }

    public boolean reachesMajority(Route route) {
        long present = voters(route)
                .filter(peer -> !peer.isReplaced() && !peers.seemsAway(peer))
                .count();
        return 2 * present > route.range().getMembers().getVotersCount();
    }

    /**
     * Whether a majority of its voters lives, and another is away or has just started. Every call then needs the slower of
     * two servers. So a refusal shows neither a lost range nor too much load, and most likely a later try succeeds.
     * Not so while this client sheds: calls that wait would then only take the room of those that can be served.
     */
    public boolean isShortHanded(Route route) {
        long now = loop.nanos();
        long living = voters(route)
                .filter(peer -> !peer.isReplaced() && (!peers.seemsAway(peer) || peer.mayOnlyBeLate(now)))
                .count();
        return !overload.isShedding(now)
                && 2 * living > route.range().getMembers().getVotersCount()
                && voters(route).anyMatch(peer -> peers.seemsAway(peer) || peer.warmth != Warmth.WARM);
    }

    /** Whether the range can be expected to serve once a restarted server has loaded it. */
    public boolean isLoading(Route route) {
        return voters(route).anyMatch(peer -> peer.isLoading() && peer.isFresh(loop.nanos())) && reachesMajority(route);
    }

    /** Notes that no replica of the route could be used just now. True when waiting longer is pointless. */
    public boolean isHopeless(@Nullable Route route) {
        return isHopeless(route, route != null && isShortHanded(route));
    }

    /** A range is given much longer if the caller is {@code patient}. */
    public boolean isHopeless(@Nullable Route route, boolean patient) {
        feed.refresh();
        if (route != null && isLoading(route)) {
            outages.loading(route.span());
            return false;
        }
        if (route != null) {
            return outages.failed(route.span(), reachesMajority(route), patient);
        }
        Failure failure = feed.failure();
        return failure != null
                && (failure.getCode() == Failure.Code.UNAUTHORIZED || outages.failed(Span.ALL, false, false));
    }
}
