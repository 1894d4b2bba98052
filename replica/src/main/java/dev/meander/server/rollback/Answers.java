package dev.meander.server.rollback;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.wire.Server;
import dev.meander.wire.Testimony;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which servers of the whole cluster have answered a starting one, none of them with proof against its disk. Its peers' word
 * is worth nothing if zones may have gone on, and been restored together. The package's comment has the argument.
 */
final class Answers {
    private final long self;
    private final Set<Long> answering;
    private final Set<Long> holders;
    private final Map<Long, String> zones;

    /** By this disk's own list. */
    private final Map<Long, Server.State> listedAtStart;

    /** The holders, and those that have joined or left since this disk stopped, which may have been holders meanwhile. */
    private final ClusterQuorum members;

    /** This server and those whose disks may have been restored with its own. */
    private final Set<Long> ownZone;

    Answers(
            long self,
            Map<Long, Testimony> testimonies,
            ClusterQuorum holders,
            List<Server> listedAtStart,
            List<Server> listed) {
        this.self = self;
        // An old copy has forgotten what it was told.
        this.answering = Maps.filterValues(testimonies, testimony -> !testimony.getOutdated())
                .keySet();
        this.holders = holders.members();
        this.zones = listed.stream().collect(toMap(Server::getId, Server::getZone));
        this.listedAtStart = listedAtStart.stream().collect(toMap(Server::getId, Server::getState));
        this.members = holders.with(listed.stream()
                .filter(server -> hasChanged(server) && !wasOnlyStruckOff(server, listed))
                .collect(toMap(Server::getId, Server::getZone)));
        Set<Long> zone = Maps.filterValues(zones, zoneOf(self)::equals).keySet();
        this.ownZone = zoneOf(self).isEmpty() || zone.containsAll(this.holders) ? Set.of(self) : Set.copyOf(zone);
    }

    private boolean hasChanged(Server server) {
        return server.getState() != listedAtStart.get(server.getId());
    }

    /** A replaced disk is no recorder. To become one again, it would have had to replace the disk that has its name. */
    private boolean wasOnlyStruckOff(Server server, List<Server> listed) {
        return server.getState() == Server.State.GONE
                && listedAtStart.get(server.getId()) == Server.State.REPLACED
                && listed.stream()
                        .anyMatch(other -> other.getName().equals(server.getName())
                                && other.getState() == Server.State.ACTIVE
                                && !hasChanged(other));
    }

    /** Whether other holders share this server's zone, and none of them is among these. */
    boolean isOwnZoneOut(Set<Long> serving) {
        Set<Long> others = Sets.difference(Sets.intersection(ownZone, holders), Set.of(self));
        return !others.isEmpty() && Collections.disjoint(others, serving);
    }

    /** The other zones in which some of these peers answer, and none has a current sighting. */
    Set<String> zonesThatMissedTheEnd(Set<Long> peers, Set<Long> current) {
        return peers.stream()
                .filter(node -> answering.contains(node) && !ownZone.contains(node))
                .collect(groupingBy(this::zoneOf))
                .entrySet()
                .stream()
                .filter(zone -> Collections.disjoint(zone.getValue(), current))
                .map(Map.Entry::getKey)
                .collect(toSet());
    }

    /**
     * Whether several servers are away, and they could have been a quorum with this server's zone. One that has joined since
     * this disk stopped may have missed what they did.
     *
     * @param blindZones their servers count as away, though they answer
     */
    boolean mayHaveGoneOn(Set<Long> silentVoters, Set<String> blindZones) {
        Set<Long> away = members.members().stream()
                .filter(node -> node != self && (!answering.contains(node) || blindZones.contains(zoneOf(node))))
                .collect(toSet());
        return Sets.union(away, silentVoters).size() > 1
                && new Recorders(members)
                        .areEnough(node ->
                                away.contains(node) || ownZone.contains(node) || !listedAtStart.containsKey(node));
    }

    /** Those whose answers could change the outcome. A server of its own zone may have begun to serve. */
    Set<Long> worthAsking() {
        return Sets.filter(members.members(), node -> !answering.contains(node) || ownZone.contains(node));
    }

    private String zoneOf(long node) {
        return zones.getOrDefault(node, "");
    }
}
