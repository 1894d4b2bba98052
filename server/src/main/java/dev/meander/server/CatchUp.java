package dev.meander.server;

import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.Server;
import java.util.HashSet;
import java.util.Set;

/**
 * Whether a server has made up what it missed before its start. Until then its ranges cannot do without another of their
 * servers, so a rolling restart must wait. Nothing's safety rests on this.
 */
final class CatchUp {
    private final Services services;
    private final Replicas replicas;

    /** Ranges whose replicas here have been level once. Under load, all may never be so at the same instant. */
    private final Set<Long> level = new HashSet<>();

    private boolean done;

    CatchUp(Services services, Replicas replicas) {
        this.services = services;
        this.replicas = replicas;
    }

    /** Once true, it stays so. */
    boolean isDone() {
        if (!done && services.calls().cluster() != 0 && replicas.confirmed()) {
            replicas.all().stream().filter(this::isLevel).forEach(replica -> level.add(replica.id()));
            done = replicas.all().stream().allMatch(replica -> level.contains(replica.id())) && lacksNoRange();
        }
        return done;
    }

    /** An empty disk starts with an empty map, which says nothing of what it is to hold. */
    private boolean lacksNoRange() {
        ClusterMap map = services.map();
        return map.isWhole()
                && map.routesOn(services.node()).stream().noneMatch(this::isMissing)
                && map.servers().stream()
                        .noneMatch(server ->
                                isOldDisk(server) && map.replicaCounts().on(server.getId()) > 0);
    }

    private boolean isOldDisk(Server server) {
        return server.getId() != services.node() && server.getName().equals(services.nameOf(services.node()));
    }

    private boolean isLevel(Replica replica) {
        boolean meantToRead = replica.kind() == RangeKind.GROUND
                && replica.replicated()
                && services.settings().get(Setting.FOLLOWER_READS) == 1;
        return replica.raft().leader() != 0
                && replica.applied() >= replica.complete()
                && (!meantToRead || replica.descriptor().getReadersList().contains(replica.self()));
    }

    /** It was split off meanwhile, and has yet to arrive. */
    private boolean isMissing(ClusterMap.Route route) {
        return route.range().getMembers().getVotersList().contains(Wire.replicaOn(route.range(), services.node()))
                && replicas.get(route.range().getId()) == null;
    }
}
