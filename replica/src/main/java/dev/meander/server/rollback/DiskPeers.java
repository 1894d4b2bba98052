package dev.meander.server.rollback;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.wire.Members;
import dev.meander.wire.Server;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The servers that can speak for one disk, by node id.
 *
 * @param voters the other voters of its ranges, which are all that it has made promises to
 * @param watchers further servers that it tells of its beats
 */
public record DiskPeers(Set<Long> voters, Set<Long> watchers) {
    /** Of seven, three may be dead after a loss of power. */
    private static final int LEAST = 7;

    /** Servers that are gone are left out: no range counts on them. Watchers are the next servers by id. */
    public static DiskPeers of(long self, Iterable<Members> groups, ClusterMap map) {
        Set<Long> voters = new TreeSet<>();
        groups.forEach(group -> votersOf(group).forEach(voters::add));
        voters.removeIf(node -> node == self || isGone(map, node));
        Set<Long> watchers = new TreeSet<>();
        if (voters.size() < LEAST) {
            watchers.addAll(map.servers().stream()
                    .filter(server -> server.getState() == Server.State.ACTIVE)
                    .map(Server::getId)
                    .filter(node -> node != self && !voters.contains(node))
                    .collect(Comparators.least(
                            LEAST - voters.size(),
                            Comparator.comparingLong((Long node) -> (node - self) & Long.MAX_VALUE))));
        }
        return new DiskPeers(voters, watchers);
    }

    public static boolean isGone(ClusterMap map, long node) {
        Server server = map.server(node);
        return server != null && server.getState() == Server.State.GONE;
    }

    /** Node ids, of both halves of a joint configuration. */
    static Stream<Long> votersOf(Members group) {
        return Stream.concat(group.getVotersList().stream(), group.getOldVotersList().stream())
                .map(Ids::nodeOf);
    }

    Set<Long> all() {
        return Sets.union(voters, watchers);
    }
}
