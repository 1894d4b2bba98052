package dev.meander.server;

import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.Server;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Whether a server has made up what it missed, before its start or while it was paused or cut off.
 * Until then its ranges cannot do without another of their
 * servers, so a rolling restart must wait. Nothing's safety rests on this.
 */
final class CatchUp {
    private static final long FAR_BEHIND_NANOS = 2_000_000_000L;

    /** A replica has lacked the entries up to this index since then. */
    private record Lag(long index, long sinceNanos) {}

    private final Services services;
    private final Replicas replicas;

    /** Ranges whose replicas here have been level once. Under load, all may never be so at the same instant. */
    private final Set<Long> level = new HashSet<>();

    /** By range. */
    private Map<Long, Lag> lags = Map.of();

    private boolean started;
    private boolean fellBehind;

    CatchUp(Services services, Replicas replicas) {
        this.services = services;
        this.replicas = replicas;
    }

    boolean isDone() {
        if (!hasStarted()) {
            return false;
        }
        fellBehind = isFarBehind()
                || (fellBehind
                        && services.map().routesOn(services.node()).stream().anyMatch(this::isMissing));
        return !fellBehind;
    }

    /** Only a leader's word counts, so that the loss of a range's majority leaves its last server ready. */
    private boolean isFarBehind() {
        long now = services.loop().nanos();
        Map<Long, Lag> before = lags;
        lags = new HashMap<>();
        boolean far = false;
        for (Replica replica : replicas.all()) {
            long last = replica.raft().lastIndex();
            if (replica.raft().leader() != 0 && (last < replica.complete() || replica.needsCopy())) {
                Lag old = before.get(replica.id());
                Lag lag = old != null && last < old.index ? old : new Lag(replica.complete(), now);
                lags.put(replica.id(), lag);
                far |= replica.descriptor().getMembers().getVotersList().contains(replica.self())
                        && (replica.needsCopy() || now - lag.sinceNanos >= FAR_BEHIND_NANOS);
            }
        }
        return far;
    }

    /** Once true, it stays so. */
    private boolean hasStarted() {
        if (!started && services.calls().cluster() != 0 && replicas.confirmed()) {
            replicas.all().stream().filter(this::isLevel).forEach(replica -> level.add(replica.id()));
            started = replicas.all().stream().allMatch(replica -> level.contains(replica.id())) && lacksNoRange();
        }
        return started;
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
