package dev.meander.server.rollback;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.wire.Members;
import dev.meander.wire.Server;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The servers that can speak for one disk, by node id.
 *
 * @param voters the other voters of its ranges, which are all that it has made promises to
 * @param watchers further servers that it tells of its beats
 * @param groups the members of its ranges
 */
public record DiskPeers(Set<Long> voters, Set<Long> watchers, List<Members> groups) {
    /** Of seven, three may be dead after a loss of power. */
    private static final int LEAST = 7;

    /** Servers that are gone are left out: no range counts on them. Watchers are the next servers by id. */
    public static DiskPeers of(long self, List<Members> groups, ClusterMap map) {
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
        return new DiskPeers(voters, watchers, groups);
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

    /**
     * Whether this server may have been a majority of some range, alone or with one of these. The two ends of a move never
     * were: they are in different halves of its joint configuration.
     */
    boolean mayHaveBeenMajority(long self, Set<Long> others) {
        return groups.stream()
                .flatMap(group -> Stream.of(group.getVotersList(), group.getOldVotersList()))
                .map(half -> half.stream()
                        .map(Ids::nodeOf)
                        .filter(node -> node == self || voters.contains(node))
                        .toList())
                .anyMatch(half -> half.contains(self) && (half.size() == 1 || !Collections.disjoint(half, others)));
    }

    Set<Long> all() {
        return Sets.union(voters, watchers);
    }
}
