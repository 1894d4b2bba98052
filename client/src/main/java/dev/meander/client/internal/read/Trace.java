package dev.meander.client.internal.read;

import dev.meander.client.Explain;
import dev.meander.client.SearchStages;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.routing.Peer;
import dev.meander.geo.Area;
import dev.meander.protocol.ClusterMap.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a search has done so far. Cheap to keep and to snapshot, since few callers ever ask. */
final class Trace {
    public record Visit(Route route, @Nullable Visit earlier) {}

    /** One request and its reply. The two lengths are as the server has told them. */
    record Trip(Peer peer, long sentNanos, int waitedMicros, int searchMicros, long cameNanos, long confirmedNanos) {
        long nanos() {
            return confirmedNanos - sentNanos;
        }
    }

    /** Of the call, its first request and its last reply. */
    public record Times(long beganNanos, long sentNanos, long endNanos, Trip slowest) {
        Times with(Trip trip) {
            return new Times(
                    beganNanos,
                    Math.min(sentNanos, trip.sentNanos),
                    trip.confirmedNanos,
                    trip.nanos() > slowest.nanos() ? trip : slowest);
        }

        /** The server's clock is not this one, so its times are cut to fit the round trip. */
        SearchStages stages() {
            long round = slowest.cameNanos - slowest.sentNanos;
            long search = Math.min(round, 1000 * Integer.toUnsignedLong(slowest.searchMicros));
            long waited = Math.min(round - search, 1000 * Integer.toUnsignedLong(slowest.waitedMicros));
            return new SearchStages(
                    slowest.peer.name(),
                    Duration.ofNanos(sentNanos - beganNanos),
                    Duration.ofNanos(waited),
                    Duration.ofNanos(search),
                    Duration.ofNanos(round - search - waited),
                    Duration.ofNanos(slowest.confirmedNanos - slowest.cameNanos),
                    Duration.ofNanos(endNanos - sentNanos - slowest.nanos()));
        }
    }

    /** The first {@code searching} of the servers were asked for rows, or passed such a request on. */
    public record Snapshot(
            List<Peer> servers,
            int searching,
            @Nullable Visit last,
            int requests,
            int hedges,
            int chases,
            @Nullable Times times) {
        public Explain explain(Area area) {
            List<Long> ranges = routesFrom(last)
                    .distinct()
                    .filter(route -> area.meets(route.span()))
                    .sorted(Comparator.comparing(route -> route.span().start()))
                    .map(route -> route.range().getId())
                    .distinct()
                    .toList();
            List<String> names = servers.stream().map(Peer::name).toList();
            return new Explain(
                    ranges,
                    names,
                    names.subList(searching, names.size()),
                    area.covering(),
                    requests,
                    hedges,
                    chases,
                    times == null ? SearchStages.NONE : times.stages());
        }
    }

    /** Those that were pinged for it, to confirm a lease. Each is there once. */
    final List<Peer> witnesses = new ArrayList<>(1);

    private List<Peer> servers = List.of();
    private List<Peer> warming = List.of();
    private @Nullable Visit last;
    private @Nullable Times times;
    private int requests;
    private int hedges;
    private int chases;

    /** Those that were asked for rows. */
    List<Peer> servers() {
        return servers;
    }

    void asked(Peer peer, boolean hedge) {
        requests++;
        hedges += hedge ? 1 : 0;
        if (servers.isEmpty()) {
            servers = List.of(peer);
        } else if (!servers.contains(peer)) {
            servers = new ArrayList<>(servers);
            servers.add(peer);
        }
    }

    /** A warming server has been sent a copy of a request, whose reply is not awaited. */
    void copiedTo(Peer peer) {
        requests++;
        if (!warming.contains(peer)) {
            warming = Stream.concat(warming.stream(), Stream.of(peer)).toList();
        }
    }

    void visited(Route route) {
        if (last == null || last.route.position() != route.position()) {
            last = new Visit(route, last);
        }
    }

    private static Stream<Route> routesFrom(@Nullable Visit last) {
        return Stream.iterate(last, Objects::nonNull, Visit::earlier).map(Visit::route);
    }

    void timed(Scope scope, Trip trip) {
        times = times == null
                ? new Times(scope.beganNanos, trip.sentNanos, trip.confirmedNanos, trip)
                : times.with(trip);
    }

    void chased() {
        chases++;
    }

    Snapshot snapshot() {
        List<Peer> contacted = new ArrayList<>(servers.size() + witnesses.size());
        servers.forEach(peer -> addOnce(peer, contacted));
        warming.forEach(peer -> addOnce(peer, contacted));
        int searching = contacted.size();
        witnesses.forEach(peer -> addOnce(peer, contacted));
        return new Snapshot(contacted, searching, last, requests, hedges, chases, times);
    }

    /** A detour is a peer of its own, which stands for two servers. */
    private static void addOnce(Peer peer, List<Peer> contacted) {
        if (peer.relay != null) {
            addOnce(peer.relay, contacted);
        }
        for (int i = 0; i < contacted.size(); i++) {
            if (contacted.get(i).name().equals(peer.name())) {
                return;
            }
        }
        contacted.add(peer);
    }
}
