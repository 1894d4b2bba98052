package dev.meander.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.IndexEntries;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.Footprint;
import dev.meander.wire.LayerUse;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import org.junit.jupiter.api.Test;

class FootprintsTest {
    private final Footprints footprints = new Footprints();

    @Test
    void aLayerHasItsGroundItsIndexesAndItsShareOfTheHomesOfTheServersThatAreListed() {
        report(1, Footprint.newBuilder().addLayers(use("a", 10, 1000, 2000)).addLayers(use("b", 20, 500, 600)));
        report(
                2,
                Footprint.newBuilder()
                        .setHomes(use("", 40, 400, 800))
                        .addLayers(use("b", 10, 100, 100))
                        .addLayers(use(IndexEntries.layerOf("b", 7), 30, 5000, 6000))
                        .addLayers(use(IndexEntries.layerOf("unlisted", 8), 1, 1, 1)));
        report(3, Footprint.newBuilder().addLayers(use("gone", 1, 1, 1)));
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        status.addNodesBuilder().setId(1);
        status.addNodesBuilder().setId(2);

        footprints.describe(status);

        assertThat(status.getLayersList()).containsExactly(use("b", 30, 5900, 7300), use("a", 10, 1100, 2200));
        assertThat(status.getNodes(0).getFootprint().getLayersList()).isEmpty();
    }

    private void report(long node, Footprint.Builder footprint) {
        footprints.heard(Report.newBuilder()
                .setServer(Server.newBuilder().setId(node))
                .setFootprint(footprint)
                .build());
    }

    private static LayerUse use(String layer, long copies, long memory, long disk) {
        return LayerUse.newBuilder()
                .setLayer(layer)
                .setCopies(copies)
                .setMemory(memory)
                .setDisk(disk)
                .build();
    }
}
