package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.STALE_DISKS_SEEN;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.storage.Disk;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.NodeRecord.Sighting;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.Server;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Catches an old copy of a disk, which looks sound from inside. Every batch carries its sender's count of log syncs,
 * every server saves the highest that it has seen of each peer, and a server that starts waits for their verdicts.
 */
final class Witness {
    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
    private static final int CONTROL_TICKS = 50;
    /** How many servers that have just started may call on the control range in one tick. */
    private static final int SERVERS_PER_TICK = 25;

    private final Replicas replicas;
    private final Services services;
    private final Disk disk;
    private final Consumer<String> staleDisk;
    private final long boot;
    private final long syncsAtBoot;
    private final long patienceEndNanos;
    private final Map<Long, Sighting> sightings = new HashMap<>();
    private final Set<Long> awaited = new TreeSet<>();
    private final Set<Long> vouched = new HashSet<>();
    private boolean changed;
    private boolean eager = true;
    private long ticks;

    Witness(Replicas replicas, Disk disk, NodeRecord saved, Consumer<String> staleDisk) {
        this.replicas = replicas;
        this.services = replicas.services;
        this.disk = disk;
        this.staleDisk = staleDisk;
        this.boot = services.loop().random().nextLong(1, Long.MAX_VALUE);
        this.syncsAtBoot = disk.syncedBatches();
        this.patienceEndNanos = services.loop().nanos() + services.settings().nanos(Setting.CONFIRM_MS);
        saved.getSightingsList().forEach(sighting -> sightings.put(sighting.getNode(), sighting));
    }

    /** Called once the saved replicas are in place. */
    void begin() {
        for (Replica replica : replicas.all()) {
            Wire.replicas(replica.raft().members()).forEach(member -> awaited.add(Ids.nodeOf(member)));
            Wire.replicas(replica.descriptor().getMembers()).forEach(member -> awaited.add(Ids.nodeOf(member)));
        }
        awaited.remove(services.node());
    }

    /** True once all peers have confirmed this disk, or the wait for all is over. */
    boolean confirmed() {
        return awaited.isEmpty() || services.loop().nanos() >= patienceEndNanos;
    }

    /** After the wait for all, one other voter is enough, so that two of three can serve while the third stays dead. */
    boolean confirms(Replica replica) {
        if (!confirmed()) {
            return false;
        }
        if (awaited.isEmpty()) {
            return true;
        }
        // The saved descriptor may be behind the log, and both behind the rest of the group.
        Set<Long> others = new TreeSet<>(replica.descriptor().getMembers().getVotersList());
        others.addAll(replica.raft().members().getVotersList());
        ClusterMap.Route route = services.map().route(replica.span().start());
        if (route != null) {
            others.addAll(route.range().getMembers().getVotersList());
        }
        List<Long> nodes = others.stream()
                .map(Ids::nodeOf)
                .filter(node -> node != services.node())
                .toList();
        nodes.stream().filter(node -> !vouched.contains(node)).forEach(awaited::add);
        return nodes.isEmpty() || nodes.stream().anyMatch(vouched::contains);
    }

    /** Random for each start of this server. */
    long boot() {
        return boot;
    }

    void sign(PeerBatch.Builder batch) {
        batch.setBoot(boot).setSyncsAtBoot(syncsAtBoot).setSyncs(disk.syncedBatches());
    }

    /** False for a batch from a disk that has gone back. */
    boolean admit(PeerBatch batch) {
        long from = batch.getFrom();
        if (batch.getStaleBoot() == boot) {
            staleDisk.accept("this disk is an old copy: " + services.nameOf(from) + " has seen it further on");
            return false;
        }
        Sighting seen = sightings.getOrDefault(from, Sighting.getDefaultInstance());
        if (seen.getBoot() != batch.getBoot() && batch.getSyncsAtBoot() < seen.getSyncs()) {
            services.counters().count(STALE_DISKS_SEEN);
            replicas.peers.to(from).setStaleBoot(batch.getBoot());
            return false;
        }
        if (seen.getBoot() != batch.getBoot() || batch.getSyncs() > seen.getSyncs()) {
            sightings.put(
                    from,
                    Sighting.newBuilder()
                            .setNode(from)
                            .setBoot(batch.getBoot())
                            .setSyncs(batch.getSyncs())
                            .build());
            changed = true;
        }
        if (batch.getHello()) {
            replicas.peers.to(from).setConfirmedBoot(batch.getBoot());
        }
        if (batch.getConfirmedBoot() == boot) {
            awaited.remove(from);
            vouched.add(from);
        }
        return true;
    }

    void tick(long nowNanos) {
        awaited.removeIf(this::isGone);
        if (eager && nowNanos >= patienceEndNanos) {
            eager = false;
            if (!awaited.isEmpty()) {
                LOG.warn(
                        "no word from {}; serving the ranges for which another voter has confirmed this disk",
                        awaited.stream().map(services::nameOf).toList());
            }
        }
        if (eager || ticks % 2 == 0) {
            awaited.forEach(node -> replicas.peers.to(node).setHello(true));
        }
        // The control range's replicas are witnesses too, for a disk so old that its peers have all changed.
        ClusterMap.Route control = services.map().route(Key.CONTROL);
        int eagerTicks = Math.clamp(services.map().serverCount() / SERVERS_PER_TICK, 5, CONTROL_TICKS);
        if (ticks++ % (eager ? eagerTicks : CONTROL_TICKS) == 0 && control != null) {
            control.range().getMembers().getVotersList().forEach(member -> replicas.peers.to(Ids.nodeOf(member)));
        }
    }

    /** Whether there is anything new to save; asking clears it. */
    boolean takeChanged() {
        boolean was = changed;
        changed = false;
        return was;
    }

    Collection<Sighting> sightings() {
        sightings.keySet().removeIf(this::isGone);
        return sightings.values();
    }

    private boolean isGone(long node) {
        Server server = services.map().server(node);
        return server != null && server.getState() == Server.State.GONE;
    }
}
