package dev.meander.cli;

import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Footprint;
import dev.meander.wire.LayerUse;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** The memory and the disk of a status, by server and by layer. In the MB of the settings, which are 2^20 bytes. */
final class SpaceTables {
    private SpaceTables() {}

    /** A question mark for a server that has yet to say. */
    static String megabytes(ClusterStatus.Node node, ToLongFunction<Footprint> figure) {
        return node.hasFootprint() ? megabytes(figure.applyAsLong(node.getFootprint())) : "?";
    }

    static Table servers(ClusterStatus status) {
        Table table = new Table(1, "SERVER (MB)", "MEMORY", "NEEDED", "LIMIT", "PROCESS", "DISK", "HISTORY", "FREE");
        for (ClusterStatus.Node node : status.getNodesList()) {
            table.add(
                    node.getName(),
                    megabytes(node, Footprint::getMemory),
                    megabytes(node, Footprint::getMemoryNeeded),
                    megabytes(node, Footprint::getMemoryLimit),
                    megabytes(node, Footprint::getProcess),
                    megabytes(node, Footprint::getDisk),
                    megabytes(node, Footprint::getDiskHistory),
                    megabytes(node, Footprint::getDiskFree));
        }
        return table;
    }

    /** Its columns add up to those of the servers. */
    static Table layers(ClusterStatus status) {
        Table table = new Table(1, "LAYER (MB, ALL COPIES)", "MEMORY", "DISK");
        List<LayerUse> layers = status.getLayersList();
        layers.forEach(layer -> table.add(layer.getLayer(), megabytes(layer.getMemory()), megabytes(layer.getDisk())));
        List<Footprint> servers = status.getNodesList().stream()
                .map(ClusterStatus.Node::getFootprint)
                .toList();
        table.add(
                "(history, logs and all else)",
                megabytes(sum(servers, Footprint::getMemory) - sum(layers, LayerUse::getMemory)),
                megabytes(sum(servers, Footprint::getDisk) - sum(layers, LayerUse::getDisk)));
        return table;
    }

    private static <T> long sum(List<T> all, ToLongFunction<T> figure) {
        return all.stream().mapToLong(figure).sum();
    }

    /** The figures are of different moments, so a remainder may be below 0. */
    private static String megabytes(long bytes) {
        double megabytes = Math.max(0, bytes) / (double) (1 << 20);
        return String.format(Locale.ROOT, megabytes < 10 ? "%.1f" : "%,.0f", megabytes);
    }
}
