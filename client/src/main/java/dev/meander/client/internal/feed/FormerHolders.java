package dev.meander.client.internal.feed;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.meander.client.internal.routing.LeaderSearch;
import dev.meander.client.internal.routing.Peer;
import dev.meander.protocol.ClusterMap;
import dev.meander.wire.HistoryReply;
import dev.meander.wire.Server;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The search for a server that has the history of some keys from an earlier time.
 *
 * @param named the nodes that may have it
 * @param lacking those that never will
 * @param asked those that have not given it in this turn
 * @param absent those that have been down since before that time
 * @param outdated whether that time is past the retention. Nobody then waits for one that is down.
 */
record FormerHolders(
        ImmutableSet<Long> named,
        ImmutableSet<Long> lacking,
        ImmutableSet<Long> asked,
        ImmutableSet<Long> absent,
        boolean outdated) {
    static FormerHolders of(HistoryReply.Miss miss) {
        return new FormerHolders(
                ImmutableSet.copyOf(miss.getHoldersList()),
                ImmutableSet.of(),
                ImmutableSet.of(),
                ImmutableSet.copyOf(miss.getAbsentList()),
                miss.getOutdated());
    }

    /** Null when all have been asked, or are down. */
    @Nullable
    Peer next(LeaderSearch search, long now) {
        for (long node : Sets.difference(named, asked)) {
            Peer peer = search.reach(node, now);
            if (peer != null && !peer.isReplaced()) {
                return peer;
            }
        }
        return null;
    }

    FormerHolders after(Peer peer, HistoryReply.Miss miss) {
        Set<Long> node = Set.of(peer.node());
        return new FormerHolders(
                Sets.union(named, ImmutableSet.copyOf(miss.getHoldersList())).immutableCopy(),
                miss.getLacking() ? Sets.union(lacking, node).immutableCopy() : lacking,
                Sets.union(asked, node).immutableCopy(),
                absent,
                outdated || miss.getOutdated());
    }

    FormerHolders again() {
        return new FormerHolders(named, lacking, lacking, absent, outdated);
    }

    boolean areExhausted(ClusterMap map) {
        return left(map).noneMatch(node -> !(outdated || absent.contains(node)) || asked.contains(node));
    }

    String names(ClusterMap map) {
        return left(map)
                .map(map::server)
                .map(server -> server == null ? "an unknown server" : server.getName())
                .collect(Collectors.joining(" or "));
    }

    /** A disk that has been replaced counts as down, since it may come back. */
    private Stream<Long> left(ClusterMap map) {
        return Sets.difference(named, lacking).stream().filter(node -> {
            Server server = map.server(node);
            return server == null || server.getState() != Server.State.GONE;
        });
    }
}
