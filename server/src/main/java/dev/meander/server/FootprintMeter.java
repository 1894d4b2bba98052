package dev.meander.server;

import com.google.common.collect.Comparators;
import dev.meander.geo.Span;
import dev.meander.index.GroundIndex;
import dev.meander.server.base.MemoryUse;
import dev.meander.server.base.Services;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.storage.BlockGuide;
import dev.meander.wire.Footprint;
import dev.meander.wire.LayerUse;
import dev.meander.wire.Report;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Measures, every few seconds, what a server and its layers take of memory and disk. */
final class FootprintMeter {
    private static final long PERIOD_NANOS = 3_000_000_000L;
    private static final int LAYERS_REPORTED = 64;

    /** Layers of ranges. It keeps a look to a few milliseconds of the loop, where each user has a layer. */
    private static final int MAX_VISITS = 20_000;

    private final Services services;
    private final Replicas replicas;
    private final BlockGuide disk;
    private final Supplier<Optional<Footprint>> outside;
    private long dueNanos = Long.MIN_VALUE;

    /** @param outside as {@link Node.Owner#footprint} */
    FootprintMeter(Services services, Replicas replicas, BlockGuide disk, Supplier<Optional<Footprint>> outside) {
        this.services = services;
        this.replicas = replicas;
        this.disk = disk;
        this.outside = outside;
    }

    void addIfDue(Report.Builder report) {
        long now = services.loop().nanos();
        if (now >= dueNanos) {
            outside.get().ifPresent(known -> {
                dueNanos = now + PERIOD_NANOS;
                report.setFootprint(complete(known.toBuilder()));
            });
        }
    }

    private Footprint.Builder complete(Footprint.Builder footprint) {
        MemoryUse memory = services.counters().memory;
        LayerUse.Builder homes = footprint.getHomesBuilder().setDisk(disk.bytesIn(Span.HOMES));
        for (Replica home : replicas.overlapping(Span.HOMES)) {
            homes.setCopies(homes.getCopies() + home.state().items())
                    .setMemory(homes.getMemory() + home.state().memoryBytes());
        }
        layers().values().stream()
                .collect(Comparators.greatest(LAYERS_REPORTED, Comparator.comparingLong(LayerUse.Builder::getMemory)))
                .forEach(footprint::addLayers);
        return footprint
                .setMemory(memory.usedBytes())
                .setMemoryNeeded(memory.neededBytes())
                .setMemoryLimit(memory.limitBytes())
                .setDiskHistory(services.counters().history.bytes());
    }

    /** The disk does not keep layers apart, so those of a range share its bytes there as they do in memory. */
    private Map<String, LayerUse.Builder> layers() {
        Map<String, LayerUse.Builder> layers = new HashMap<>();
        int visits = 0;
        for (Replica replica : replicas.overlapping(Span.GROUND)) {
            GroundState ground = (GroundState) replica.state();
            if (ground.resident() && visits + ground.index().layerCount() <= MAX_VISITS) {
                GroundIndex index = ground.index();
                visits += index.layerCount();
                double diskRatio = (double) disk.bytesIn(replica.span()) / Math.max(1, index.memoryBytes());
                index.forEachLayerMemory((layer, bytes) -> {
                    LayerUse.Builder use = layers.computeIfAbsent(
                            layer, _ -> LayerUse.newBuilder().setLayer(layer));
                    use.setCopies(use.getCopies() + index.count(layer))
                            .setMemory(use.getMemory() + bytes)
                            .setDisk(use.getDisk() + Math.round(diskRatio * bytes));
                });
            }
        }
        return layers;
    }
}
