package dev.meander.server.cluster;

import com.google.common.collect.Comparators;
import dev.meander.protocol.IndexEntries;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Footprint;
import dev.meander.wire.LayerUse;
import dev.meander.wire.Report;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the servers have last reported of their memory and disks, and the sums of that by layer. */
final class Footprints {
    private static final int LAYERS_SHOWN = 20;

    private final Map<Long, Footprint> byNode = new HashMap<>();

    void heard(Report report) {
        if (report.hasFootprint()) {
            byNode.put(report.getServer().getId(), report.getFootprint());
        }
    }

    void describe(ClusterStatus.Builder status) {
        LayerUse.Builder homes = LayerUse.newBuilder();
        Map<String, LayerUse.Builder> layers = new HashMap<>();
        Map<String, LayerUse.Builder> indexes = new HashMap<>();
        for (ClusterStatus.Node.Builder node : status.getNodesBuilderList()) {
            Footprint footprint = byNode.get(node.getId());
            if (footprint != null) {
                node.setFootprint(footprint.toBuilder().clearHomes().clearLayers());
                add(homes, footprint.getHomes());
                for (LayerUse use : footprint.getLayersList()) {
                    String name = use.getLayer();
                    add(
                            IndexEntries.isEntryLayer(name)
                                    ? sumOf(indexes, IndexEntries.prefixOfEntries(name))
                                    : sumOf(layers, name),
                            use);
                }
            }
        }
        List<LayerUse.Builder> largest = layers.values().stream()
                .collect(Comparators.greatest(LAYERS_SHOWN, Comparator.comparingLong(LayerUse.Builder::getMemory)));
        largest.stream()
                .map(layer -> whole(layer, homes, sumOf(indexes, IndexEntries.prefixOf(layer.getLayer()))))
                .sorted(Comparator.comparingLong(LayerUse::getMemory).reversed())
                .forEach(status::addLayers);
    }

    /** With its indexes and its part of the homes, whose rows are all about the same size. */
    private static LayerUse whole(LayerUse.Builder ground, LayerUse.Builder homes, LayerUse.Builder indexes) {
        double share = Math.min(1, (double) ground.getCopies() / Math.max(1, homes.getCopies()));
        return ground.setMemory(ground.getMemory() + indexes.getMemory() + Math.round(share * homes.getMemory()))
                .setDisk(ground.getDisk() + indexes.getDisk() + Math.round(share * homes.getDisk()))
                .build();
    }

    private static LayerUse.Builder sumOf(Map<String, LayerUse.Builder> sums, String name) {
        return sums.computeIfAbsent(name, _ -> LayerUse.newBuilder().setLayer(name));
    }

    private static void add(LayerUse.Builder sum, LayerUse more) {
        sum.setCopies(sum.getCopies() + more.getCopies())
                .setMemory(sum.getMemory() + more.getMemory())
                .setDisk(sum.getDisk() + more.getDisk());
    }
}
